#pragma once

#include <sys/mman.h>

#include <memory>
#include <span>

namespace hulmesh {

inline constexpr std::size_t kHugePageBytes = 2 << 20;

// Asks for huge pages in the aligned part of `bytes`, all of which the caller is going to write. It
// affects only speed, so a refusal is ignored. Measurements: journal/backups-on-data-threads.md.
inline void AdviseHugePages(std::span<std::uint8_t> bytes) {
  void* address = bytes.data();
  std::size_t size = bytes.size();
  if (std::align(kHugePageBytes, 2 * kHugePageBytes, address, size) != nullptr)
    madvise(address, size - size % kHugePageBytes, MADV_HUGEPAGE);
}

}  // namespace hulmesh
