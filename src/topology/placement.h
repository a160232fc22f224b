#pragma once

#include <span>
#include <vector>

#include "base/machine_set.h"
#include "base/types.h"
#include "topology/topology.h"

namespace hulmesh {

// `physical_to_logical_map`: one row for all layers, or one row per layer. Slot i of a row is on
// machine i / (row length / machine_count); kNoExpert is an empty slot.
using PlacementRows = std::vector<std::vector<ExpertId>>;
using HostLists = std::vector<std::vector<MachineId>>;  // Per expert.

inline constexpr int kMaxSlotCount = 1 << 20;                // Of a row that is computed here.
inline constexpr std::size_t kMaxPaddedSlotCount = 1 << 24;  // Of all rows of a request.

// Says which machines host each expert in each layer. Immutable.
class Placement {
 public:
  Placement() = default;
  // Throws InvalidArgument if the rows do not fit the counts or leave an expert without a host.
  Placement(PlacementRows rows, int machine_count, int expert_count, int layer_count);

  [[nodiscard]] const PlacementRows& GetRows() const { return rows_; }
  [[nodiscard]] int GetExpertCount() const { return expert_count_; }
  // Returns the distinct hosts of `expert`, in ascending order.
  [[nodiscard]] std::span<const MachineId> GetHosts(int layer, int expert) const {
    const std::size_t index = (rows_.size() == 1 ? 0 : layer) * expert_count_ + expert;
    return {hosts_.data() + host_offsets_[index], hosts_.data() + host_offsets_[index + 1]};
  }
  // Returns the machines that have an expert in any layer.
  [[nodiscard]] const MachineSet& GetAllHosts() const { return all_hosts_; }
  // Returns the hosts of each expert that are among `members`, in ascending order.
  [[nodiscard]] HostLists ListLiveHosts(int layer, const MachineSet& members) const;

 private:
  PlacementRows rows_;
  int expert_count_ = 0;
  std::vector<std::uint32_t> host_offsets_;
  std::vector<MachineId> hosts_;
  MachineSet all_hosts_;
};

// Returns the rows of a valid placement with empty slots after each machine's, so that all rows
// have the length of the longest. Throws InvalidArgument if that takes too many slots.
[[nodiscard]] PlacementRows PadPlacementRows(PlacementRows rows, int machine_count,
                                             std::size_t max_slot_count = kMaxPaddedSlotCount);

// Returns the number of replicas, in all layers, that `next` has and `previous` lacks.
[[nodiscard]] std::size_t CountMovedSlots(const Placement& previous, const Placement& next,
                                          int layer_count);

[[nodiscard]] bool HasHostIn(std::span<const MachineId> hosts, const MachineSet& machines);
// Keeps `hosts` ascending. Either machine may be kNoMachine.
void ReplaceHost(std::vector<MachineId>& hosts, MachineId removed, MachineId added);

// Returns one row with `replica_count` hosts per expert that keeps hosts apart: the checkerboard
// for 256 experts on 8x8x8. `excluded_machines` get no expert.
[[nodiscard]] PlacementRows MakeDefaultPlacement(const Topology& topology, int expert_count,
                                                 int replica_count,
                                                 const MachineSet& excluded_machines = {});

// Returns the row that puts each expert on its hosts. It has `slots_per_machine` slots on each
// machine, or more if the hosts need them.
[[nodiscard]] std::vector<ExpertId> MakePlacementRow(const HostLists& hosts_by_expert,
                                                     int machine_count,
                                                     std::size_t slots_per_machine = 1);

}  // namespace hulmesh
