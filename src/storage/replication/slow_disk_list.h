#pragma once

#include <map>
#include <vector>

#include "base/machine_set.h"
#include "base/types.h"

namespace hulmesh {

// The disks that have recently delayed or refused the copies that this machine has asked for.
class SlowDiskList {
 public:
  // Names `machine` in the status, without avoiding it.
  void ListDisk(MachineId machine);
  void AvoidDisk(MachineId machine);
  void Poll(Time now) { now_ = now; }
  // Returns when the next disk leaves the list, or kNever.
  [[nodiscard]] Time GetNextDeadline() const;

  [[nodiscard]] bool IsAvoided(MachineId machine) const;
  [[nodiscard]] MachineSet GetAvoidedDisks() const;
  // Also returns the disks that are very slow, but no slower than the others.
  [[nodiscard]] std::vector<MachineId> ListDisks() const;

 private:
  struct Entry {
    Time avoidance_end_time{};
    Time listing_end_time{};
  };

  std::map<MachineId, Entry> entries_;
  Time now_{};
};

}  // namespace hulmesh
