#pragma once

#include <span>
#include <vector>

#include "base/shared_vector.h"
#include "base/split_mix.h"
#include "routing/tree_builder.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// One token of a source's request.
struct RouteQuery {
  const BatchRequest* request = nullptr;
  MachineId source = 0;
  std::uint32_t token_index = 0;
};

// Calls visit(host) for each member that may serve slot `slot_index` of `request.expert_ids`, which
// has an expert. Returns their count.
template <typename Visitor>
int VisitCandidateHosts(const LinkGraph& graph, const BatchRequest& request, std::size_t slot_index,
                        Visitor visit) {
  const bool is_pinned =
      !request.pinned_hosts.empty() && request.pinned_hosts[slot_index] != kNoMachine;
  const std::span<const MachineId> hosts =
      is_pinned ? request.pinned_hosts.subspan(slot_index, 1)
                : request.placement->GetHosts(request.layer, request.expert_ids[slot_index]);
  int count = 0;
  for (const bool takes_avoided_hosts : {false, true}) {
    for (const MachineId host : hosts) {
      const bool is_excluded =
          !request.excluded_hosts.empty() && request.excluded_hosts[slot_index].Contains(host);
      if (!graph.IsMember(host) || is_excluded) continue;
      if (request.avoided_hosts.Contains(host) != takes_avoided_hosts) continue;
      visit(host);
      ++count;
    }
    if (count > 0) break;
  }
  return count;
}

// The hosts that may serve each expert for the tokens of a request without pinned or excluded
// hosts. Estimates use it, so that they assume the hosts that the routes take.
class CandidateHosts {
 public:
  // Keeps no reference to `request`. `graph` must outlive this object.
  CandidateHosts(const LinkGraph& graph, const BatchRequest& request);

  // Returns an ascending list, which is valid until the next call.
  [[nodiscard]] std::span<const MachineId> ListHosts(ExpertId expert) {
    return is_unrestricted_ ? request_.placement->GetHosts(request_.layer, expert)
                            : FilterHosts(expert);
  }

 private:
  std::span<const MachineId> FilterHosts(ExpertId expert);

  const LinkGraph& graph_;
  BatchRequest request_;
  const bool is_unrestricted_;
  std::vector<MachineId> hosts_;
};

// Turns link costs into the routes of `config.policy`. Sources, the root's solver and the offline
// optimizer all use it.
//
// The tokens of a block share one distance table. For trees, each block perturbs the costs with new
// noise, so that sources do not all take the same side of a near-tie.
class RouteBuilder {
 public:
  // The references must outlive the builder.
  RouteBuilder(const ClusterConfig& config, const RoutingOptions& options, std::uint64_t seed);

  [[nodiscard]] int GetBlockSize() const { return DistanceTable::kColumnCount / column_stride_; }
  // Overwrites one of `routes` for each of at most GetBlockSize() `queries`. `link_costs` has the
  // cost of each edge, in [1, kMaxLinkCost]. TreeBuilder describes `depth_weight`.
  void RouteBlock(const LinkGraph& graph, std::span<const Cost> link_costs, float depth_weight,
                  std::span<const RouteQuery> queries, std::span<TokenRoute> routes);
  // Weighted round robin, as stride scheduling: records that a source has used `edge`, which makes
  // it cost a share more for a while. So edges that tie are used in inverse proportion to their
  // costs. `factor` multiplies that share.
  void TakeTurn(LinkId edge, int factor);
  // Returns the cost of the cheapest backup path, and overwrites `path` with it. A backup loads a
  // link as the combine record of the reverse edge does. Both machines are members.
  int FindBackupPath(const LinkGraph& graph, std::span<const Cost> link_costs, MachineId source,
                     MachineId holder, std::vector<Port>& path);

 private:
  // Returns false if a distance that a token needs exceeds the table's range.
  bool ComputeTable(const LinkGraph& graph, std::span<const Cost> link_costs, int max_link_cost,
                    std::span<const RouteQuery> queries, std::span<TokenRoute> routes);
  void BuildUnicastPaths(const TableToken& token, std::vector<RouteNode>& nodes);
  [[nodiscard]] LinkId SelectUnicastLink(const TableToken& token, MachineId machine, int column);

  const ClusterConfig& config_;
  const bool is_multicast_;
  const int column_stride_;
  const int turn_size_;
  SplitMix random_;
  SharedVector<std::uint16_t> noise_;  // Factors in fixed point; a block takes a random window.
  // Per LinkId: what round robin adds to its factor. Empty before the first turn.
  std::vector<std::uint16_t> turns_;
  std::array<SlotMask, DistanceTable::kColumnCount> used_slots_{};  // Per token of the block.
  TreeBuilder tree_builder_;
  std::vector<std::uint32_t> unicast_counts_;  // Per LinkId.
  std::vector<std::pair<int, MachineId>> backup_queue_;
  std::vector<MachineId> labeled_machines_;
};

}  // namespace hulmesh
