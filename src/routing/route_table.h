#pragma once

#include <optional>
#include <span>
#include <vector>

#include "routing/distance_table.h"
#include "routing/link_graph.h"
#include "routing/planner.h"
#include "topology/placement.h"

namespace hulmesh {

// One or more slots of a token that any machine at distance 0 can serve.
struct Terminal {
  DistanceTable::Column distances;
  ColumnIndex column = 0;
  SlotMask slots = 0;
  bool has_hot_host = false;
};

// The inputs of routing that stay fixed during a batch.
struct BatchContext {
  BatchRequest request;
  const Placement* placement = nullptr;
  MachineId source = 0;
  int top_k = 0;

  [[nodiscard]] std::uint32_t GetTokenCount() const { return request.expert_ids.size() / top_k; }
};

// The distances that a range of a batch's tokens needs, and no others: to their experts, to the
// backup holders, and to the neighbors of hot hosts. The arguments must outlive the table.
class RouteTable {
 public:
  // `hot_machines` may be empty.
  RouteTable(const BatchContext& batch, const LinkGraph& graph, std::span<const Cost> link_costs,
             const MachineSet& hot_machines, std::uint32_t first_token, std::uint32_t end_token);

  // Overwrites `terminals` with those of a token in the range. Returns the refused slots.
  SlotMask GetTerminals(std::uint32_t token_index, std::vector<Terminal>& terminals) const;
  // `machine` must be a member and a backup holder or the neighbor of a terminal's hot host.
  [[nodiscard]] DistanceTable::Column GetDistancesTo(MachineId machine) const {
    return distances_->GetColumn(machine_columns_[machine]);
  }

 private:
  static constexpr ColumnIndex kUnassigned = -1;
  static constexpr ColumnIndex kNoLiveHost = -2;

  [[nodiscard]] MachineId GetPinnedHost(std::size_t slot_index) const;
  ColumnIndex AddColumn();
  ColumnIndex AddMachineColumn(MachineId machine);
  ColumnIndex AddHostColumn(std::span<const MachineId> hosts, const MachineSet& hot_machines);

  const BatchContext& batch_;
  const LinkGraph& graph_;
  std::vector<ColumnIndex> machine_columns_;
  std::vector<ColumnIndex> expert_columns_;
  std::vector<bool> has_hot_host_;  // Per column.
  std::vector<ColumnDestination> destinations_;
  std::optional<DistanceTable> distances_;
};

}  // namespace hulmesh
