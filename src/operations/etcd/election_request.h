#pragma once

#include "io/state_directory.h"
#include "operations/etcd/leader_monitor.h"

namespace hulmesh {

// Makes the candidate campaign at once, unless its term has changed since its status. It sends the
// message with which a leader hands over, to the peer port. Blocks, and logs a failure, after which
// etcd's own timeout applies. The process must ignore SIGPIPE.
void RequestEtcdElection(const StateDirectory& state_directory, const Deployment& deployment,
                         const EtcdLeaderMonitor::Election& election);

}  // namespace hulmesh
