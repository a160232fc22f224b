#include "control/registry/abandoned_calls.h"

#include <algorithm>

namespace hulmesh {
namespace {

// The 10 minutes for which a ticket resolves, and two ticks of the serving clock.
constexpr std::uint64_t kJobEndRetentionMilliseconds = 660'000;

}  // namespace

bool AbandonedCalls::HasJobEndedBefore(const CallId& call) const {
  const auto found = std::ranges::find(job_ends_, call.job, &JobEnd::job);
  return found != job_ends_.end() && call.index >= found->end_index;
}

const AbandonedCalls::Replacement* AbandonedCalls::FindReplacement(JobId job,
                                                                   ClientId client) const {
  if (client == 0) return nullptr;
  const auto found = std::ranges::find_if(replacements_, [&](const Replacement& replacement) {
    return replacement.job == job && replacement.client == client;
  });
  return found == replacements_.end() ? nullptr : &*found;
}

bool AbandonedCalls::IsReplacedBefore(const CallId& call, ClientId client) const {
  const Replacement* replacement = FindReplacement(call.job, client);
  return replacement != nullptr && call.index >= replacement->end_index;
}

bool AbandonedCalls::IsReplaced(JobId job, ClientId client) const {
  return FindReplacement(job, client) != nullptr;
}

void AbandonedCalls::AddReplacements(const Job& job, const ClientAttached& entry) {
  for (const JobRank& rank : job.ranks) {
    if (rank.client == 0 || rank.client == entry.client.id ||
        !entry.owned_ranks.Contains(rank.rank))
      continue;
    if (!IsReplaced(job.id, rank.client)) replacements_.push_back({job.id, rank.client});
  }
}

void AbandonedCalls::UpdateReplacements(const Job& job) {
  for (Replacement& replacement : replacements_) {
    if (replacement.job != job.id || replacement.end_index <= job.next_index) continue;
    // The client's other ranks may still take part in calls, but cannot attach again.
    replacement.end_index = job.next_index;
    for (const JobRank& rank : job.ranks) {
      if (rank.client != replacement.client) continue;
      replacement.end_index = std::max(replacement.end_index, rank.end_index);
    }
  }
}

void AbandonedCalls::AddJobEnd(const Job& job, std::uint64_t decided_step_count,
                               std::uint64_t serving_milliseconds) {
  job_ends_.push_back({job.id, job.next_index, serving_milliseconds});
  for (Replacement& replacement : replacements_) {
    if (replacement.job == job.id) replacement.end_step = decided_step_count;
  }
}

void AbandonedCalls::RemoveExpiredRecords(const RetentionTable& retention,
                                          std::uint64_t serving_milliseconds) {
  std::erase_if(job_ends_, [&](const JobEnd& end) {
    return serving_milliseconds >= end.serving_milliseconds + kJobEndRetentionMilliseconds;
  });
  StepId first_retained_step = retention.GetExpiredStepCount();
  if (const RangeSet pinned_steps = retention.GetPinnedSteps(); !pinned_steps.IsEmpty()) {
    first_retained_step = std::min(first_retained_step, pinned_steps.GetRanges().front().begin);
  }
  std::erase_if(replacements_, [&](const Replacement& replacement) {
    if (replacement.end_step > first_retained_step) return false;
    forgotten_end_step_ = std::max(forgotten_end_step_, replacement.end_step);
    return true;
  });
}

}  // namespace hulmesh
