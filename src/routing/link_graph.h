#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/types.h"
#include "topology/network_view.h"

namespace hulmesh {

// The usable links of one view, in flat arrays. Immutable.
//
// An *edge* is a link as a part of a tree: it carries a dispatch record, and its reverse carries a
// combine record.
class LinkGraph {
 public:
  // Some links of one machine, for a sweep of the distance table. A link may repeat.
  struct LinkGroup {
    static constexpr int kSize = kPortCount / 2;
    MachineId sender = 0;
    std::array<MachineId, kSize> receivers{};
    std::array<std::uint16_t, kSize> links{};
  };

  LinkGraph(const Topology& topology, const NetworkView& view);
  // Returns a graph that the routers of one process may share.
  [[nodiscard]] static std::shared_ptr<const LinkGraph> MakeShared(const Topology& topology,
                                                                   const NetworkView& view);

  [[nodiscard]] int GetMachineCount() const { return GetLinkIdCount() / kPortCount; }
  [[nodiscard]] int GetLinkIdCount() const { return static_cast<int>(receivers_.size()); }
  [[nodiscard]] int GetMemberCount() const { return member_count_; }
  [[nodiscard]] bool IsMember(MachineId machine) const { return view_.members.Contains(machine); }
  [[nodiscard]] const NetworkView& GetView() const { return view_; }
  // An unusable link leads back to its sender and is its own reverse, so it shortens no path.
  [[nodiscard]] MachineId GetReceiver(LinkId link) const { return receivers_[link]; }
  // Returns the usable links to lower machines (parity 0) or to higher ones (parity 1). The groups
  // of a machine follow those of its receivers, and seldom directly, so that a CPU overlaps them.
  [[nodiscard]] std::span<const LinkGroup> GetSweep(int parity) const { return sweeps_[parity]; }
  [[nodiscard]] LinkId GetReverseLink(LinkId link) const { return reverse_links_[link]; }
  [[nodiscard]] bool IsUsable(LinkId link) const { return view_.link_capacities[link] > 0; }
  [[nodiscard]] int GetUsableLinkCount() const { return usable_link_count_; }
  // Returns the capacity for which routes are planned, with the link's detours. Never 0.
  [[nodiscard]] float GetCapacity(LinkId link) const { return capacities_[link]; }
  // Returns the lower capacity of `link` and its reverse.
  [[nodiscard]] float GetEdgeCapacity(LinkId link) const {
    return std::min(GetCapacity(link), GetCapacity(GetReverseLink(link)));
  }
  // Returns the summed capacity of the usable edges of `machine`.
  [[nodiscard]] float GetPortCapacity(MachineId machine) const;
  // Returns the usable edges with a direction below the nominal rate.
  [[nodiscard]] std::span<const LinkId> GetSlowEdges() const { return slow_edges_; }
  // Returns the mean hop count from the lowest member to all members.
  [[nodiscard]] float GetMeanDistance() const { return mean_distance_; }
  // Returns the links of a breadth-first spanning tree from the lowest member, parents first.
  [[nodiscard]] std::vector<LinkId> BuildSpanningTree() const;

 private:
  [[nodiscard]] std::vector<LinkGroup> BuildSweep(bool is_ascending) const;

  NetworkView view_;
  std::vector<MachineId> receivers_;
  std::vector<std::uint16_t> reverse_links_;
  std::vector<float> capacities_;
  std::vector<LinkId> slow_edges_;
  std::array<std::vector<LinkGroup>, 2> sweeps_;
  int member_count_;
  int usable_link_count_ = 0;
  float mean_distance_ = 0;
};

}  // namespace hulmesh
