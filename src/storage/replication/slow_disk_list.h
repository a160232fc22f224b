#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/types.h"

namespace hulmesh {

// The disks that have recently delayed or refused the copies that this machine has asked for.
class SlowDiskList {
 public:
  // Takes the time for which a seal has waited on `machine`, and the shortest in which another disk
  // has written and synced the same copy. Returns true if a further holder is likely to be faster.
  bool RecordSyncWait(MachineId machine, Duration wait, std::optional<Duration> other_disk_time);
  void AvoidDisk(MachineId machine);
  void Poll(Time now) { now_ = now; }
  // Returns when the next disk leaves the list, or kNever.
  [[nodiscard]] Time GetNextDeadline() const;

  [[nodiscard]] bool IsAvoided(MachineId machine) const;
  [[nodiscard]] std::vector<MachineId> ListAvoidedDisks() const;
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
