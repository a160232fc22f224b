#include "control/jobs/report_aggregator.h"

#include <utility>

namespace hulmesh {

bool ReportAggregator::IsCurrent(const CallId& call, std::uint32_t version) const {
  const Job* job = jobs_.FindJob(call.job);
  return job != nullptr && job->version == version && call.index >= job->next_index;
}

std::optional<CallReport> ReportAggregator::AddReport(const CallReport& report, Time now) {
  const auto kind = static_cast<std::size_t>(report.kind);
  Require<CorruptData>(kind < kReportKindCount, "report has kind={}", kind);
  if (!IsCurrent(report.call, report.version)) return std::nullopt;
  const auto [entry, is_new] = calls_.try_emplace(report.call);
  PendingCall& call = entry->second;
  if (is_new || call.version != report.version) {
    call = {report.version,
            jobs_.FindJob(report.call.job)->GetCallRanks(report.call.index) & subtree_};
  }
  CallReport& merged = call.reports[kind];
  Require<CorruptData>(report.ranks.IsSubsetOf(call.expected_ranks - merged.ranks),
                       "ranks={} report twice on call {} of job {}, or are not part of it",
                       report.ranks.ToString(), report.call.index, report.call.job);
  if (report.shape && !call.has_mismatch) {
    if (!call.shape) call.shape = report.shape;
    if (std::optional<Failure> mismatch = FindMismatch(*call.shape, *report.shape)) {
      call.has_mismatch = true;
      outbox_.to_root.emplace_back(FailureRequest{report.call, report.version, call.shape->layer,
                                                  std::move(*mismatch), true});
    }
    if (report.shape->dtype) call.shape = report.shape;
  }
  merged.allows_delay = report.allows_delay && (merged.allows_delay || merged.ranks.IsEmpty());
  merged.ranks = merged.ranks | report.ranks;
  merged.totals.token_count += report.totals.token_count;
  merged.totals.refused_count += report.totals.refused_count;
  merged.totals.digest += report.totals.digest;
  const Duration elapsed = now - std::exchange(call.merge_times[kind], now);
  if (merged.ranks != report.ranks) merged.timing.AddElapsedTime(elapsed);
  merged.timing.Merge(report.timing);
  if (call.has_mismatch || merged.ranks != call.expected_ranks) return std::nullopt;
  return CallReport{report.call, report.version, report.kind,   merged.ranks,
                    call.shape,  merged.totals,  merged.timing, merged.allows_delay};
}

void ReportAggregator::DropObsoleteReports() {
  std::erase_if(calls_,
                [&](const auto& entry) { return !IsCurrent(entry.first, entry.second.version); });
}

}  // namespace hulmesh
