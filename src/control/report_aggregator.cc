#include "control/report_aggregator.h"

namespace hulmesh {
namespace {

constexpr Duration kMinProgressDelay = std::chrono::milliseconds(5);
constexpr Duration kMaxTimeout = std::chrono::hours(24 * 50);

std::string DescribeCall(const Report& report) {
  return fmt::format("ranks {} called {} with layer={} and world={}", report.ranks.ToString(),
                     report.is_two_call ? "dispatch" : "exchange", report.layer,
                     report.world.ToString());
}

}  // namespace

void MergeReportHeader(const Report& report, Report& merged) {
  if (merged.ranks.IsEmpty()) {
    merged.id = report.id;
    merged.world = report.world;
    merged.layer = report.layer;
    merged.is_two_call = report.is_two_call;
  }
  if (merged.error.empty()) merged.error = report.error;
  if (merged.error.empty() &&
      (report.layer != merged.layer || report.is_two_call != merged.is_two_call ||
       report.world != merged.world)) {
    merged.error = fmt::format("{}, but {}", DescribeCall(merged), DescribeCall(report));
  }
  merged.is_after_barrier |= report.is_after_barrier;
  merged.awaits_guidance |= report.awaits_guidance;
  merged.ranks = merged.ranks | report.ranks;
}

Time GetReportDeadline(const Report& report, Time now) {
  return now + std::clamp(Duration(report.timeout_nanoseconds), Duration{}, kMaxTimeout);
}

std::optional<Report> ReportAggregator::AddReport(const Report& report, Time now) {
  PendingReport& pending = pending_[report.id];
  Require<CorruptData>((pending.report.ranks & report.ranks).IsEmpty(),
                       "a rank has reported twice for sequence={}", report.id.key.sequence);
  report.counts.AddTo(pending.counts);
  MergeReportHeader(report, pending.report);
  pending.items.insert(pending.items.end(), report.items.begin(), report.items.end());
  pending.deadline = std::min(pending.deadline, GetReportDeadline(report, now));

  if (!(pending.report.world & state_.subtree).IsSubsetOf(pending.report.ranks)) {
    if (report.id.kind != ReportKind::kTelemetry && report.id.kind != ReportKind::kHistory) {
      pending.progress_time = std::min(
          pending.progress_time, now + std::max((pending.deadline - now) / 2, kMinProgressDelay));
    }
    return std::nullopt;
  }
  Report merged = std::move(pending.report);
  merged.timeout_nanoseconds = (pending.deadline - now).count();
  merged.counts = PackedCounts::Pack(pending.counts);
  merged.items = std::move(pending.items);
  pending_.erase(report.id);
  return merged;
}

std::vector<Progress> ReportAggregator::TakeOverdueProgress(Time now) {
  std::vector<Progress> overdue;
  for (auto& [id, pending] : pending_) {
    if (now < pending.progress_time) continue;
    pending.progress_time = kNever;
    pending.report.timeout_nanoseconds = (pending.deadline - now).count();
    overdue.push_back({pending.report});
  }
  return overdue;
}

Time ReportAggregator::GetNextDeadline() const {
  Time deadline = kNever;
  for (const auto& [id, pending] : pending_) deadline = std::min(deadline, pending.progress_time);
  return deadline;
}

void ReportAggregator::CloseStep(const CallId& key) {
  std::erase_if(pending_, [&](const auto& entry) {
    return entry.first.key == key && entry.first.kind < ReportKind::kTelemetry;
  });
}

}  // namespace hulmesh
