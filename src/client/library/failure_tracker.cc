#include "client/library/failure_tracker.h"

#include <algorithm>
#include <utility>

#include "topology/expert_sets.h"

namespace hulmesh::internal {
namespace {

// After this many consecutive failures, a worker is failing, or an expert gets a probe.
constexpr int kMaxFailureCount = 3;

}  // namespace

bool FailureTracker::IsFailing() const {
  return failed_batch_count_ == kMaxFailureCount || is_recovering_;
}

bool FailureTracker::IsHeld(const LayerExpert& expert) const {
  return std::ranges::binary_search(held_experts_[expert.layer % held_experts_.size()],
                                    expert.expert);
}

void FailureTracker::RecordBatch(std::span<const ExpertCall> calls) {
  std::vector<LayerExpert> repeated_failures;
  for (const ExpertCall& call : calls) {
    if (!call.has_failed) continue;
    const auto shared_call = std::make_shared<const ExpertCall>(call);
    for (std::size_t index = 0; index < call.experts.size(); ++index) {
      Failure& failure = failures_[call.GetExpert(index)];
      failure.call_count = std::min(failure.call_count + 1, kMaxFailureCount);
      failure.latest_call = shared_call;
      if (failure.call_count == kMaxFailureCount && !failure.is_marked)
        repeated_failures.push_back(call.GetExpert(index));
    }
  }
  for (const ExpertCall& call : calls) {
    if (!call.has_failed) RecordSuccess(call);
  }
  if (std::ranges::all_of(calls, &ExpertCall::has_failed))
    failed_batch_count_ = std::min(failed_batch_count_ + 1, kMaxFailureCount);
  if (failed_batch_count_ == kMaxFailureCount) {
    is_report_due_ = true;  // Each report ends a probation.
    return CancelProbes();
  }
  if (is_recovering_) return;  // Invalid rows would otherwise add probes for ever.
  for (const LayerExpert& expert : repeated_failures) {
    if (const auto entry = failures_.find(expert); entry != failures_.end())
      AddProbe(expert, entry->second);
  }
}

void FailureTracker::RecordSuccess(const ExpertCall& call) {
  working_call_ = call;
  for (std::size_t index = 0; index < call.experts.size(); ++index) {
    if (auto entry = failures_.extract(call.GetExpert(index))) SetMark(entry.mapped(), false);
  }
  if (std::exchange(failed_batch_count_, 0) == kMaxFailureCount) EndOutage();
}

void FailureTracker::EndOutage() {
  for (auto& [expert, failure] : failures_) {
    SetMark(failure, false);
    AddProbe(expert, failure);
  }
  is_recovering_ = HasProbe();
  is_report_due_ |= !is_recovering_;
}

void FailureTracker::ClearMarks() {
  is_report_due_ |= IsFailing();
  failed_batch_count_ = 0;
  CancelProbes();
  for (auto& [expert, failure] : failures_) SetMark(failure, false);
}

void FailureTracker::SetMark(Failure& failure, bool is_marked) {
  is_report_due_ |= std::exchange(failure.is_marked, is_marked) != is_marked && !IsFailing();
}

void FailureTracker::RestrictExperts(const PlacementRows& experts) {
  held_experts_ = CombineExperts(held_experts_, experts, std::ranges::set_intersection);
}

void FailureTracker::SetExperts(const PlacementRows& experts,
                                std::vector<LayerExpert> probed_experts) {
  for (const auto& [expert, failure] : failures_) {
    if (!IsHeld(expert)) probed_experts.push_back(expert);
  }
  held_experts_ = experts;
  is_load_waiting_ = false;
  for (const LayerExpert& expert : probed_experts) {
    const auto entry = failures_.find(expert);
    if (entry == failures_.end() || !IsHeld(expert)) continue;
    entry->second.is_probe_due = true;
    probes_.push_front(expert);
    ++load_probe_count_;
    is_load_waiting_ = true;
  }
}

void FailureTracker::AddProbe(const LayerExpert& expert, Failure& failure) {
  if (IsHeld(expert) && !std::exchange(failure.is_probe_due, true)) probes_.push_back(expert);
}

void FailureTracker::CancelProbes() {
  for (const LayerExpert& expert : std::exchange(probes_, {})) {
    if (const auto entry = failures_.find(expert); entry != failures_.end())
      entry->second.is_probe_due = false;
  }
  load_probe_count_ = 0;
  is_recovering_ = needs_control_probe_ = is_load_waiting_ = false;
}

std::optional<FailureTracker::ExpertCall> FailureTracker::RestrictCall(
    const ExpertCall& call) const {
  ExpertCall restricted{call.layer, call.dtype};
  std::int32_t other_row_count = 0;
  for (std::size_t index = 0; index < call.experts.size(); ++index) {
    if (IsHeld(call.GetExpert(index))) {
      restricted.experts.push_back(call.experts[index]);
      restricted.row_counts.push_back(call.row_counts[index]);
    } else {
      other_row_count += call.row_counts[index];
    }
  }
  if (restricted.experts.empty()) return std::nullopt;
  restricted.row_counts.front() += other_row_count;
  return restricted;
}

std::optional<FailureTracker::ExpertCall> FailureTracker::TakeProbe() {
  std::optional<ExpertCall> control_probe;
  if (std::exchange(needs_control_probe_, false) && working_call_)
    control_probe = RestrictCall(*working_call_);
  is_control_probe_running_ = control_probe.has_value();
  if (control_probe) return control_probe;
  while (!probes_.empty()) {
    const LayerExpert expert = probes_.front();
    probes_.pop_front();
    if (load_probe_count_ > 0) {
      --load_probe_count_;
    } else if (!is_recovering_) {
      is_load_waiting_ = false;
    }
    const auto entry = failures_.find(expert);
    if (entry == failures_.end() || !std::exchange(entry->second.is_probe_due, false) ||
        !IsHeld(expert)) {
      continue;
    }
    return RestrictCall(*entry->second.latest_call);
  }
  is_load_waiting_ = false;
  is_report_due_ |= std::exchange(is_recovering_, false);
  return std::nullopt;
}

void FailureTracker::RecordProbe(const ExpertCall& probe, std::optional<bool> has_failed) {
  if (!has_failed) return;
  if (is_control_probe_running_) {
    if (!*has_failed || !is_recovering_) return;
    failed_batch_count_ = kMaxFailureCount;
    return CancelProbes();
  }
  if (!*has_failed) return RecordSuccess(probe);
  for (std::size_t index = 0; index < probe.experts.size(); ++index) {
    const auto entry = failures_.find(probe.GetExpert(index));
    if (entry == failures_.end()) continue;
    entry->second.is_probe_due = false;
    SetMark(entry->second, true);
  }
  needs_control_probe_ = is_recovering_;
}

std::optional<ExpertState> FailureTracker::TakeReport(std::uint64_t generation) {
  const bool is_new_connection = std::exchange(reported_generation_, generation) != generation;
  if (!std::exchange(is_report_due_, false) && (!is_new_connection || failures_.empty()))
    return std::nullopt;
  ExpertState state{.is_failing = IsFailing()};
  for (const auto& [expert, failure] : failures_) {
    if (failure.is_marked && !state.is_failing) state.failing_experts.push_back(expert);
  }
  // A probe precedes the return of the others in any case.
  if (state.failing_experts.size() > ExpertState::kMaxFailingExpertCount)
    std::erase_if(state.failing_experts, [&](const LayerExpert& each) { return !IsHeld(each); });
  if (state.failing_experts.size() > ExpertState::kMaxFailingExpertCount)
    return ExpertState{.is_failing = true};
  return state;
}

}  // namespace hulmesh::internal
