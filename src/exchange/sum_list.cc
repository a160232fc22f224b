#include "exchange/sum_list.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/prefetch.h"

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
      // A copy into a cold block fills the store buffer and stalls the instructions after it.
      if (!free_blocks.empty()) PrefetchRange(free_blocks.back(), size);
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
  static constexpr std::size_t kMaxPooledBytes = 32 << 10;
  static constexpr std::size_t kChunkBytes = 256 << 10;
  static constexpr std::size_t kSizeClassCount = 56;

  struct alignas(kCacheLineBytes) Chunk {
    std::array<std::uint8_t, kChunkBytes> bytes;
  };
  struct SizeClass {
    std::size_t index;
    std::size_t bytes;
  };

  static SizeClass GetSizeClass(std::size_t size) {
    const std::size_t last_line = (size - 1) / kCacheLineBytes;
    const std::size_t shift = std::max<std::size_t>(std::bit_width(last_line), 4) - 4;
    return {8 * shift + (last_line >> shift),
            (((last_line >> shift) + 1) << shift) * kCacheLineBytes};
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

// The sum follows the header.
struct SumList::BlockHeader {
  BlockHeader* next;
  std::uint32_t size;
  bool is_single_term;
};

void SumList::Add(const PartialSumView& sum) {
  std::uint8_t* const block = GetPool().AllocateBlock(sizeof(BlockHeader) + sum.bytes.size());
  first_ = new (block)
      BlockHeader{first_, static_cast<std::uint32_t>(sum.bytes.size()), sum.is_single_term};
  std::ranges::copy(sum.bytes, block + sizeof(BlockHeader));
}

void SumList::AppendTo(std::vector<PartialSumView>& sums) const {
  for (const BlockHeader* block = first_; block != nullptr; block = block->next) {
    sums.push_back(
        {{reinterpret_cast<const std::uint8_t*>(block + 1), block->size}, block->is_single_term});
  }
}

void SumList::Clear() {
  while (first_ != nullptr) {
    BlockHeader* const block = std::exchange(first_, first_->next);
    GetPool().FreeBlock(reinterpret_cast<std::uint8_t*>(block), sizeof(BlockHeader) + block->size);
  }
}

void SumList::Prefetch(std::size_t expected_size) const {
  if (first_ != nullptr) PrefetchRange(first_, sizeof(BlockHeader) + expected_size);
}

}  // namespace hulmesh
