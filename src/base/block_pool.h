#pragma once

#include <array>
#include <vector>

#include "base/chunk_pool.h"

namespace hulmesh {

// Memory for many blocks of similar sizes and different lifetimes. It reuses the latest free block
// of a size class, which is likely to be in the cache, and touches no block itself. All memory is
// released when the last block is. Not thread-safe. Measurements: journal/node-memory.md.
class BlockPool {
 public:
  // The block is uninitialized and starts at a cache line.
  [[nodiscard]] std::uint8_t* AllocateBlock(std::size_t size);
  // `size` must be that of the allocation.
  void FreeBlock(std::uint8_t* block, std::size_t size);
  [[nodiscard]] std::size_t GetUsedBytes() const { return chunks_.size() * kChunkBytes; }

 private:
  static constexpr std::size_t kChunkBytes = 256 << 10;
  static constexpr std::size_t kMaxPooledBytes = 64 << 10;
  static constexpr std::size_t kClassCount = 64;

  ChunkPool pool_{kChunkBytes, ChunkPool::PageSize::kNormal};
  std::size_t block_count_ = 0;
  std::span<std::uint8_t> unused_bytes_;  // Of the last chunk.
  std::vector<ChunkReference> chunks_;
  std::array<std::vector<std::uint8_t*>, kClassCount> free_blocks_;
};

}  // namespace hulmesh
