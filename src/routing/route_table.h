#pragma once

#include <optional>
#include <span>
#include <vector>

#include "routing/distance_table.h"
#include "routing/host_distances.h"
#include "routing/link_costs.h"
#include "routing/link_graph.h"
#include "routing/planner.h"
#include "topology/placement.h"

namespace hulmesh {

// One or more slots of a token that any machine at distance 0 can serve.
struct Terminal {
  DistanceTable::Column distances = nullptr;
  ColumnIndex column = 0;
  SlotMask slots = 0;
  MachineId only_host = kNoMachine;  // kNoMachine if the expert has replicas.
  bool has_hot_host = false;
};

// The inputs of routing that stay fixed during a batch.
struct BatchContext {
  BatchRequest request;
  MachineId source = 0;
  int top_k = 0;

  [[nodiscard]] std::uint32_t GetTokenCount() const { return request.expert_ids.size() / top_k; }
};

// The distances that a range of a batch's tokens needs, and no others: to their experts, to the
// backup holders, and to the neighbors of hot hosts. The arguments must outlive the table.
class RouteTable {
 public:
  // Computes the distances on `costs`, unless `known` is set. `known` must have been computed on
  // the same costs, and requires that `hot_machines` is empty and that no slot is pinned.
  RouteTable(const BatchContext& batch, const LinkGraph& graph, const LinkCosts& costs,
             const HostDistances* known, const MachineSet& hot_machines, std::uint32_t first_token,
             std::uint32_t end_token);

  // Overwrites `terminals` with those of a token in the range. Returns the refused slots.
  SlotMask GetTerminals(std::uint32_t token_index, std::vector<Terminal>& terminals) const;
  // `machine` must be the neighbor of a terminal's hot host.
  [[nodiscard]] DistanceTable::Column GetDistancesTo(MachineId machine) const {
    return distances_->GetColumn(machine_columns_[machine]);
  }
  // Returns the distances on LinkCosts::backup_costs to an entry of BatchRequest::backup_holders.
  [[nodiscard]] DistanceTable::Column GetBackupDistances(int holder_index) const {
    return known_ != nullptr ? known_->GetBackupDistances(holder_index)
                             : backup_distances_->GetColumn(holder_index);
  }

 private:
  static constexpr ColumnIndex kUnassigned = -1;
  static constexpr ColumnIndex kNoLiveHost = -2;

  // Returns true if the slot's hosts depend on more than its expert.
  [[nodiscard]] bool IsConstrained(std::size_t slot_index) const;
  // Returns the members that may serve the slot.
  [[nodiscard]] std::vector<MachineId> ListCandidateHosts(std::size_t slot_index) const;
  ColumnIndex AddColumn(MachineId only_host);
  ColumnIndex AddMachineColumn(MachineId machine);
  ColumnIndex AddHostColumn(std::span<const MachineId> hosts, const MachineSet& hot_machines);

  const BatchContext& batch_;
  const LinkGraph& graph_;
  const HostDistances* known_;
  std::vector<ColumnIndex> machine_columns_;
  std::size_t first_slot_index_;
  std::vector<ColumnIndex> slot_columns_;  // From `first_slot_index_`.
  std::vector<Terminal> terminals_;        // Per column, without slots.
  std::vector<ColumnDestination> destinations_;
  std::optional<DistanceTable> distances_;
  std::optional<DistanceTable> backup_distances_;
};

}  // namespace hulmesh
