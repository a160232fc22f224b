#include "base/block_pool.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <bit>
#include <new>

#include "base/cache_lines.h"

namespace hulmesh {
namespace {

constexpr std::align_val_t kAlignment{kCacheLineBytes};

struct SizeClass {
  std::size_t index = 0;
  std::size_t block_bytes = 0;
};

// Each doubling has 8 classes, as far as they are whole cache lines.
constexpr SizeClass GetSizeClass(std::size_t size) {
  const std::size_t last_line = (std::max<std::size_t>(size, 1) - 1) / kCacheLineBytes;
  const std::size_t shift = std::max<std::size_t>(std::bit_width(last_line), 4) - 4;
  return {8 * shift + (last_line >> shift),
          (((last_line >> shift) + 1) << shift) * kCacheLineBytes};
}

}  // namespace

std::uint8_t* BlockPool::AllocateBlock(std::size_t size) {
  static_assert(GetSizeClass(kMaxPooledBytes).index + 1 == kClassCount);
  if (size > kMaxPooledBytes) return static_cast<std::uint8_t*>(::operator new(size, kAlignment));
  const auto [index, block_bytes] = GetSizeClass(size);
  std::uint8_t* block = nullptr;
  if (std::vector<std::uint8_t*>& blocks = free_blocks_[index]; !blocks.empty()) {
    block = blocks.back();
    blocks.pop_back();
  } else {
    if (unused_bytes_.size() < block_bytes) {
      unused_bytes_ = {chunks_.emplace_back(pool_.AllocateChunk())->bytes, kChunkBytes};
    }
    block = unused_bytes_.data();
    unused_bytes_ = unused_bytes_.subspan(block_bytes);
  }
  ++block_count_;
  ASAN_UNPOISON_MEMORY_REGION(block, size);
  return block;
}

void BlockPool::FreeBlock(std::uint8_t* block, std::size_t size) {
  if (size > kMaxPooledBytes) return ::operator delete(block, kAlignment);
  ASAN_POISON_MEMORY_REGION(block, size);
  free_blocks_[GetSizeClass(size).index].push_back(block);
  // One chunk stays, since small steps free their last block all the time.
  if (--block_count_ > 0 || chunks_.size() == 1) return;
  for (std::vector<std::uint8_t*>& blocks : free_blocks_) blocks.clear();
  chunks_.clear();
  unused_bytes_ = {};
}

}  // namespace hulmesh
