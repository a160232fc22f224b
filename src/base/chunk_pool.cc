#include "base/chunk_pool.h"

#include <algorithm>

namespace hulmesh {
namespace {

std::vector<ChunkPool*>& GetThreadPools() {
  thread_local std::vector<ChunkPool*> pools;
  return pools;
}

}  // namespace

ChunkPool::ChunkPool(std::size_t chunk_bytes) : chunk_bytes_(chunk_bytes) {
  GetThreadPools().push_back(this);
}

ChunkPool::~ChunkPool() { std::erase(GetThreadPools(), this); }

void* ChunkPool::AllocateChunk() {
  if (free_chunks_.empty()) return new std::uint8_t[chunk_bytes_];
  void* const chunk = free_chunks_.back().release();
  free_chunks_.pop_back();
  unused_count_ = std::min(unused_count_, free_chunks_.size());
  return chunk;
}

void ChunkPool::ReleaseUnusedChunks() {
  for (ChunkPool* pool : GetThreadPools()) {
    auto& chunks = pool->free_chunks_;
    chunks.erase(chunks.begin(), chunks.begin() + static_cast<std::ptrdiff_t>(pool->unused_count_));
    pool->unused_count_ = chunks.size();
  }
}

}  // namespace hulmesh
