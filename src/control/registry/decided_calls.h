#pragma once

#include <limits>
#include <map>
#include <vector>

#include "control/registry/job_table.h"

namespace hulmesh {

// Returns the keys of `calls` that precede the first one of their job for which `is_match` is
// false. It visits no later call of that job.
template <typename Value, typename Predicate>
[[nodiscard]] std::vector<CallId> FindLeadingCalls(const std::map<CallId, Value>& calls,
                                                   Predicate is_match) {
  std::vector<CallId> leading_calls;
  for (auto entry = calls.begin(); entry != calls.end();) {
    if (is_match(entry->first, entry->second)) {
      leading_calls.push_back(entry++->first);
    } else {
      entry = calls.upper_bound({entry->first.job, std::numeric_limits<CallIndex>::max()});
    }
  }
  return leading_calls;
}

// Returns the keys of `calls` that are decided. It visits one undecided call of each job.
template <typename Value>
[[nodiscard]] std::vector<CallId> FindDecidedCalls(const std::map<CallId, Value>& calls,
                                                   const JobTable& jobs) {
  return FindLeadingCalls(calls,
                          [&](const CallId& call, const Value&) { return jobs.IsDecided(call); });
}

}  // namespace hulmesh
