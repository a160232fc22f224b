#pragma once

#include <bitset>
#include <optional>

#include "control/membership/link_state_database.h"
#include "dataplane/transport/link_monitor.h"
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

// Returns the bytes per second that an unlimited `link` with a backlog can expect, if the links
// that may share its network have backlogs too: those of `record` that leave its sender's host, and
// those that enter its receiver's. Each group counts with its second lowest rate, so that one other
// slow cable hides nothing, or with its lowest if it has at most two links. Without such a rate,
// those of the whole cluster count for PeerRates::any.
[[nodiscard]] PeerRates FindPeerRates(const ClusterConfig& config,
                                      const LinkStateDatabase& link_states,
                                      const EpochRecord& record, LinkId link);

}  // namespace hulmesh
