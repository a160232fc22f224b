#include "transport/shared_buffer.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <array>
#include <memory>

namespace hulmesh {
namespace {

// Hands out blocks in 8 sizes per power of two. The free lists are arrays outside the blocks, so
// that an allocation does not wait for a cold block. The latest freed block is reused first.
class BlockPool {
 public:
  std::uint8_t* AllocateBlock(std::size_t size) {
    if (size > kMaxPooledBytes) return new std::uint8_t[size];
    ++used_block_count_;
    const SizeClass size_class = GetSizeClass(size);
    std::vector<std::uint8_t*>& free_blocks = free_blocks_[size_class.index];
    std::uint8_t* block = nullptr;
    if (free_blocks.empty()) {
      block = CarveBlock(size_class.bytes);
    } else {
      block = free_blocks.back();
      free_blocks.pop_back();
      if (!free_blocks.empty()) PrefetchBlock(free_blocks.back(), size);
    }
    ASAN_UNPOISON_MEMORY_REGION(block, size);
    return block;
  }

  void FreeBlock(std::uint8_t* block, std::size_t size) {
    if (size > kMaxPooledBytes) {
      delete[] block;
      return;
    }
    ASAN_POISON_MEMORY_REGION(block, size);
    free_blocks_[GetSizeClass(size).index].push_back(block);
    if (--used_block_count_ > 0 || chunks_.size() == 1) return;
    // Memory that one size no longer needs becomes available to the others, and to the system.
    for (std::vector<std::uint8_t*>& free_blocks : free_blocks_) free_blocks.clear();
    chunks_.resize(1);
    carved_bytes_ = 0;
  }

 private:
  static constexpr std::size_t kLineBytes = 64;
  static constexpr std::size_t kMaxPooledBytes = 32 << 10;
  static constexpr std::size_t kChunkBytes = 256 << 10;
  static constexpr std::size_t kSizeClassCount = 56;

  struct alignas(kLineBytes) Chunk {
    std::array<std::uint8_t, kChunkBytes> bytes;
  };
  struct SizeClass {
    std::size_t index;
    std::size_t bytes;
  };

  static SizeClass GetSizeClass(std::size_t size) {
    const std::size_t last_line = (size - 1) / kLineBytes;
    const std::size_t shift = std::max<std::size_t>(std::bit_width(last_line), 4) - 4;
    return {8 * shift + (last_line >> shift), (((last_line >> shift) + 1) << shift) * kLineBytes};
  }

  // A copy into a cold block fills the store buffer and stalls the instructions after it.
  static void PrefetchBlock(const std::uint8_t* block, std::size_t size) {
    constexpr std::size_t kMaxPrefetchBytes = 4 << 10;
    for (std::size_t offset = 0; offset < std::min(size, kMaxPrefetchBytes); offset += kLineBytes) {
      __builtin_prefetch(block + offset, /*rw=*/1);
    }
  }

  std::uint8_t* CarveBlock(std::size_t size) {
    if (chunks_.empty() || carved_bytes_ + size > kChunkBytes) {
      chunks_.push_back(std::make_unique_for_overwrite<Chunk>());
      carved_bytes_ = 0;
    }
    return &chunks_.back()->bytes[std::exchange(carved_bytes_, carved_bytes_ + size)];
  }

  std::array<std::vector<std::uint8_t*>, kSizeClassCount> free_blocks_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::size_t carved_bytes_ = 0;  // Of the last chunk.
  std::size_t used_block_count_ = 0;
};

BlockPool& GetPool() {
  thread_local BlockPool pool;
  return pool;
}

}  // namespace

SharedBuffer::SharedBuffer(ByteView first, ByteView second) : size_(first.size() + second.size()) {
  if (size_ == 0) return;
  data_ = GetPool().AllocateBlock(sizeof(ReferenceCount) + size_) + sizeof(ReferenceCount);
  GetReferenceCount() = 1;
  std::copy(second.begin(), second.end(), std::copy(first.begin(), first.end(), data_));
}

void SharedBuffer::Release() {
  GetPool().FreeBlock(data_ - sizeof(ReferenceCount), sizeof(ReferenceCount) + size_);
}

}  // namespace hulmesh
