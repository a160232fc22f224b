#pragma once

#include <span>
#include <vector>

#include "base/machine_set.h"
#include "routing/link_graph.h"
#include "routing/routing_options.h"
#include "topology/cluster_config.h"

// What routing expects of link loads before it has measured them.
namespace hulmesh {

// Loads are counted in sixteenths of a combine record that holds one term.
inline constexpr int kTermLoad = 16;
inline constexpr int kSumLoad = 18;  // A combine record with an exact sum of several terms.
inline constexpr int kBackupLoad = 16;

[[nodiscard]] float GetBytesPerLoadUnit(const ClusterConfig& config);
[[nodiscard]] float GetDispatchLoad(const ClusterConfig& config);

// Loads per link of full capacity that follow from a step's expert counts alone.
struct DemandEstimate {
  std::vector<float> port_loads;             // Per machine: its own results, spread over its links.
  std::vector<float> fixed_port_loads;       // The part from experts without replicas.
  std::vector<float> even_split_port_loads;  // If all replicas of an expert got equal shares.
  float max_port_load = 0;
  float mean_link_load = 0;
  float mean_replica_count = 1;  // Over token copies.

  // Returns the share of a machine's own results that another replica could compute.
  [[nodiscard]] float GetReplicatedShare(MachineId machine) const {
    return port_loads[machine] > 0 ? 1 - fixed_port_loads[machine] / port_loads[machine] : 0;
  }
};

// `counts` is a first report without its header; see guidance.h.
[[nodiscard]] DemandEstimate EstimateDemand(const ClusterConfig& config, const LinkGraph& graph,
                                            const Placement& placement, int layer,
                                            std::uint32_t token_count,
                                            std::span<const std::uint32_t> counts);

// Returns the load above which a link has a price.
[[nodiscard]] float GetReferenceLoad(const DemandEstimate& demand, const RoutingOptions& options);

// Returns a price per LinkId, in hops, that keeps transit traffic off the links of busy hosts.
[[nodiscard]] std::vector<float> ComputeFeedForwardPrices(const LinkGraph& graph,
                                                          const DemandEstimate& demand,
                                                          const MachineSet& hot_machines,
                                                          const RoutingOptions& options);

// Returns the machines whose ports the sources balance explicitly.
[[nodiscard]] MachineSet SelectHotMachines(const DemandEstimate& demand,
                                           const RoutingOptions& options);

}  // namespace hulmesh
