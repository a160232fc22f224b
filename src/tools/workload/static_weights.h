#pragma once

#include "topology/cluster_config.h"

namespace hulmesh {

// If `config.policy` is Policy::kStaticTree, sets `config.static_link_prices` to the fixed prices
// that balance uniform traffic on its topology and placement. All layers share them. The result
// depends on `config` only. Takes a few seconds of CPU time for 512 machines.
void TuneStaticWeights(ClusterConfig& config);

}  // namespace hulmesh
