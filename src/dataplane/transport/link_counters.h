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
};

}  // namespace hulmesh
