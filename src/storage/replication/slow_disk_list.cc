#include "storage/replication/slow_disk_list.h"

#include <algorithm>

#include "storage/replication/disk_health.h"

namespace hulmesh {

void SlowDiskList::ListDisk(MachineId machine) {
  entries_[machine].listing_end_time = now_ + kDiskProbeInterval;
}

void SlowDiskList::AvoidDisk(MachineId machine) {
  entries_[machine] = {now_ + kDiskProbeInterval, now_ + kDiskProbeInterval};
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

MachineSet SlowDiskList::GetAvoidedDisks() const {
  MachineSet machines;
  for (const auto& [machine, entry] : entries_) {
    if (now_ < entry.avoidance_end_time) machines.Insert(machine);
  }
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
