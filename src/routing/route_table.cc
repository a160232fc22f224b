#include "routing/route_table.h"

#include <algorithm>

namespace hulmesh {

RouteTable::RouteTable(const BatchContext& batch, const LinkGraph& graph, const LinkCosts& costs,
                       const HostDistances* known, const MachineSet& hot_machines,
                       std::uint32_t first_token, std::uint32_t end_token)
    : batch_(batch),
      graph_(graph),
      known_(known),
      machine_columns_(graph.GetMachineCount(), kUnassigned),
      expert_columns_(batch.placement->GetExpertCount(), kUnassigned) {
  const std::size_t top_k = batch.top_k;
  for (std::size_t index = first_token * top_k; index < end_token * top_k; ++index) {
    const ExpertId expert = batch.request.expert_ids[index];
    if (expert == kNoExpert) continue;
    if (const MachineId host = GetPinnedHost(index); host != kNoMachine) {
      AddHostColumn({&host, 1}, hot_machines);
    } else if (expert_columns_[expert] == kUnassigned) {
      expert_columns_[expert] =
          AddHostColumn(batch.placement->GetHosts(batch.request.layer, expert), hot_machines);
    }
  }
  const auto column_count = static_cast<int>(terminals_.size());
  if (known != nullptr) {
    distances_ = known->SelectColumns(column_count, destinations_);
  } else {
    distances_.emplace(graph, costs.edge_costs, column_count, destinations_);
    backup_distances_ = ComputeBackupDistances(graph, costs, batch.request.backup_holders);
  }
  for (Terminal& terminal : terminals_) terminal.distances = distances_->GetColumn(terminal.column);
}

SlotMask RouteTable::GetTerminals(std::uint32_t token_index,
                                  std::vector<Terminal>& terminals) const {
  terminals.clear();
  SlotMask refused_slots = 0;
  for (int slot = 0; slot < batch_.top_k; ++slot) {
    const std::size_t index = std::size_t{token_index} * batch_.top_k + slot;
    const ExpertId expert = batch_.request.expert_ids[index];
    if (expert == kNoExpert) continue;
    const MachineId host = GetPinnedHost(index);
    ColumnIndex column = expert_columns_[expert];
    if (host != kNoMachine) column = graph_.IsMember(host) ? machine_columns_[host] : kNoLiveHost;

    const SlotMask mask = SlotMask{1} << slot;
    if (column == kNoLiveHost) {
      refused_slots |= mask;
    } else if (const auto existing = std::ranges::find(terminals, column, &Terminal::column);
               existing != terminals.end()) {
      existing->slots |= mask;
    } else {
      terminals.emplace_back(terminals_[column]).slots = mask;
    }
  }
  return refused_slots;
}

MachineId RouteTable::GetPinnedHost(std::size_t slot_index) const {
  return batch_.request.pinned_hosts.empty() ? kNoMachine : batch_.request.pinned_hosts[slot_index];
}

ColumnIndex RouteTable::AddColumn(MachineId only_host) {
  const auto column = static_cast<ColumnIndex>(terminals_.size());
  terminals_.push_back({.column = column, .only_host = only_host});
  return column;
}

ColumnIndex RouteTable::AddMachineColumn(MachineId machine) {
  if (machine_columns_[machine] == kUnassigned) {
    machine_columns_[machine] = AddColumn(machine);
    destinations_.push_back({machine_columns_[machine], machine});
  }
  return machine_columns_[machine];
}

ColumnIndex RouteTable::AddHostColumn(std::span<const MachineId> hosts,
                                      const MachineSet& hot_machines) {
  ColumnIndex column = kNoLiveHost;
  for (const MachineId host : hosts) {
    if (!graph_.IsMember(host)) continue;
    if (hosts.size() == 1) {
      column = AddMachineColumn(host);
    } else {
      if (column == kNoLiveHost) column = AddColumn(kNoMachine);
      destinations_.push_back({column, host});
    }
    if (!hot_machines.Contains(host)) continue;
    terminals_[column].has_hot_host = true;
    for (int port = 0; port < kPortCount; ++port) {
      AddMachineColumn(graph_.GetReceiver(MakeLinkId(host, port)));
    }
  }
  return column;
}

}  // namespace hulmesh
