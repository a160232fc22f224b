#pragma once

#include <bit>
#include <span>
#include <vector>

#include "routing/lanes.h"
#include "routing/route_table.h"

namespace hulmesh {

// The terminals of one token, one per SIMD lane, and their distances to a growing tree. A terminal
// is open until the tree contains one of its hosts.
class TerminalSet {
 public:
  // An open terminal and the tree node from which it is cheapest to reach.
  struct Attachment {
    int terminal_index = 0;
    int node_index = 0;
  };

  explicit TerminalSet(int machine_count)
      : row_count_((machine_count + kLaneCount - 1) / kLaneCount * kLaneCount) {}

  // `terminals` must not be empty, and must stay valid until the next call.
  void SetTerminals(std::span<const Terminal> terminals) {
    terminals_ = terminals;
    group_count_ = (static_cast<int>(terminals.size()) + kLaneCount - 1) / kLaneCount;
    if (std::ssize(distances_) < group_count_ * row_count_)
      distances_.resize(std::size_t{1} * group_count_ * row_count_);
    for (int group = 0; group < group_count_; ++group) {
      std::array<DistanceTable::Column, kLaneCount> columns;
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
        const std::size_t index = std::size_t{kLaneCount} * group + lane;
        columns[lane] = terminals[std::min(index, terminals.size() - 1)].distances;
      }
      Lanes* const rows = GetRows(group);
      for (int machine = 0, end = row_count_; machine < end; machine += kLaneCount) {
        TransposeLanes([&](int lane) { return LoadLanes(columns[lane] + machine); },
                       [&](int row, Lanes lanes) { rows[machine + row] = lanes; });
      }
    }
  }

  // Opens all terminals, for a tree without nodes.
  void OpenAll() {
    open_count_ = static_cast<int>(terminals_.size());
    for (int group = 0; group < group_count_; ++group) {
      groups_[group] = Group{.is_open = kLaneIndexes < Broadcast(open_count_ - group * kLaneCount),
                             .attachment_costs = Broadcast(kMaxCost),
                             .attachment_nodes = Lanes{},
                             .tree_distances = Broadcast(kMaxCost)};
    }
  }

  [[nodiscard]] bool HasOpenTerminal() const { return open_count_ > 0; }

  // Notes a new tree node, and returns the slots of the terminals that it closes.
  SlotMask AddNode(int node_index, MachineId machine, int attachment_cost) {
    SlotMask slots = 0;
    const Lanes attachment = Broadcast(attachment_cost);
    for (int index = 0; index < group_count_; ++index) {
      Group& group = groups_[index];
      const Lanes distances = GetRows(index)[machine];
      const Lanes costs = Min(distances, (kMaxCost - 1) - attachment) + attachment;
      group.attachment_nodes =
          costs < group.attachment_costs ? Broadcast(node_index) : group.attachment_nodes;
      group.attachment_costs = Min(group.attachment_costs, costs);
      group.tree_distances = Min(group.tree_distances, distances);
      const Lanes is_reached = (distances == 0) & group.is_open;
      group.is_open &= ~is_reached;
      for (std::uint64_t bytes = PackLanes(is_reached & 1); bytes != 0; bytes &= bytes - 1) {
        slots |= terminals_[index * kLaneCount + std::countr_zero(bytes) / 8].slots;
        --open_count_;
      }
    }
    return slots;
  }

  // Requires HasOpenTerminal().
  [[nodiscard]] Attachment FindCheapestAttachment() const {
    Attachment best;
    int least_cost = kMaxCost;
    for (int index = 0; index < group_count_; ++index) {
      const Group& group = groups_[index];
      const Lanes costs = group.attachment_costs | (~group.is_open & kMaxCost);
      const Lanes minimum = ReduceMin(costs);
      if (minimum[0] >= least_cost) continue;
      least_cost = minimum[0];
      const int lane = std::countr_zero(PackLanes(costs == minimum)) / 8;
      best = {index * kLaneCount + lane, group.attachment_nodes[lane]};
    }
    return best;
  }

  // Returns, for each of the kPortCount `neighbors`, how much farther it is than the tree from the
  // open terminals other than `terminal_index`. Each terminal adds a value in [lowest, highest].
  [[nodiscard]] Lanes SumDistanceChanges(const MachineId* neighbors, int terminal_index, int lowest,
                                         int highest) const {
    Lanes sums{};
    for (int index = 0; index < group_count_; ++index) {
      const Group& group = groups_[index];
      const Lanes* const rows = GetRows(index);
      const Lanes is_counted =
          group.is_open & (kLaneIndexes != Broadcast(terminal_index - index * kLaneCount));
      const Lanes lower = Broadcast(lowest) & is_counted;
      const Lanes upper = Broadcast(highest) & is_counted;
      const auto get_change = [&](int port) {
        return Max(Min(rows[neighbors[port]] - group.tree_distances, upper), lower);
      };
      static_assert(kPortCount == 6);
      sums += SumRows({get_change(0), get_change(1), get_change(2), get_change(3), get_change(4),
                       get_change(5), Lanes{}, Lanes{}});
    }
    return sums;
  }

 private:
  struct Group {
    Lanes is_open;
    Lanes attachment_costs;  // The least distance from a node, plus that node's attachment cost.
    Lanes attachment_nodes;
    Lanes tree_distances;
  };

  [[nodiscard]] Lanes* GetRows(std::ptrdiff_t group) { return &distances_[group * row_count_]; }
  [[nodiscard]] const Lanes* GetRows(std::ptrdiff_t group) const {
    return &distances_[group * row_count_];
  }

  int row_count_;
  std::span<const Terminal> terminals_;
  int group_count_ = 0;
  int open_count_ = 0;
  std::vector<Lanes> distances_;  // [group, machine]
  std::array<Group, kMaxTopK / kLaneCount> groups_{};
};

}  // namespace hulmesh
