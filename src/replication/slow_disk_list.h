#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/types.h"

namespace hulmesh {

// No shorter sync makes a disk count as slow.
inline constexpr Duration kSlowSyncTime = std::chrono::milliseconds(200);

// The disks that have recently delayed the backups of one rank. A disk is tried again after a time
// that grows with each relapse, since only a copy shows whether it has recovered.
class SlowDiskList {
 public:
  // Takes the time for which a seal has waited on `machine`, and the shortest in which another disk
  // has synced the same seal. Returns true if another disk is likely to be faster.
  bool RecordSyncWait(MachineId machine, Duration wait, std::optional<Duration> other_wait);
  void Poll(Time now) { now_ = now; }
  // Returns when the next disk leaves the list, or kNever.
  [[nodiscard]] Time GetNextDeadline() const;

  [[nodiscard]] bool IsAvoided(MachineId machine) const;
  // Also returns the disks that are very slow, but no slower than the others.
  [[nodiscard]] std::vector<MachineId> ListDisks() const;

 private:
  struct Entry {
    Duration avoidance_time{};
    Time avoidance_end_time{};
    Time listing_end_time{};
  };

  std::map<MachineId, Entry> entries_;
  Time now_{};
};

}  // namespace hulmesh
