#pragma once

#include <vector>

#include "placer/detour_kernels.h"
#include "placer/layer_demand.h"
#include "placer/machine_graph.h"
#include "topology/placement.h"
#include "workload/random.h"

namespace hulmesh {

// How a change of one expert's hosts changes the mean number of links in a token's tree.
struct ExpertMoveCosts {
  int estimate_count = 0;                 // The costs are the means of this many estimates.
  std::vector<float> additions;           // Per machine.
  std::vector<float> removals;            // Per replica; meaningless for an only replica.
  std::vector<std::vector<float>> moves;  // Per replica and destination machine.
};

// Estimates tree sizes from sampled tokens. To price the hosts of one expert, it spans the token's
// other experts and measures how far each machine is from that tree.
class TreeCostSampler {
 public:
  // The arguments must outlive the sampler.
  TreeCostSampler(const MachineGraph& graph, const LayerDemand& demand, Random& random);

  // Must be called before the functions below, and again when the expert's hosts have changed.
  void SetHosts(ExpertId expert, std::span<const MachineId> hosts);
  // Returns the mean length of a token's spanning tree.
  [[nodiscard]] double EstimateTreeLength();
  // Returns, per other expert, the fraction of all tokens that pick both it and `expert`.
  [[nodiscard]] std::vector<double> EstimateJointPickRates(ExpertId expert) const;
  // Adds one estimate to `costs`, whose earlier estimates must be for the same `hosts`.
  void EstimateMoveCosts(ExpertId expert, std::span<const MachineId> hosts, int sample_count,
                         ExpertMoveCosts& costs);

 private:
  // Sets `edges_` to a nearest-first spanning tree of the token's source and one host of each of
  // its experts other than `omitted_expert`. Returns its length.
  int BuildSpanningTree(MachineId source, std::span<const ExpertId> token, ExpertId omitted_expert);

  const MachineGraph& graph_;
  const LayerDemand& demand_;
  Random& random_;
  std::vector<std::vector<std::uint32_t>> tokens_by_expert_;
  std::vector<std::vector<std::uint8_t>> host_distances_;  // Per expert and machine.
  std::vector<std::vector<MachineId>> nearest_hosts_;      // Per expert and machine.
  std::vector<TreeEdge> edges_;
};

}  // namespace hulmesh
