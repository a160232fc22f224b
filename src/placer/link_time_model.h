#pragma once

#include "placer/layer_demand.h"
#include "placer/machine_graph.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Predicts the uncompressed bytes that a step puts on its busiest link, per token of the step: a
// smooth maximum of the mean link's and the busiest host's, whose computing time counts as the
// bytes that a link sends meanwhile. Calls with the same `demand` sample the same tokens, so their
// ratio is more exact than each. Each expert needs a host in `graph`.
[[nodiscard]] double PredictBusiestLinkBytes(const ClusterConfig& config, const MachineGraph& graph,
                                             const LayerDemand& demand, const HostLists& hosts);

}  // namespace hulmesh
