#include "routing/link_graph.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/check.h"

namespace hulmesh {

static_assert(kMaxMachineCount * kPortCount <= std::numeric_limits<std::uint16_t>::max());

LinkGraph::LinkGraph(const Topology& topology, const NetworkView& view)
    : view_(view), receivers_(topology.GetLinkIdCount()), reverse_links_(receivers_.size()) {
  HULMESH_CHECK(view.link_capacities.size() == receivers_.size() && !view.members.IsEmpty(),
                "view has {} capacities for {} links and {} members", view.link_capacities.size(),
                receivers_.size(), view.members.GetCount());
  for (LinkId link = 0; link < receivers_.size(); ++link) {
    receivers_[link] = IsUsable(link) ? topology.GetEndpoint(link).machine : GetSender(link);
    reverse_links_[link] = IsUsable(link) ? topology.GetReverseLink(link) : link;
    total_capacity_ += GetCapacity(link);
  }

  const std::vector<LinkId> tree = BuildSpanningTree();
  const int member_count = view.members.GetCount();
  HULMESH_CHECK(std::ssize(tree) + 1 == member_count, "view connects {} of {} members",
                tree.size() + 1, member_count);
  std::vector<int> depths(GetMachineCount());
  for (const LinkId link : tree) depths[GetReceiver(link)] = depths[GetSender(link)] + 1;
  mean_distance_ =
      std::reduce(depths.begin(), depths.end(), 0.0F) / static_cast<float>(member_count);
  // One link of headroom marks an unreached machine, and another keeps its relaxation in range.
  const int diameter_bound = 2 * std::ranges::max(depths);
  max_link_cost_ = kMaxCost / (diameter_bound + 2);
}

float LinkGraph::GetPortCapacity(MachineId machine) const {
  float capacity = 0;
  for (int port = 0; port < kPortCount; ++port) {
    capacity += GetEdgeCapacity(MakeLinkId(machine, port));
  }
  return capacity;
}

std::vector<LinkId> LinkGraph::BuildSpanningTree() const {
  std::vector<LinkId> tree;
  std::vector<bool> is_reached(GetMachineCount());
  const auto expand_machine = [&](MachineId machine) {
    is_reached[machine] = true;
    for (int port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(machine, port);
      if (is_reached[GetReceiver(link)]) continue;
      is_reached[GetReceiver(link)] = true;
      tree.push_back(link);
    }
  };
  expand_machine(view_.members.ToVector().front());
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends to `tree`.
  for (std::size_t index = 0; index < tree.size(); ++index)
    expand_machine(GetReceiver(tree[index]));
  return tree;
}

}  // namespace hulmesh
