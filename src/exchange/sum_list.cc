#include "exchange/sum_list.h"

#include <algorithm>

#include "base/chunk_pool.h"
#include "base/prefetch.h"

namespace hulmesh {
namespace {

// Allocates blocks back to back in chunks, so that writes are sequential, and recycles a chunk when
// all its blocks are free. A block for each sum would cost a page walk for each.
class BlockArena {
 public:
  struct ChunkHeader {
    std::size_t reference_count;  // Its blocks, and the arena while it fills the chunk.
  };

  static constexpr std::size_t kChunkBytes = 64 << 10;
  static constexpr std::size_t kMaxBlockBytes = kChunkBytes / 2;

  BlockArena() = default;
  BlockArena(const BlockArena&) = delete;
  BlockArena& operator=(const BlockArena&) = delete;
  ~BlockArena() { ReleaseChunk(chunk_); }

  // Returns the block, and the chunk to release when it is free. Requires `size <= kMaxBlockBytes`.
  std::pair<void*, ChunkHeader*> AllocateBlock(std::size_t size) {
    if (used_bytes_ + size > kChunkBytes) {
      ReleaseChunk(std::exchange(chunk_, CreateChunk()));
      used_bytes_ = sizeof(ChunkHeader);
    }
    ++chunk_->reference_count;
    void* const block = reinterpret_cast<std::uint8_t*>(chunk_) + used_bytes_;
    used_bytes_ += (size + alignof(ChunkHeader) - 1) & ~(alignof(ChunkHeader) - 1);
    return {block, chunk_};
  }

  void ReleaseChunk(ChunkHeader* chunk) {
    if (--chunk->reference_count == 0) pool_.FreeChunk(chunk);
  }

 private:
  ChunkHeader* CreateChunk() { return new (pool_.AllocateChunk()) ChunkHeader{1}; }

  ChunkPool pool_{kChunkBytes};
  ChunkHeader* chunk_ = CreateChunk();
  std::size_t used_bytes_ = sizeof(ChunkHeader);
};

BlockArena& GetArena() {
  thread_local BlockArena arena;
  return arena;
}

}  // namespace

// The sum follows the header.
struct SumList::BlockHeader {
  BlockHeader* next;
  BlockArena::ChunkHeader* chunk;  // nullptr for a block from operator new.
  std::uint32_t size;
  bool is_single_term;
};

void SumList::Add(const PartialSumView& sum) {
  const std::size_t size = sizeof(BlockHeader) + sum.bytes.size();
  const auto [block, chunk] =
      size <= BlockArena::kMaxBlockBytes
          ? GetArena().AllocateBlock(size)
          : std::pair<void*, BlockArena::ChunkHeader*>(operator new(size), nullptr);
  first_ = new (block)
      BlockHeader{first_, chunk, static_cast<std::uint32_t>(sum.bytes.size()), sum.is_single_term};
  std::ranges::copy(sum.bytes, reinterpret_cast<std::uint8_t*>(first_ + 1));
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
    if (block->chunk == nullptr) {
      operator delete(block);
    } else {
      GetArena().ReleaseChunk(block->chunk);
    }
  }
}

void SumList::Prefetch(std::size_t expected_size) const {
  if (first_ != nullptr) PrefetchRange(first_, sizeof(BlockHeader) + expected_size);
}

}  // namespace hulmesh
