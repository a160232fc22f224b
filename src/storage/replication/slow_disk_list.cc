#include "storage/replication/slow_disk_list.h"

#include <algorithm>

namespace hulmesh {
namespace {

constexpr Duration kAvoidanceTime = std::chrono::seconds(5);

}  // namespace

void SlowDiskList::ListDisk(MachineId machine) {
  entries_[machine].listing_end_time = now_ + kAvoidanceTime;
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
