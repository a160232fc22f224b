#include "replication/slow_disk_list.h"

#include <algorithm>

namespace hulmesh {
namespace {

// When a shared disk is saturated, all copies wait about equally long and a further one would only
// add to the load.
constexpr int kSlowFactor = 4;
constexpr Duration kVerySlowSyncTime = std::chrono::seconds(2);
constexpr Duration kMinAvoidanceTime = std::chrono::seconds(5);
constexpr Duration kMaxAvoidanceTime = std::chrono::minutes(2);

}  // namespace

bool SlowDiskList::RecordSyncWait(MachineId machine, Duration wait,
                                  std::optional<Duration> other_wait) {
  const bool is_slower = wait >= kSlowSyncTime && other_wait && wait >= kSlowFactor * *other_wait;
  if (!is_slower && wait < kVerySlowSyncTime) return false;
  Entry& entry = entries_[machine];
  if (is_slower && !IsAvoided(machine)) {
    const bool is_relapse = now_ < entry.avoidance_end_time + kMaxAvoidanceTime;
    entry.avoidance_time = std::clamp(is_relapse ? 4 * entry.avoidance_time : Duration(),
                                      kMinAvoidanceTime, kMaxAvoidanceTime);
    entry.avoidance_end_time = now_ + entry.avoidance_time;
  }
  entry.listing_end_time = std::max(now_, entry.avoidance_end_time) + kMinAvoidanceTime;
  return is_slower;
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

std::vector<MachineId> SlowDiskList::ListDisks() const {
  std::vector<MachineId> machines;
  for (const auto& [machine, entry] : entries_) {
    if (now_ < entry.listing_end_time) machines.push_back(machine);
  }
  return machines;
}

}  // namespace hulmesh
