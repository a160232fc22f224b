#pragma once

#include "dataplane/api/memory_admission.h"

namespace hulmesh {

// Bounds one kind of buffer of one shard that other machines fill. Not thread-safe.
class BufferLimit {
 public:
  // The references must outlive the limit. `sharing_count` shards have buffers of this kind.
  BufferLimit(MemoryAdmission& memory, const Time& now, int sharing_count)
      : memory_(memory),
        now_(now),
        sharing_count_(sharing_count),
        min_bytes_(memory.GetMinBufferBytes()) {}

  // True if a buffer of this size takes one more record whatever the node's memory, which
  // guarantees progress.
  [[nodiscard]] bool IsBelowMinimum(std::size_t used_bytes) const {
    return used_bytes < min_bytes_;
  }
  // True if a buffer of this size may take one more record.
  [[nodiscard]] bool HasSpace(std::size_t used_bytes) {
    return IsBelowMinimum(used_bytes) || (used_bytes < limit_bytes_ && now_ < expiry_time_) ||
           RenewLimit(used_bytes);
  }

 private:
  [[nodiscard]] bool RenewLimit(std::size_t used_bytes);

  MemoryAdmission& memory_;
  const Time& now_;
  const int sharing_count_;
  const std::size_t min_bytes_;
  std::size_t limit_bytes_ = 0;
  Time expiry_time_{};
  Time next_renewal_time_{};
};

}  // namespace hulmesh
