#include "storage/replication/slow_disk_list.h"

#include <algorithm>

#include "storage/replication/disk_health.h"

namespace hulmesh {
namespace {

// A further copy costs a disk about the time that the first holder's has needed. That time is long
// on a saturated device that machines share, where the copy would only add to the load.
constexpr int kSlowFactor = 2;
constexpr Duration kAvoidanceTime = std::chrono::seconds(5);

}  // namespace

bool SlowDiskList::RecordSyncWait(MachineId machine, Duration wait,
                                  std::optional<Duration> other_disk_time) {
  const bool is_slower =
      wait >= kSlowSyncTime && other_disk_time && wait >= kSlowFactor * *other_disk_time;
  if (is_slower) AvoidDisk(machine);
  if (wait >= kDiskTimeout) entries_[machine].listing_end_time = now_ + kAvoidanceTime;
  return is_slower;
}

void SlowDiskList::AvoidDisk(MachineId machine) {
  entries_[machine] = {now_ + kAvoidanceTime, now_ + kAvoidanceTime};
}

Time SlowDiskList::GetNextDeadline() const {
  Time deadline = kNever;
  for (const auto& [machine, entry] : entries_) {
    if (entry.listing_end_time > now_) deadline = std::min(deadline, entry.listing_end_time);
  }
  return deadline;
}

bool SlowDiskList::IsAvoided(MachineId machine) const {
  const auto found = entries_.find(machine);
  return found != entries_.end() && now_ < found->second.avoidance_end_time;
}

std::vector<MachineId> SlowDiskList::ListAvoidedDisks() const {
  std::vector<MachineId> machines = ListDisks();
  std::erase_if(machines, [&](MachineId machine) { return !IsAvoided(machine); });
  return machines;
}

std::vector<MachineId> SlowDiskList::ListDisks() const {
  std::vector<MachineId> machines;
  for (const auto& [machine, entry] : entries_) {
    if (now_ < entry.listing_end_time) machines.push_back(machine);
  }
  return machines;
}

}  // namespace hulmesh
