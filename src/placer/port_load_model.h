#pragma once

#include <array>
#include <span>
#include <vector>

#include "placer/host_lists.h"
#include "placer/machine_graph.h"

namespace hulmesh {

// A smooth, convex penalty on the busiest ports and regions. The utilization of a machine is the
// load of its experts, plus a share of other machines' loads that falls with their distance, per
// link and relative to `reference_load`. The penalty is the sum of the utilizations to the power
// kExponent.
class PortLoadModel {
 public:
  static constexpr int kExponent = 8;

  // `graph` must outlive the model.
  PortLoadModel(const MachineGraph& graph, double reference_load);

  // `load` may be negative.
  void AddLoad(MachineId machine, double load);
  // Divides `load` equally among `machines`.
  void SpreadLoad(std::span<const MachineId> machines, double load);
  [[nodiscard]] double GetUtilization(MachineId machine) const {
    return loads_[machine] * scales_[machine];
  }
  [[nodiscard]] double ComputePenalty() const;
  // Returns, per machine, the derivative of the penalty with respect to its load.
  [[nodiscard]] std::vector<double> ComputePrices() const;

 private:
  const MachineGraph& graph_;
  std::array<double, MachineGraph::kMaxDistance + 1> shares_{};  // By distance.
  std::vector<double> scales_;  // Per machine: its utilization per unit of load; 0 if it is dead.
  std::vector<double> loads_;   // Per machine, with its shares of other machines' loads.
};

// Returns the model of `hosts`, on the scale at which its penalty per member weighs as much as the
// mean link load of trees with `tree_length` links.
[[nodiscard]] PortLoadModel MakePortLoadModel(const MachineGraph& graph, const HostLists& hosts,
                                              std::span<const double> pick_rates,
                                              double tree_length);

}  // namespace hulmesh
