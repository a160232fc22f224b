#include "control/commit/format1_upgrade.h"

#include "control/commit/log_format.h"

namespace hulmesh {
namespace {

constexpr const char* kEpochKey = "epoch";
constexpr const char* kPlacementKey = "placement";
constexpr const char* kExpiredCallsKey = "calls";

struct Format1Head {
  std::uint32_t version = 0;
  Epoch epoch = 0;
  std::uint64_t decided_step_count = 0;
  std::uint64_t root_incarnation = 0;
  std::uint64_t entry_hash = 0;
  HULMESH_FIELDS(version, epoch, decided_step_count, root_incarnation, entry_hash)
};

struct Format1Epoch {
  Epoch epoch = 0;
  MachineId root = 0;
  std::uint64_t base_step_count = 0;
  Epoch placement_version = 0;
  std::vector<MemberRecord> machines;
  HULMESH_FIELDS(epoch, root, base_step_count, placement_version, machines)
};

}  // namespace

std::vector<KeyRange> ListFormat1Keys() {
  return {{kEpochKey}, {kPlacementKey}, {kExpiredCallsKey}};
}

FormatUpgraded ParseFormat1State(const std::vector<KeyValue>& values) {
  FormatUpgraded entry;
  for (const auto& [key, value] : values) {
    if (key == kHeadKey) {
      const auto head = Decode<Format1Head>(value);
      entry.epoch = head.epoch;
      entry.decided_step_count = head.decided_step_count;
    } else if (key == kEpochKey) {
      auto record = Decode<Format1Epoch>(value);
      entry.placement_version = record.placement_version;
      entry.members = EpochRecord{.machines = std::move(record.machines)}.GetMembers();
    } else if (key == kPlacementKey) {
      entry.placement = Decode<PlacementRows>(value);
    }
  }
  return entry;
}

}  // namespace hulmesh
