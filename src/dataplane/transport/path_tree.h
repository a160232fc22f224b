#pragma once

#include <span>
#include <vector>

#include "protocol/control_messages.h"
#include "topology/network_view.h"

namespace hulmesh {

// Cheapest paths from one machine to all others. Deterministic.
class PathTree {
 public:
  PathTree() = default;
  // `link_costs` has one entry per LinkId; 0 excludes the link. `topology` must outlive the tree.
  PathTree(const Topology& topology, std::span<const std::uint8_t> link_costs, MachineId origin);

  [[nodiscard]] bool IsReachable(MachineId machine) const {
    return machine == origin_ ||
           (machine < parent_ports_.size() && parent_ports_[machine] != kPortCount);
  }
  // Returns the port of `machine` that leads to the origin; kPortCount if there is none.
  [[nodiscard]] Port GetParentPort(MachineId machine) const { return parent_ports_[machine]; }
  // Returns the cost of the path to a reachable `machine`.
  [[nodiscard]] int GetDistance(MachineId machine) const { return distances_[machine]; }
  // Returns the ports from the origin to a reachable `destination`.
  [[nodiscard]] std::vector<Port> GetPath(MachineId destination) const;
  // Returns the ports of `machine` that lead to its children.
  [[nodiscard]] std::vector<Port> GetChildPorts(MachineId machine) const;
  // Returns `machine` and all its descendants.
  [[nodiscard]] MachineSet GetSubtree(MachineId machine) const;

 private:
  const Topology* topology_ = nullptr;
  MachineId origin_ = kNoMachine;
  std::vector<Port> parent_ports_;
  std::vector<int> distances_;
};

// Returns link costs that exclude the links that are down in an epoch and avoid the slow ones and
// drained machines.
[[nodiscard]] std::vector<std::uint8_t> GetControlLinkCosts(const Topology& topology,
                                                            const EpochRecord& record);

// Returns `costs` with those of the slow links of `view` replaced, or nothing if it has none.
[[nodiscard]] std::vector<std::uint8_t> AddSlowLinkCosts(std::span<const std::uint8_t> costs,
                                                         const NetworkView& view);

}  // namespace hulmesh
