#pragma once

#include <span>
#include <vector>

#include "base/machine_set.h"
#include "topology/topology.h"

namespace hulmesh {

// The members of a topology and the hop counts between them. Immutable.
class MachineGraph {
 public:
  // Larger hop counts are reduced to this one, so that the sum of two fits in a byte.
  static constexpr int kMaxDistance = 127;

  MachineGraph(const Topology& topology, const MachineSet& members);

  [[nodiscard]] int GetMachineCount() const { return static_cast<int>(neighbors_.size()); }
  // The machine count, rounded up to a multiple of 64.
  [[nodiscard]] std::size_t GetRowLength() const { return row_length_; }
  [[nodiscard]] const std::vector<MachineId>& GetMembers() const { return members_; }
  // Counts directed links between members.
  [[nodiscard]] int GetLinkCount() const { return link_count_; }
  // Has one entry per link to a member.
  [[nodiscard]] std::span<const MachineId> GetNeighbors(MachineId machine) const {
    return neighbors_[machine];
  }
  // Returns GetRowLength() hop counts.
  [[nodiscard]] const std::uint8_t* GetDistances(MachineId machine) const {
    return &distances_[machine * row_length_];
  }

 private:
  std::vector<MachineId> members_;
  std::vector<std::vector<MachineId>> neighbors_;
  int link_count_ = 0;
  std::size_t row_length_;
  std::vector<std::uint8_t> distances_;
};

}  // namespace hulmesh
