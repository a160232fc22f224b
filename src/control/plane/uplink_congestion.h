#pragma once

#include <bitset>

#include "control/membership/link_state_database.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Returns the ports of `machine` whose links share a congested path with others: over a third of
// the other links of `record` that leave, or that enter, the host at either end deliver slowly. Any
// connection stalls there now and then, and no other link is better. A link that delivers nothing
// is no evidence, so a host whose port drops large packets is not congested.
[[nodiscard]] std::bitset<kPortCount> FindCongestedPorts(const ClusterConfig& config,
                                                         const LinkStateDatabase& link_states,
                                                         const EpochRecord& record,
                                                         MachineId machine);

}  // namespace hulmesh
