#pragma once

#include <hwy/aligned_allocator.h>

#include <optional>
#include <vector>

#include "placer/detour_kernels.h"
#include "placer/layer_demand.h"
#include "placer/machine_graph.h"
#include "placer/pick_model.h"
#include "tools/workload/random.h"
#include "topology/placement.h"

namespace hulmesh {

// How a change of one expert's hosts changes the mean number of links in a token's tree, for the
// experts of one group. The group's replicas are numbered by expert, then in the order of its
// hosts.
struct MoveCosts {
  std::vector<std::vector<float>> additions;  // Per expert of the group and machine.
  std::vector<float> removals;                // Per replica; meaningless for an only replica.
  std::vector<std::vector<float>> moves;      // Per replica and destination machine.
  // Per expert of the group and replica of another expert: the part of the expert's gain on that
  // replica's machine that exists only while the replica stays there.
  std::vector<std::vector<float>> proximity_gains;
};

// Estimates tree sizes from sampled tokens. It spans all experts of a token but one and measures
// how far each machine is from that tree. One such tree prices the hosts of many experts, each of
// which uses it in proportion to the likelihood that it is the omitted one.
class TreeCostSampler {
 public:
  // The arguments must outlive the sampler.
  TreeCostSampler(const MachineGraph& graph, const LayerDemand& demand, Random& random);

  // Returns the mean number of links in `tree_count` new trees.
  [[nodiscard]] double EstimateTreeLength(const HostLists& hosts, std::size_t tree_count);
  // The same, and keeps the trees for EstimateMoveCosts. Each replica uses `sampled_share` of them.
  // `expert_order` lists each expert once, and `tree_count` is at most 65,536.
  [[nodiscard]] double SampleTrees(const HostLists& hosts, std::span<const int> expert_order,
                                   std::size_t tree_count, double sampled_share);
  // Overwrites `costs`, for the hosts of the latest SampleTrees. `group` is a nonempty range of its
  // `expert_order`.
  void EstimateMoveCosts(std::span<const int> group, MoveCosts& costs);

 private:
  struct Expert {
    std::vector<MachineId> hosts;
    std::uint32_t first_replica = 0;           // Replicas are numbered in `expert_order`.
    std::vector<std::uint8_t> host_distances;  // Per machine.
    std::vector<std::uint16_t> nearest_hosts;  // Per machine: an index into `hosts`.
    std::vector<std::uint16_t> tree_indexes;   // Its samples, with repeats.
  };

  void UpdateHosts(const HostLists& hosts);
  void ResizeTrees(std::size_t tree_count);
  // Draws `token_` and builds tree `index` for it. Returns the length with the omitted expert.
  int SampleTree(std::size_t index);
  // Builds a nearest-first spanning tree of the source and one host of each other expert of
  // `token_`. Returns its length.
  int BuildSpanningTree(std::size_t tree_index);
  // Fills `samples_by_host_` and adds to `proximity_sums_`. Returns the sum of the detours.
  std::int32_t CollectSamples(const Expert& expert);
  [[nodiscard]] std::uint8_t* GetDetours(std::size_t index) const {
    return &detours_[index * graph_.GetRowLength()];
  }

  const MachineGraph& graph_;
  const LayerDemand& demand_;
  Random& random_;
  std::optional<PickModel> pick_model_;  // Built by the first SampleTrees.
  std::vector<Expert> experts_;
  std::uint32_t replica_count_ = 0;
  SplitToken token_;

  // The next three arrays describe the trees.
  hwy::AlignedFreeUniquePtr<std::uint8_t[]> detours_;  // NOLINT(modernize-avoid-c-arrays)
  std::vector<std::uint8_t> max_detours_;
  // [tree, top_k]: the replicas that are the only reason for the tree to visit their machines.
  // Unused entries are at least `replica_count_`.
  std::vector<std::uint32_t> sole_replicas_;

  std::vector<TreeEdge> edges_;
  std::vector<std::vector<DetourSample>> samples_by_host_;  // Of one expert, by nearest host.
  std::vector<std::uint32_t> proximity_sums_;               // Of one expert, per replica.
};

}  // namespace hulmesh
