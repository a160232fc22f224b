#pragma once

#include <algorithm>
#include <cstddef>

namespace hulmesh {

inline constexpr std::size_t kCacheLineBytes = 64;

// Starts to load the beginning of a range into the cache; the processor's own prefetcher continues
// from there. Hundreds of nodes share one cache, so nearly all memory is cold after a wake-up.
inline void PrefetchRange(const void* address, std::size_t size) {
  constexpr std::size_t kMaxPrefetchBytes = 4 << 10;
  for (std::size_t offset = 0; offset < std::min(size, kMaxPrefetchBytes);
       offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

}  // namespace hulmesh
