#pragma once

#include <hwy/aligned_allocator.h>

#include <optional>
#include <vector>

#include "placer/detour_kernels.h"
#include "placer/layer_demand.h"
#include "placer/machine_graph.h"
#include "placer/pick_model.h"
#include "topology/placement.h"
#include "workload/random.h"

namespace hulmesh {

// How a change of one expert's hosts changes the mean number of links in a token's tree. Replicas
// are numbered by expert, then in the order of its hosts.
struct MoveCosts {
  double tree_length = 0;                     // The mean before any change.
  std::vector<std::uint32_t> first_replicas;  // Per expert, and the replica count at the end.
  std::vector<std::vector<float>> additions;  // Per expert and machine.
  std::vector<float> removals;                // Per replica; meaningless for an only replica.
  std::vector<std::vector<float>> moves;      // Per replica and destination machine.
  // Per expert and replica of another expert: the part of the expert's gain on that replica's
  // machine that exists only while the replica stays there.
  std::vector<std::vector<float>> proximity_gains;
};

// Estimates tree sizes from sampled tokens. It spans all experts of a token but one and measures
// how far each machine is from that tree. One such tree prices the hosts of many experts, each of
// which uses it in proportion to the likelihood that it is the omitted one.
class TreeCostSampler {
 public:
  // The arguments must outlive the sampler.
  TreeCostSampler(const MachineGraph& graph, const LayerDemand& demand, Random& random);

  // Overwrites `costs` with an estimate from `tree_count` new trees.
  void EstimateMoveCosts(const HostLists& hosts, std::size_t tree_count, MoveCosts& costs);
  // Returns only MoveCosts::tree_length.
  [[nodiscard]] double EstimateTreeLength(const HostLists& hosts, std::size_t tree_count);

 private:
  struct Tree {
    std::uint8_t* detours = nullptr;  // Per machine.
    // The replicas that are the only reason for the tree to visit their machines.
    std::uint32_t* sole_replicas = nullptr;
    std::uint8_t sole_replica_count = 0;
    std::uint8_t max_detour = 0;
  };

  struct Expert {
    std::vector<MachineId> hosts;
    std::vector<std::uint8_t> host_distances;  // Per machine.
    std::vector<std::uint16_t> nearest_hosts;  // Per machine: an index into `hosts`.
    std::vector<std::uint32_t> tree_indexes;   // Its samples, with repeats.
  };

  // Returns MoveCosts::first_replicas.
  std::vector<std::uint32_t> UpdateHosts(const HostLists& hosts);
  void ResizeTrees(std::size_t tree_count);
  void SetHosts(Expert& expert, std::span<const MachineId> hosts) const;
  // Fills `trees_` and the experts' samples. Returns the mean length of a whole token's tree.
  double SampleTrees(std::span<const std::uint32_t> first_replicas);
  // Builds a nearest-first spanning tree of `source` and one host of each of `experts`. Returns
  // its length.
  int BuildSpanningTree(MachineId source, std::span<const ExpertId> experts,
                        std::span<const std::uint32_t> first_replicas, Tree& tree);
  void EstimateExpertCosts(ExpertId expert, MoveCosts& costs);

  const MachineGraph& graph_;
  const LayerDemand& demand_;
  Random& random_;
  std::optional<PickModel> pick_model_;  // Built for the first move costs.
  std::vector<Expert> experts_;
  std::vector<Tree> trees_;                            // They point into the next two arrays.
  hwy::AlignedFreeUniquePtr<std::uint8_t[]> detours_;  // NOLINT(modernize-avoid-c-arrays)
  std::vector<std::uint32_t> sole_replicas_;
  std::vector<TreeEdge> edges_;
  std::vector<std::vector<DetourSample>> samples_by_host_;  // Of one expert, by nearest host.
};

}  // namespace hulmesh
