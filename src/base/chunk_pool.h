#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <stop_token>
#include <utility>
#include <vector>

#include "base/index_allocator.h"
#include "base/types.h"

// Reference-counted buffers that are recycled. Only SharedChunkPool is thread-safe.
namespace hulmesh {

class ChunkPool;
struct Chunk;

// Shares the ownership of a chunk, or is empty.
class ChunkReference {
 public:
  ChunkReference() = default;
  explicit ChunkReference(Chunk* chunk);
  ChunkReference(const ChunkReference& other) : ChunkReference(other.chunk_) {}
  ChunkReference(ChunkReference&& other) noexcept : chunk_(std::exchange(other.chunk_, nullptr)) {}
  ChunkReference& operator=(ChunkReference other) noexcept {
    std::swap(chunk_, other.chunk_);
    return *this;
  }
  ~ChunkReference();

  [[nodiscard]] Chunk* Get() const { return chunk_; }
  Chunk* operator->() const { return chunk_; }

 private:
  Chunk* chunk_ = nullptr;
};

// Describes uninitialized, page-aligned memory. It is kept apart from that memory, which is mostly
// outside the cache.
struct Chunk {
  std::uint8_t* bytes = nullptr;
  ChunkPool* pool = nullptr;
  ChunkReference next;  // For lists of chunks. Must be empty when the last reference ends.
  std::uint32_t index = 0;
  std::uint32_t reference_count : 31 = 0;
  // The kernel may read the pages at any later time, so they are replaced instead of reused.
  std::uint32_t has_abandoned_pages : 1 = 0;
};

// Maps memory in regions of 2 MiB and always returns the first free chunk, so that the memory in
// use stays compact and the last regions become free. Must outlive its chunks.
class ChunkPool {
 public:
  static constexpr std::size_t kRegionBytes = 2 << 20;  // A huge page.

  enum class PageSize : std::uint8_t {
    kNormal,
    // Only for the first region: the others hold backlogs, and the first touch of a huge page would
    // lengthen them.
    kHuge,
    kAllHuge,
    // For direct I/O, which is faster from physically contiguous memory: all regions are huge
    // pages, of which the first keeps only a quarter and stays mapped (journal/disk-bandwidth.md).
    kContiguous,
  };

  // `chunk_bytes` must be a power of two of at most 512 KiB. It is rounded up to a page.
  ChunkPool(std::size_t chunk_bytes, PageSize page_size);
  ChunkPool(const ChunkPool&) = delete;
  ChunkPool& operator=(const ChunkPool&) = delete;
  ~ChunkPool();

  [[nodiscard]] std::size_t GetChunkBytes() const { return chunk_bytes_; }
  [[nodiscard]] std::size_t GetMappedBytes() const;
  [[nodiscard]] ChunkReference AllocateChunk();

  // Faults in the whole regions of `byte_count`, and keeps them for good. All pools of the process
  // use those before they map others. Thread-safe. Measurements: journal/first-step.md.
  static void ReserveMemory(std::size_t byte_count, const std::stop_token& stop_token = {});
  // Makes all regions that this thread maps from now on huge pages. That suits a thread that moves
  // megabytes in each step, since it saves 511 of 512 page faults.
  static void PreferHugePagesOnThisThread();
  // Makes all pools that are created later use normal pages. Requires a single thread.
  static void DisableHugePages();
  // Returns to the kernel what this thread's pools have not used since the previous call.
  static void ReleaseUnusedMemory();

 private:
  friend class ChunkReference;
  friend class SharedChunkPool;
  class Region;

  ChunkPool(std::size_t chunk_bytes, PageSize page_size, bool is_shared);
  void RecycleChunk(Chunk& chunk);

  std::size_t chunk_bytes_;
  PageSize page_size_;
  bool is_shared_;
  std::uint32_t region_chunk_count_;
  std::vector<Region> regions_;
  IndexAllocator chunk_indexes_;
};

// A ChunkPool whose chunks any thread may allocate and release. Must outlive its chunks.
class SharedChunkPool {
 public:
  SharedChunkPool(std::size_t chunk_bytes, ChunkPool::PageSize page_size);
  SharedChunkPool(const SharedChunkPool&) = delete;
  SharedChunkPool& operator=(const SharedChunkPool&) = delete;
  ~SharedChunkPool();

  [[nodiscard]] std::shared_ptr<std::uint8_t[]> AllocateChunk();

  // Returns to the kernel what the process's shared pools have not used since the previous call.
  static void ReleaseUnusedMemory();

 private:
  std::mutex mutex_;  // Guards `pool_` and its chunks' reference counts.
  ChunkPool pool_;
};

inline ChunkReference::ChunkReference(Chunk* chunk) : chunk_(chunk) {
  if (chunk_ != nullptr) ++chunk_->reference_count;
}

inline ChunkReference::~ChunkReference() {
  if (chunk_ != nullptr && --chunk_->reference_count == 0) chunk_->pool->RecycleChunk(*chunk_);
}

// Allocates blocks back to back in chunks, so that consecutive blocks share their pages.
class ChunkArena {
 public:
  struct Block {
    std::uint8_t* bytes = nullptr;
    ChunkReference chunk;  // Keeps `bytes` valid.
  };

  explicit ChunkArena(ChunkPool& pool) : pool_(pool) {}

  // Requires `size <= pool.GetChunkBytes()`. The block is not aligned.
  [[nodiscard]] Block AllocateBlock(std::size_t size);

 private:
  ChunkPool& pool_;
  ChunkReference chunk_;
  std::size_t used_bytes_ = 0;
};

// Bytes in chunks. The views are valid and constant as long as the references exist.
struct ChunkedBytes {
  // `bytes` must lie in `chunk`.
  void Append(const ChunkReference& chunk, ByteView bytes) {
    if (chunks.empty() || chunks.back().Get() != chunk.Get()) {
      chunks.push_back(chunk);
    } else if (std::to_address(parts.back().end()) == bytes.data()) {
      parts.back() = {parts.back().data(), parts.back().size() + bytes.size()};
      return;
    }
    parts.push_back(bytes);
  }
  void Clear() {
    parts.clear();
    chunks.clear();
  }

  std::vector<ByteView> parts;
  std::vector<ChunkReference> chunks;
};

}  // namespace hulmesh
