#include "routing/link_graph.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/check.h"

namespace hulmesh {

static_assert(kMaxMachineCount * kPortCount <= std::numeric_limits<std::uint16_t>::max());

LinkGraph::LinkGraph(const Topology& topology, const NetworkView& view)
    : view_(view),
      receivers_(topology.GetLinkIdCount()),
      reverse_links_(receivers_.size()),
      capacities_(receivers_.size(), 1),
      member_count_(view.members.GetCount()) {
  HULMESH_CHECK(view.link_capacities.size() == receivers_.size() && member_count_ > 0,
                "view has {} capacities for {} links, and {} members", view.link_capacities.size(),
                receivers_.size(), member_count_);
  for (LinkId link = 0; link < receivers_.size(); ++link) {
    receivers_[link] = IsUsable(link) ? topology.GetEndpoint(link).machine : GetSender(link);
    reverse_links_[link] = IsUsable(link) ? topology.GetReverseLink(link) : link;
    if (!IsUsable(link)) continue;
    ++usable_link_count_;
    // A detour starts on a healthy link, and a machine that forwards slowly has none.
    bool has_detour = false;
    for (int port = 0; port < kPortCount; ++port)
      has_detour |= view.link_capacities[MakeLinkId(GetSender(link), port)] == 1;
    capacities_[link] = ComputeDetouredCapacity(
        view.link_capacities[link], has_detour ? view.link_capacities[GetReverseLink(link)] : 0);
    if (std::min(view.link_capacities[link], view.link_capacities[GetReverseLink(link)]) < 1)
      slow_edges_.push_back(link);
  }

  sweeps_ = {BuildSweep(true), BuildSweep(false)};

  const std::vector<LinkId> tree = BuildSpanningTree();
  HULMESH_CHECK(std::ssize(tree) + 1 == member_count_, "view connects {} of {} members",
                tree.size() + 1, member_count_);
  std::vector<int> depths(GetMachineCount());
  for (const LinkId link : tree) depths[GetReceiver(link)] = depths[GetSender(link)] + 1;
  mean_distance_ =
      std::reduce(depths.begin(), depths.end(), 0.0F) / static_cast<float>(member_count_);
}

std::shared_ptr<const LinkGraph> LinkGraph::MakeShared(const Topology& topology,
                                                       const NetworkView& view) {
  const auto is_match = [&](const LinkGraph& graph) {
    if (graph.view_ != view) return false;
    for (LinkId link = 0; link < graph.receivers_.size(); ++link) {
      if (graph.IsUsable(link) && graph.GetReverseLink(link) != topology.GetReverseLink(link))
        return false;
    }
    return true;
  };
  return FindOrShareValue<LinkGraph>(is_match, [&] { return LinkGraph(topology, view); });
}

std::vector<LinkGraph::LinkGroup> LinkGraph::BuildSweep(bool is_ascending) const {
  std::vector<LinkGroup> groups;
  std::vector<int> depths(GetMachineCount());
  for (int index = 0; index < GetMachineCount(); ++index) {
    const auto machine =
        static_cast<MachineId>(is_ascending ? index : GetMachineCount() - 1 - index);
    int count = 0;
    for (LinkId link = MakeLinkId(machine, 0); link < MakeLinkId(machine + 1, 0); ++link) {
      const MachineId receiver = GetReceiver(link);
      if (receiver == machine || (receiver < machine) != is_ascending) continue;
      depths[machine] = std::max(depths[machine], depths[receiver] + 1);
      const int first = count++ % LinkGroup::kSize;
      if (first == 0) groups.push_back({.sender = machine});
      std::ranges::fill(std::span(groups.back().receivers).subspan(first), receiver);
      std::ranges::fill(std::span(groups.back().links).subspan(first), link);
    }
  }
  // A stable counting sort by depth.
  std::vector<int> offsets(std::ranges::max(depths) + 2);
  for (const LinkGroup& group : groups) ++offsets[depths[group.sender] + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<LinkGroup> sorted_groups(groups.size());
  for (const LinkGroup& group : groups) sorted_groups[offsets[depths[group.sender]]++] = group;
  return sorted_groups;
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

float LinkGraph::GetPortCapacity(MachineId machine) const {
  float capacity = 0;
  for (LinkId link = MakeLinkId(machine, 0); link < MakeLinkId(machine + 1, 0); ++link) {
    if (IsUsable(link)) capacity += GetEdgeCapacity(link);
  }
  return capacity;
}

}  // namespace hulmesh
