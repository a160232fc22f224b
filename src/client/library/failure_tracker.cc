#include "client/library/failure_tracker.h"

#include <algorithm>
#include <utility>

namespace hulmesh::internal {
namespace {

// From this many consecutive failures on, a worker or a replica does not count as a host.
constexpr int kMaxFailureCount = 3;

}  // namespace

std::optional<ExpertState> FailureTracker::RecordBatch(std::span<const ExpertCall> calls) {
  failed_batch_count_ = std::ranges::all_of(calls, &ExpertCall::has_failed)
                            ? std::min(failed_batch_count_ + 1, kMaxFailureCount)
                            : 0;
  ExpertState state{.is_failing = failed_batch_count_ == kMaxFailureCount};
  for (const ExpertCall& call : calls) {
    if (call.has_failed) {
      int& count = failed_call_counts_[call.expert];
      count = std::min(count + 1, kMaxFailureCount);
      if (count == kMaxFailureCount) state.failed_experts.push_back(call.expert);
    } else if (const auto entry = failed_call_counts_.extract(call.expert);
               entry && entry.mapped() == kMaxFailureCount) {
      state.recovered_experts.push_back(call.expert);
    }
  }
  const bool has_failure = state.is_failing || !state.failed_experts.empty();
  if (std::exchange(is_report_due_, has_failure) || has_failure || !state.recovered_experts.empty())
    return state;
  return std::nullopt;
}

}  // namespace hulmesh::internal
