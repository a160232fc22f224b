#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "base/check.h"
#include "io/memory_usage.h"

namespace hulmesh {

// What one thread of a node allocates without admission: the first regions of its pools, and the
// minimum of each buffer. Measurements: journal/memory-bounds.md.
inline constexpr std::uint64_t kThreadFloorBytes = 8 << 20;
// The part of that for the next regions of a data thread's pools. No admission takes it.
inline constexpr std::uint64_t kDataThreadMarginBytes = 4 << 20;

// Throws IoError unless `required_bytes` are left after `cause`, which the message names, and
// which is about to take `address_bytes` of the address space.
inline void RequireFreeMemory(std::uint64_t required_bytes, std::string_view cause,
                              std::uint64_t address_bytes = 0) {
  std::uint64_t available_bytes = MeasureAvailableMemory();
  if (address_bytes > 0) {
    const std::uint64_t space_bytes = MeasureAddressSpace();
    available_bytes = std::min(available_bytes, space_bytes - std::min(space_bytes, address_bytes));
  }
  Require<IoError>(required_bytes <= available_bytes,
                   "the node needs {} bytes of free memory after {}, but has {} bytes available; "
                   "raise its limit on memory",
                   required_bytes, cause, available_bytes);
}

}  // namespace hulmesh
