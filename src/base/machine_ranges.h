#pragma once

#include <algorithm>
#include <vector>

#include "base/machine_set.h"

namespace hulmesh {

// A set of machines whose size depends on its number of gaps, and not on the number of machines.
class MachineRanges {
 public:
  MachineRanges() = default;
  explicit MachineRanges(const MachineSet& machines) {
    for (const MachineId machine : machines.ToVector()) {
      if (boundaries_.empty() || boundaries_.back() != machine) {
        boundaries_.insert(boundaries_.end(), 2, machine);
      }
      ++boundaries_.back();
    }
  }

  [[nodiscard]] bool Contains(MachineId machine) const {
    return (std::ranges::upper_bound(boundaries_, machine) - boundaries_.begin()) % 2 == 1;
  }
  [[nodiscard]] MachineSet ToSet() const {
    MachineSet machines;
    for (std::size_t index = 0; index + 1 < boundaries_.size(); index += 2) {
      const int end = std::min<int>(boundaries_[index + 1], kMaxMachineCount);
      for (int machine = boundaries_[index]; machine < end; ++machine) machines.Insert(machine);
    }
    return machines;
  }
  bool operator==(const MachineRanges&) const = default;

 private:
  std::vector<MachineId> boundaries_;  // The first machine of each range, and the one after it.

 public:
  HULMESH_FIELDS(boundaries_)
};

}  // namespace hulmesh
