#pragma once

#include "base/cache_lines.h"
#include "base/chunk_pool.h"

namespace hulmesh {

// A FIFO of bytes in fixed-size chunks, which a socket can send without another copy. The chunks
// come from a per-thread pool, so a queue must stay on one thread. An empty queue holds no memory.
class ByteQueue {
 public:
  static constexpr std::size_t kChunkBytes = 16 << 10;

  ByteQueue() = default;
  ByteQueue(const ByteQueue&) = delete;
  ByteQueue& operator=(const ByteQueue&) = delete;
  ~ByteQueue() { Clear(); }

  [[nodiscard]] static ChunkPool& GetPool();

  // `bypasses_cache` says that another processor will be the next to read the bytes. It takes
  // effect at the start of a chunk.
  void Append(ByteView bytes, bool bypasses_cache);
  // Requires an empty queue. Until it is empty again or has half a chunk, it keeps its bytes in the
  // heap, and Take copies them. That suits thousands of queues with a few bytes each.
  void DeferChunks() { defers_chunks_ = true; }
  // Moves the first `size` bytes, which must exist, to the end of `output`. Other processors may
  // read them after FinishNonTemporalCopies.
  void Take(std::size_t size, ChunkedBytes& output);
  void Clear();

 private:
  void AppendToChunks(ByteView bytes, bool bypasses_cache);
  void TakeHeapBytes(std::size_t size, ChunkedBytes& output);
  void AddTailChunk(bool bypasses_cache);
  void RemoveHeadChunk();

  ChunkReference head_;
  Chunk* tail_ = nullptr;
  std::uint8_t* tail_bytes_ = nullptr;
  std::uint32_t head_offset_ = 0;
  std::uint32_t tail_size_ = kChunkBytes;
  bool tail_bypasses_cache_ = false;
  bool defers_chunks_ = false;
  NonTemporalWriter writer_;
  Bytes heap_bytes_;
};

}  // namespace hulmesh
