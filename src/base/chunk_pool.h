#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace hulmesh {

// Recycles uninitialized chunks of one size. The latest freed chunk is reused first, because it is
// the most likely to be in the cache. Freeing leaves the content intact. Not thread-safe.
class ChunkPool {
 public:
  explicit ChunkPool(std::size_t chunk_bytes);
  ChunkPool(const ChunkPool&) = delete;
  ChunkPool& operator=(const ChunkPool&) = delete;
  ~ChunkPool();

  [[nodiscard]] void* AllocateChunk();
  void FreeChunk(void* chunk) { free_chunks_.emplace_back(static_cast<std::uint8_t*>(chunk)); }

  // Returns to malloc the chunks that this thread's pools have not needed since the previous call.
  static void ReleaseUnusedChunks();

 private:
  std::size_t chunk_bytes_;
  std::vector<std::unique_ptr<std::uint8_t[]>> free_chunks_;
  std::size_t unused_count_ = 0;  // The minimum size of `free_chunks_` since the last release.
};

}  // namespace hulmesh
