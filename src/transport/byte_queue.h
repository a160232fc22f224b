#pragma once

#include <utility>
#include <vector>

#include "base/chunk_pool.h"
#include "base/types.h"

namespace hulmesh {

// A FIFO of bytes in fixed-size chunks, which a socket can send without another copy. The chunks
// come from a per-thread pool, so a queue must stay on one thread. An empty queue holds no memory.
class ByteQueue {
 public:
  static constexpr std::size_t kChunkDataBytes = (16 << 10) - 64;

  ByteQueue() = default;
  ByteQueue(ByteQueue&& other) noexcept { *this = std::move(other); }
  ByteQueue& operator=(ByteQueue&& other) noexcept {
    std::swap(head_, other.head_);
    std::swap(tail_, other.tail_);
    std::swap(head_offset_, other.head_offset_);
    std::swap(tail_size_, other.tail_size_);
    return *this;
  }
  ~ByteQueue() { Clear(); }

  void Append(ByteView bytes);
  // Removes the first `size` bytes, which must exist, and appends their views to `parts`. The views
  // are valid until the next Append to any queue of this thread, or until the pool is trimmed.
  void Take(std::size_t size, std::vector<ByteView>& parts);
  void Clear();

 private:
  struct Chunk;

  static ChunkPool& GetPool();
  void RemoveHeadChunk();

  Chunk* head_ = nullptr;
  Chunk* tail_ = nullptr;
  std::uint32_t head_offset_ = 0;
  std::uint32_t tail_size_ = kChunkDataBytes;
};

}  // namespace hulmesh
