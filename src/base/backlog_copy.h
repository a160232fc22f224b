#pragma once

#include "base/types.h"

namespace hulmesh {

// The bytes of a longer backlog have left the writer's cache by the time that they are read.
inline constexpr std::size_t kCachedBacklogBytes = 2 << 20;

// As CopyBytes, for a `destination` in a buffer of which `backlog_bytes` are written before any is
// reused. Bypasses the cache if the bytes would not stay in it. Measurements:
// journal/time-fast-links.md.
std::uint8_t* CopyToBacklog(ByteView bytes, std::uint8_t* destination, std::size_t backlog_bytes);

}  // namespace hulmesh
