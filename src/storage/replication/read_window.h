#pragma once

#include <algorithm>

#include "storage/replication/storage_environment.h"

namespace hulmesh {

// The smallest window of a read, and the size of a RowChunk. A link sends a message whole, so a
// larger one would delay control messages.
inline constexpr std::size_t kRowChunkBytes = 8 << 10;
inline constexpr std::size_t kMaxDirectWindowBytes = 1 << 20;

// Halves `window_bytes` until the memory takes `window_count` such windows beside `used_bytes`, but
// not below kRowChunkBytes.
[[nodiscard]] inline std::size_t FitReadWindow(StorageEnvironment& environment,
                                               std::size_t window_bytes, std::size_t window_count,
                                               std::size_t used_bytes) {
  while (window_bytes > kRowChunkBytes &&
         !environment.HasReadMemory(used_bytes + window_count * window_bytes - kRowChunkBytes)) {
    window_bytes /= 2;
  }
  return std::max(window_bytes, kRowChunkBytes);
}

}  // namespace hulmesh
