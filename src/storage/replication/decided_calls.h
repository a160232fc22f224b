#pragma once

#include <limits>
#include <map>
#include <vector>

#include "control/registry/job_table.h"

namespace hulmesh {

// Returns the keys of `calls` that are decided. It visits one undecided call of each job.
template <typename Value>
[[nodiscard]] std::vector<CallId> FindDecidedCalls(const std::map<CallId, Value>& calls,
                                                   const JobTable& jobs) {
  std::vector<CallId> decided_calls;
  for (auto entry = calls.begin(); entry != calls.end();) {
    if (jobs.IsDecided(entry->first)) {
      decided_calls.push_back(entry++->first);
    } else {
      entry = calls.upper_bound({entry->first.job, std::numeric_limits<CallIndex>::max()});
    }
  }
  return decided_calls;
}

}  // namespace hulmesh
