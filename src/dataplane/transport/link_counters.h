#pragma once

#include <cstdint>

namespace hulmesh {

// Bytes that a node has given to one link since its start, headers included.
struct LinkByteCounts {
  std::uint64_t control_bytes = 0;
  std::uint64_t dispatch_bytes = 0;
  std::uint64_t combine_bytes = 0;
  std::uint64_t storage_bytes = 0;  // Backup, repair and fetch.
  std::uint64_t dispatch_record_count = 0;

  LinkByteCounts& operator+=(const LinkByteCounts& other) {
    control_bytes += other.control_bytes;
    dispatch_bytes += other.dispatch_bytes;
    combine_bytes += other.combine_bytes;
    storage_bytes += other.storage_bytes;
    dispatch_record_count += other.dispatch_record_count;
    return *this;
  }
};

}  // namespace hulmesh
