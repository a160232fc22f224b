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
      first_slot_index_(std::size_t{first_token} * batch.top_k) {
  std::vector<ColumnIndex> expert_columns(batch.request.placement->GetExpertCount(), kUnassigned);
  for (std::size_t index = first_slot_index_; index < std::size_t{end_token} * batch.top_k;
       ++index) {
    const ExpertId expert = batch.request.expert_ids[index];
    ColumnIndex& column = slot_columns_.emplace_back(kUnassigned);
    if (expert == kNoExpert) continue;
    ColumnIndex& shared_column = IsConstrained(index) ? column : expert_columns[expert];
    if (shared_column == kUnassigned) {
      shared_column = AddHostColumn(ListCandidateHosts(index), hot_machines);
    }
    column = shared_column;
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
    const ColumnIndex column = slot_columns_[index - first_slot_index_];
    if (column == kUnassigned) continue;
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

bool RouteTable::IsConstrained(std::size_t slot_index) const {
  const BatchRequest& request = batch_.request;
  return (!request.pinned_hosts.empty() && request.pinned_hosts[slot_index] != kNoMachine) ||
         (!request.excluded_hosts.empty() && !request.excluded_hosts[slot_index].IsEmpty());
}

std::vector<MachineId> RouteTable::ListCandidateHosts(std::size_t slot_index) const {
  const BatchRequest& request = batch_.request;
  const bool is_pinned =
      !request.pinned_hosts.empty() && request.pinned_hosts[slot_index] != kNoMachine;
  std::vector<MachineId> hosts;
  for (const MachineId host :
       is_pinned ? request.pinned_hosts.subspan(slot_index, 1)
                 : request.placement->GetHosts(request.layer, request.expert_ids[slot_index])) {
    const bool is_excluded =
        !request.excluded_hosts.empty() && request.excluded_hosts[slot_index].Contains(host);
    if (graph_.IsMember(host) && !is_excluded) hosts.push_back(host);
  }
  const auto is_avoided = [&](MachineId host) { return request.avoided_hosts.Contains(host); };
  if (!std::ranges::all_of(hosts, is_avoided)) std::erase_if(hosts, is_avoided);
  return hosts;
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
