#pragma once

#include <array>
#include <span>
#include <vector>

#include "placer/host_lists.h"
#include "placer/layer_demand.h"
#include "placer/machine_graph.h"

namespace hulmesh {

// A smooth, convex penalty on the busiest ports and regions. The utilization of a machine is the
// load of its experts, plus a share of other machines' loads that falls with their distance, per
// link and relative to `reference_load`. The penalty is the sum of the utilizations to the power
// kExponent. A machine's computing time counts as a second utilization.
class PortLoadModel {
 public:
  static constexpr int kExponent = 8;

  // `graph` must outlive the model. `compute_scales` is empty, or has each machine's second
  // utilization per unit of its own load.
  PortLoadModel(const MachineGraph& graph, double reference_load,
                std::vector<double> compute_scales = {});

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
  std::vector<double> compute_scales_;
  std::vector<double> own_loads_;
};

// Returns the model of `hosts`, on the scale at which its penalty per member weighs as much as the
// mean link load of trees with `tree_length` links.
[[nodiscard]] PortLoadModel MakePortLoadModel(const MachineGraph& graph, const HostLists& hosts,
                                              const LayerDemand& demand, double tree_length);

}  // namespace hulmesh
