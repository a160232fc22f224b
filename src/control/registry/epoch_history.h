#pragma once

#include <vector>

#include "protocol/checkpoint.h"
#include "protocol/epoch_record.h"

namespace hulmesh {

// The latest epoch, and enough of the earlier ones to tell whether a checkpoint is on this log. One
// process writes an epoch's entries, so the epoch's hash and a position identify a prefix.
class EpochHistory {
 public:
  // Its `epoch` is 0 before the first epoch of format version 2.
  [[nodiscard]] const EpochRecord& GetLatestRecord() const { return latest_record_; }
  // Returns the hash for Checkpoint::log_hash.
  [[nodiscard]] std::uint64_t GetLatestHash() const;
  // True if the checkpoint's epoch has another hash, or ends before the checkpoint's position.
  [[nodiscard]] bool Contradicts(const Checkpoint& checkpoint) const;

  void AppendEpoch(const EpochRecord& record);

 private:
  struct EpochStart {
    Epoch epoch = 0;
    LogPosition base_position = 0;
    std::uint64_t hash = 0;
    HULMESH_FIELDS(epoch, base_position, hash)
  };

  EpochRecord latest_record_;
  std::vector<EpochStart> starts_;  // Ascending.

 public:
  HULMESH_FIELDS(latest_record_, starts_)
};

}  // namespace hulmesh
