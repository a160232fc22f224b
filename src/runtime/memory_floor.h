#pragma once

#include <cstdint>
#include <string_view>

#include "base/check.h"
#include "io/memory_usage.h"

namespace hulmesh {

// What one thread of a node allocates without admission: the first regions of its pools, and the
// minimum of each buffer. Measurements: journal/memory-bounds.md.
inline constexpr std::uint64_t kThreadFloorBytes = 8 << 20;

// Throws IoError unless `required_bytes` are left after `cause`, which the message names.
inline void RequireFreeMemory(std::uint64_t required_bytes, std::string_view cause) {
  const std::uint64_t available_bytes = MeasureAvailableMemory();
  Require<IoError>(required_bytes <= available_bytes,
                   "the node needs {} bytes of free memory after {}, but has {} bytes available; "
                   "raise its limit on memory",
                   required_bytes, cause, available_bytes);
}

}  // namespace hulmesh
