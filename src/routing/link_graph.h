#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/types.h"
#include "topology/network_view.h"

namespace hulmesh {

// Path costs are integers; one hop on an idle, healthy link costs kHopCost.
using Cost = std::uint16_t;
inline constexpr int kHopCost = 32;
inline constexpr int kMaxCost = 0x7FFF;  // Costs also fit the signed elements of Lanes.

// The usable links of one view, in flat arrays. Immutable.
class LinkGraph {
 public:
  LinkGraph(const Topology& topology, const NetworkView& view);

  [[nodiscard]] int GetMachineCount() const { return GetLinkIdCount() / kPortCount; }
  [[nodiscard]] int GetLinkIdCount() const { return static_cast<int>(receivers_.size()); }
  [[nodiscard]] bool IsMember(MachineId machine) const { return view_.members.Contains(machine); }
  // An unusable link leads back to its sender and is its own reverse, so it shortens no path.
  [[nodiscard]] MachineId GetReceiver(LinkId link) const { return receivers_[link]; }
  [[nodiscard]] std::span<const MachineId> GetReceivers() const { return receivers_; }
  [[nodiscard]] LinkId GetReverseLink(LinkId link) const { return reverse_links_[link]; }
  [[nodiscard]] float GetCapacity(LinkId link) const { return view_.link_capacities[link]; }
  [[nodiscard]] bool IsUsable(LinkId link) const { return GetCapacity(link) > 0; }
  [[nodiscard]] float GetTotalCapacity() const { return total_capacity_; }
  // Returns the capacity of the slower direction of `link`, since a tree edge needs both.
  [[nodiscard]] float GetEdgeCapacity(LinkId link) const {
    return std::min(GetCapacity(link), GetCapacity(GetReverseLink(link)));
  }
  // The same with the capacities of GetDetouredCapacity.
  [[nodiscard]] float GetDetouredEdgeCapacity(LinkId link) const {
    return std::min(GetDetouredCapacity(link), GetDetouredCapacity(GetReverseLink(link)));
  }
  // Returns the summed edge capacity of the links of `machine`.
  [[nodiscard]] float GetPortCapacity(MachineId machine) const;
  // Returns the capacity with which to plan a link of a machine whose ports limit the step.
  [[nodiscard]] float GetDetouredCapacity(LinkId link) const {
    return ComputeDetouredCapacity(GetCapacity(link), GetCapacity(GetReverseLink(link)));
  }
  // Returns the mean hop count from the lowest member to all members.
  [[nodiscard]] float GetMeanDistance() const { return mean_distance_; }
  // Returns the largest link cost at which no shortest path exceeds kMaxCost.
  [[nodiscard]] Cost GetMaxLinkCost() const { return max_link_cost_; }
  // Returns the links of a breadth-first spanning tree from the lowest member, parents first.
  [[nodiscard]] std::vector<LinkId> BuildSpanningTree() const;

 private:
  NetworkView view_;
  std::vector<MachineId> receivers_;
  std::vector<std::uint16_t> reverse_links_;
  float total_capacity_ = 0;
  float mean_distance_ = 0;
  Cost max_link_cost_ = 0;
};

}  // namespace hulmesh
