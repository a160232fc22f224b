#include "control/jobs/report_aggregator.h"

#include <utility>

#include "control/registry/decided_calls.h"

namespace hulmesh {

bool ReportAggregator::IsObsolete(const CallId& call, std::uint32_t version) const {
  const Job* job = jobs_.FindJob(call.job);
  return jobs_.IsDecided(call) || (job != nullptr && version < job->version);
}

void ReportAggregator::AddReport(Port port, CallReport report, Time now) {
  const auto kind = static_cast<std::size_t>(report.kind);
  Require<CorruptData>(kind < kReportKindCount, "report has kind={}", kind);
  AddContribution({port, std::move(report), now}, now);
}

void ReportAggregator::AddContribution(Contribution contribution, Time now) {
  const CallReport& report = contribution.report;
  if (IsObsolete(report.call, report.version)) return;
  const Job* job = jobs_.FindJob(report.call.job);
  if (job == nullptr || report.version > job->version)
    return early_contributions_.push_back(std::move(contribution));
  const auto [entry, is_new] = calls_.try_emplace(report.call);
  PendingCall& call = entry->second;
  if (is_new) call = {report.version, job->GetCallRanks(report.call.index)};
  if (report.shape && !call.has_mismatch) {
    if (!call.shape) call.shape = report.shape;
    if (std::optional<Failure> mismatch = FindMismatch(*call.shape, *report.shape)) {
      call.has_mismatch = true;
      outbox_.to_root.emplace_back(FailureRequest{report.call, report.version, call.shape->layer,
                                                  std::move(*mismatch), true});
    }
    if (report.shape->dtype) call.shape = report.shape;
    call.shape->min_rank_count = std::max(call.shape->min_rank_count, report.shape->min_rank_count);
  }
  PendingReport& pending = call.reports[static_cast<std::size_t>(report.kind)];
  std::erase_if(pending.contributions,
                [&](const Contribution& other) { return other.port == contribution.port; });
  pending.contributions.push_back(std::move(contribution));
  SendIfComplete(call, pending, now);
}

void ReportAggregator::SendIfComplete(const PendingCall& call, PendingReport& pending, Time now) {
  if (pending.is_sent || call.has_mismatch) return;
  std::optional<CallReport> merged;
  for (const auto& [port, report, arrival_time] : pending.contributions) {
    const MachineSet senders =
        port == kLocalPort ? MachineSet(std::span(&machine_, 1)) : tree_.child_subtrees[port];
    if (report.ranks != (call.ranks & senders)) continue;
    if (!merged) {
      merged = {report.call, report.version, report.kind, {}, call.shape};
      merged->allows_delay = true;
    }
    merged->ranks = merged->ranks | report.ranks;
    merged->totals.token_count += report.totals.token_count;
    merged->totals.refused_count += report.totals.refused_count;
    merged->totals.digest += report.totals.digest;
    StepTiming timing = report.timing;
    timing.AddElapsedTime(now - arrival_time);
    merged->timing.Merge(timing);
    merged->allows_delay &= report.allows_delay;
  }
  if (!merged || merged->ranks != (call.ranks & tree_.subtree)) return;
  pending.is_sent = true;
  messages_.emplace_back(std::move(*merged));
}

void ReportAggregator::AddRequest(const CommitRequest& request) {
  if (IsObsolete(request.call, request.version)) return;
  const auto [entry, is_new] = requests_.try_emplace(request.call.job, request);
  CommitRequest& latest = entry->second;
  if (!is_new && std::pair(request.version, request.call.index) <=
                     std::pair(latest.version, latest.call.index))
    return;
  messages_.emplace_back(latest = request);
}

void ReportAggregator::AddSlowCallReport(const InquiryRequest& report, Time now) {
  if (IsObsolete(report.call, report.version)) return;
  SlowCall& call = slow_calls_[report.call];
  if (now < call.repeat_time && report.version <= call.report.version) return;
  call = {report,
          now + GetSlowReportInterval(std::chrono::milliseconds(report.age_milliseconds)) / 2};
  messages_.emplace_back(report);
}

void ReportAggregator::SetTree(const CommitTree& tree, Time now) {
  if (tree == tree_) return;
  tree_ = tree;
  messages_.clear();
  for (auto& [id, call] : calls_) {
    for (PendingReport& pending : call.reports) {
      pending.is_sent = false;
      SendIfComplete(call, pending, now);
    }
  }
  for (const auto& [job, request] : requests_) messages_.emplace_back(request);
  for (const auto& [id, call] : slow_calls_) messages_.emplace_back(call.report);
}

void ReportAggregator::HandleRegistryChanged(Time now) {
  // The calls of one job have the same version.
  const auto is_obsolete = [&](const CallId& id, const PendingCall& call) {
    return IsObsolete(id, call.version);
  };
  for (const CallId& id : FindLeadingCalls(calls_, is_obsolete)) calls_.erase(id);
  std::erase_if(requests_, [&](const auto& entry) {
    return IsObsolete(entry.second.call, entry.second.version);
  });
  std::erase_if(slow_calls_, [&](const auto& entry) {
    return IsObsolete(entry.first, entry.second.report.version);
  });
  for (Contribution& contribution : std::exchange(early_contributions_, {}))
    AddContribution(std::move(contribution), now);
}

void ReportAggregator::HandleEpochEnd() {
  calls_.clear();
  early_contributions_.clear();
  requests_.clear();
  slow_calls_.clear();
  messages_.clear();
}

}  // namespace hulmesh
