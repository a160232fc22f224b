#include "control/step_coordinator.h"

#include "control/report_aggregator.h"

namespace hulmesh {
namespace {

// The time that the sources of a queried step get to report it, for example after a new epoch.
constexpr Duration kUnknownStepTimeout = std::chrono::seconds(2);
// Steps that are too small to learn from still refresh the status this often.
constexpr Duration kStatusTelemetryInterval = std::chrono::seconds(1);

// The root records at most this many outcomes more than every member has confirmed. A member behind
// a silent link would otherwise miss more than the history holds, and could not identify its
// copies.
constexpr std::uint64_t kMaxUnconfirmedOutcomeCount = 2 * kHistoryReportInterval + 8;
// The members have thus stored their commit records of a chunk before it is archived.
static_assert(kHistoryReportInterval == kArchiveChunkLength &&
              kMaxUnconfirmedOutcomeCount + kArchiveChunkLength <= OutcomeHistory::kLength);

// Until the members of a new epoch have confirmed their history, no chunk may be archived.
std::uint64_t ComputeInitialStepCountLimit(std::uint64_t base_step_count) {
  return std::max<std::uint64_t>(
      OutcomeHistory::kLength,
      (base_step_count + kArchiveChunkLength - 1) / kArchiveChunkLength * kArchiveChunkLength);
}

template <typename Item>
std::vector<Item> DecodeItems(ByteView bytes) {
  std::vector<Item> items;
  for (Reader reader(bytes); !reader.GetRemainingBytes().empty();)
    items.push_back(reader.Take<Item>());
  return items;
}

// Returns the time in which the hosts of the busiest expert can return its results.
std::uint32_t ComputeMinimumMicroseconds(const ClusterState& state, int layer,
                                         std::span<const std::uint32_t> expert_counts) {
  const ClusterConfig& config = state.config;
  if (config.link_bytes_per_second == 0) return 0;
  double row_count = 0;
  for (std::size_t expert = 0; expert < expert_counts.size(); ++expert) {
    const std::span<const MachineId> hosts = state.placement->GetHosts(layer, expert);
    const auto host_count = static_cast<double>(std::ranges::count_if(
        hosts, [&](MachineId host) { return state.view.members.Contains(host); }));
    if (host_count == 0) continue;
    // The tokens of the hosts themselves cross no link.
    const double remote_share = 1 - host_count / state.view.members.GetCount();
    row_count = std::max(row_count, expert_counts[expert] * remote_share / host_count);
  }
  const double seconds = row_count * static_cast<double>(config.GetResultRowBytes()) /
                         (kPortCount * config.link_bytes_per_second);
  return static_cast<std::uint32_t>(std::min<double>(1e6 * seconds, UINT32_MAX));
}

}  // namespace

StepCoordinator::StepCoordinator(const ClusterState& state, RootHost& host,
                                 WeightController& weights, StatusRecorder& status)
    : state_(state),
      host_(host),
      weights_(weights),
      status_(status),
      step_count_limit_(ComputeInitialStepCountLimit(state.record.base_step_count)) {}

StepCoordinator::PendingStep* StepCoordinator::OpenStep(const CallId& key, Time now) {
  if (const auto found = steps_.find(key); found != steps_.end()) return &found->second;
  if (state_.history.Find(key) != nullptr) return nullptr;
  PendingStep& step = steps_[key];
  step.start_time = now;
  status_.RecordStart(key, now);
  step.deadline = now + kUnknownStepTimeout;
  const Outcome* later = state_.history.FindLatest([&](const Outcome& outcome) {
    return outcome.is_committed && outcome.key.group == key.group && outcome.key > key;
  });
  if (later != nullptr) {
    step.summary.error = fmt::format("sequence={} was submitted after sequence={} had committed",
                                     key.sequence, later->key.sequence);
  }
  return &step;
}

StepCoordinator::PendingStep* StepCoordinator::RecordReport(const Report& report, Time now) {
  Require<CorruptData>(report.layer < state_.config.layer_count, "report has layer={}",
                       report.layer);
  PendingStep* step = OpenStep(report.id.key, now);
  if (step == nullptr) return nullptr;
  if (step->summary.ranks.IsEmpty()) step->deadline = kNever;
  step->deadline = std::min(step->deadline, GetReportDeadline(report, now));
  MergeReportHeader(report, step->summary);
  return step;
}

void StepCoordinator::RequireOutcome(const CallId& key, Time now) { OpenStep(key, now); }

void StepCoordinator::HandleProgress(const Report& report, Time now) {
  PendingStep* step = RecordReport(report, now);
  if (step == nullptr) return;
  if (report.id.kind == ReportKind::kDelivered)
    step->delivered_ranks = step->delivered_ranks | report.ranks;
  if (report.id.kind == ReportKind::kFinished)
    step->finished_ranks = step->finished_ranks | report.ranks;
}

void StepCoordinator::HandleReport(const Report& report, Time now) {
  if (report.id.kind == ReportKind::kTelemetry) {
    HandleTelemetry(report);
    ReleaseHeldSteps(now);
    return;
  }
  if (report.id.kind == ReportKind::kHistory) {
    step_count_limit_ = std::max(
        step_count_limit_, report.id.round * kHistoryReportInterval + kMaxUnconfirmedOutcomeCount);
    return;
  }
  PendingStep* step = RecordReport(report, now);
  if (step == nullptr) return;
  step->is_submitted = true;
  if (!step->summary.error.empty()) return;
  if (report.id.kind == ReportKind::kPlanning) {
    if (IsHeld(*step)) {
      step->held_demand = report.counts;
    } else {
      SendGuidance(report.id.key, *step, report.counts, now);
    }
  } else if (report.id.kind == ReportKind::kDelivered) {
    step->is_delivered = true;
    host_.SendControl(state_.machine, EncodeControlMessage(DispatchBarrier{report.id.key}));
  } else {
    step->results = DecodeItems<RankResult>(report.items);
    std::sort(
        step->results->begin(), step->results->end(),
        [](const RankResult& left, const RankResult& right) { return left.rank < right.rank; });
  }
}

bool StepCoordinator::IsHeld(const PendingStep& step) const {
  if (step.controller) return false;
  if (holds_all_new_steps_) return true;
  // A two-call step never waits for an epoch: its client may have to start it to finish another.
  if (holds_new_steps_ && !step.summary.is_two_call) return true;
  // A submission can overtake the previous outcome, and so the telemetry that its prices need.
  return std::ranges::any_of(steps_awaiting_telemetry_, [&](const auto& entry) {
    return entry.second.summary.layer == step.summary.layer &&
           entry.second.controller->NeedsTelemetry();
  });
}

void StepCoordinator::ReleaseHeldSteps(Time now) {
  for (auto& [key, step] : steps_) {
    if (!step.held_demand || IsHeld(step)) continue;
    SendGuidance(key, step, *step.held_demand, now);
    step.held_demand.reset();
  }
}

void StepCoordinator::SendGuidance(const CallId& key, PendingStep& step, const PackedCounts& counts,
                                   Time now) {
  std::vector<std::uint32_t> sums;
  counts.AddTo(sums);
  const bool is_first = !step.controller;
  if (is_first) step.controller = weights_.BeginStep(step.summary.layer);
  const Bytes content = step.controller->ComputeGuidance(sums);
  if (is_first) {
    std::vector<std::uint32_t> expert_counts = step.controller->GetExpertCounts();
    step.minimum_microseconds =
        ComputeMinimumMicroseconds(state_, step.summary.layer, expert_counts);
    status_.RecordDemand(step.summary.layer, std::move(expert_counts));
    // The status must not show a degraded link with its load from before the fault.
    step.needs_telemetry = step.controller->NeedsTelemetry() || HasDegradedLink() ||
                           now >= next_status_telemetry_time_;
    if (step.needs_telemetry) next_status_telemetry_time_ = now + kStatusTelemetryInterval;
  }
  // The members learn from the guidance that the step needs telemetry.
  if (!step.summary.awaits_guidance && !step.needs_telemetry) return;
  host_.SendControl(state_.machine, EncodeControlMessage(GuidanceMessage{
                                        key, step.needs_telemetry, step.summary.is_after_barrier,
                                        step.minimum_microseconds, content}));
}

bool StepCoordinator::HasDegradedLink() const {
  return std::ranges::any_of(state_.view.link_capacities,
                             [](float capacity) { return capacity > 0 && capacity < 1; });
}

void StepCoordinator::HandleTelemetry(const Report& report) {
  const auto entry = steps_awaiting_telemetry_.extract(report.id.key);
  if (entry.empty()) return;
  std::vector<LinkTelemetry> links(state_.config.topology.GetLinkIdCount());
  for (const MachineTelemetry& item : DecodeItems<MachineTelemetry>(report.items)) {
    Require<CorruptData>(item.machine < state_.config.GetMachineCount(), "telemetry has machine={}",
                         item.machine);
    std::copy(item.links.begin(), item.links.end(), &links[MakeLinkId(item.machine, 0)]);
  }
  StepController& controller = *entry.mapped().controller;
  if (controller.NeedsTelemetry()) controller.ApplyTelemetry(links);
  status_.RecordTelemetry(std::move(links), entry.mapped().decision_time);
}

void StepCoordinator::SetHoldsNewSteps(bool holds_new_steps, Time now) {
  if (std::exchange(holds_new_steps_, holds_new_steps)) ReleaseHeldSteps(now);
}

bool StepCoordinator::HasStartedSteps() const {
  return std::any_of(steps_.begin(), steps_.end(),
                     [](const auto& entry) { return entry.second.controller != nullptr; });
}

template <typename Visitor>
void StepCoordinator::VisitDecidableSteps(Visitor visit) const {
  if (state_.history.GetDecidedStepCount() >= step_count_limit_) return;
  std::optional<std::uint64_t> group;
  for (const auto& [key, step] : steps_) {
    if (std::exchange(group, key.group) != key.group) visit(key, step);
  }
}

std::optional<Outcome> StepCoordinator::FindNextOutcome(Time now) const {
  const std::pair<const CallId, PendingStep>* next = nullptr;
  VisitDecidableSteps([&](const CallId& key, const PendingStep& step) {
    const bool is_decidable =
        step.results || now >= step.deadline || (step.is_submitted && !step.summary.error.empty());
    if (is_decidable && (next == nullptr || step.start_time < next->second.start_time)) {
      next = &*steps_.find(key);
    }
  });
  if (next == nullptr) return std::nullopt;
  const auto& [key, step] = *next;
  Outcome outcome{state_.history.GetDecidedStepCount(), key, state_.record.epoch,
                  step.summary.layer};
  outcome.is_committed = step.results.has_value();
  if (step.results) {
    outcome.results = *step.results;
  } else {
    outcome.failure_reason =
        step.summary.error.empty() ? DescribeTimeout(step) : step.summary.error;
  }
  return outcome;
}

std::string StepCoordinator::DescribeTimeout(const PendingStep& step) const {
  if (step.summary.ranks.IsEmpty()) return "no live machine has this step in flight";
  const MachineSet expected = step.summary.world & state_.view.members;
  if (!step.is_submitted) {
    return fmt::format("timeout: ranks {} have not submitted",
                       (expected - step.summary.ranks).ToString());
  }
  if (step.summary.is_two_call && !step.is_delivered) {
    return fmt::format("timeout: tokens of ranks {} have not reached their experts",
                       (expected - step.delivered_ranks).ToString());
  }
  return fmt::format("timeout: ranks {} wait for expert results or for their backups",
                     (expected - step.finished_ranks).ToString());
}

void StepCoordinator::HandleOutcome(const Outcome& outcome, Time now) {
  const auto entry = steps_.extract(outcome.key);
  if (entry.empty()) return;
  PendingStep& step = entry.mapped();
  status_.RecordOutcome(outcome, now);
  if (!outcome.is_committed) {
    host_.Log(LogLevel::kWarning,
              fmt::format("step {} failed: {}", outcome.step, outcome.failure_reason));
  } else if (step.needs_telemetry) {
    step.decision_time = now;
    if (HasDegradedLink()) status_.ExpectTelemetry(now);
    steps_awaiting_telemetry_[outcome.key] = std::move(step);
  }
}

Time StepCoordinator::GetNextDeadline() const {
  Time deadline = kNever;
  VisitDecidableSteps([&](const CallId&, const PendingStep& step) {
    deadline = std::min(deadline, step.deadline);
  });
  return deadline;
}

}  // namespace hulmesh
