#pragma once

#include <vector>

#include "control/commit/log_replica.h"

namespace hulmesh {

// A recovery skips more steps than this, which is more than a cluster uses in a year.
inline constexpr StepId kStepGap = 500'000'000'000;

struct LogRecovery {
  std::vector<EtcdRequest> requests;  // To run in order, while no machine reaches etcd.
  StepId next_step = 0;
};

// Continues a log that may have lost its latest entries, from a snapshot in which steps, jobs,
// epochs and positions have skipped every number that the lost entries can have used. No machine's
// checkpoint is then ahead of the log. All jobs end, and all machines count as restarted. The known
// outcomes stay until the holders have identified their copies. `replica` has the log up to `head`.
// `member` is the index of the etcd member that has it. Recoveries from two members give disjoint
// steps and jobs, even if one has missed the other, and then the later may be lower. So do those
// from two disks of one member, if `now` is right and the earlier one's cluster has stopped. Throws
// Error if the log has no epoch.
[[nodiscard]] LogRecovery PlanLogRecovery(const LogLimits& limits, const LogReplica& replica,
                                          LogHead head, UnixMilliseconds now, int member);

}  // namespace hulmesh
