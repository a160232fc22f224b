#include "transport/byte_queue.h"

#include <algorithm>
#include <memory>

namespace hulmesh {

struct ByteQueue::Chunk {
  Chunk* next;
  std::array<std::uint8_t, kChunkDataBytes> bytes;
};

// The latest freed chunk is reused first, because it is the most likely to be in the cache.
class ByteQueue::ChunkPool {
 public:
  static ChunkPool& GetInstance() {
    thread_local ChunkPool pool;
    return pool;
  }

  Chunk* AllocateChunk() {
    if (free_chunks_.empty()) return std::make_unique_for_overwrite<Chunk>().release();
    Chunk* const chunk = free_chunks_.back().release();
    free_chunks_.pop_back();
    unused_count_ = std::min(unused_count_, free_chunks_.size());
    return chunk;
  }
  void FreeChunk(Chunk* chunk) { free_chunks_.emplace_back(chunk); }
  void ReleaseUnusedChunks() {
    free_chunks_.erase(free_chunks_.begin(),
                       free_chunks_.begin() + static_cast<std::ptrdiff_t>(unused_count_));
    unused_count_ = free_chunks_.size();
  }

 private:
  std::vector<std::unique_ptr<Chunk>> free_chunks_;
  std::size_t unused_count_ = 0;  // The minimum size of `free_chunks_` since the last release.
};

void ByteQueue::Append(ByteView bytes) {
  while (!bytes.empty()) {
    if (tail_size_ == kChunkDataBytes) {
      Chunk* const chunk = ChunkPool::GetInstance().AllocateChunk();
      (head_ == nullptr ? head_ : tail_->next) = chunk;
      tail_ = chunk;
      tail_size_ = 0;
    }
    const std::size_t size = std::min(bytes.size(), kChunkDataBytes - tail_size_);
    std::memcpy(&tail_->bytes[tail_size_], bytes.data(), size);
    tail_size_ += size;
    bytes = bytes.subspan(size);
  }
}

void ByteQueue::Take(std::size_t size, std::vector<ByteView>& parts) {
  while (size > 0) {
    const std::size_t end = head_ == tail_ ? tail_size_ : kChunkDataBytes;
    const ByteView part(&head_->bytes[head_offset_], std::min(size, end - head_offset_));
    if (!parts.empty() && std::to_address(parts.back().end()) == part.data()) {
      parts.back() = {parts.back().data(), parts.back().size() + part.size()};
    } else {
      parts.push_back(part);
    }
    size -= part.size();
    head_offset_ += part.size();
    if (head_offset_ == end) RemoveHeadChunk();
  }
}

void ByteQueue::Clear() {
  while (head_ != nullptr) RemoveHeadChunk();
}

void ByteQueue::ReleaseUnusedChunks() { ChunkPool::GetInstance().ReleaseUnusedChunks(); }

void ByteQueue::RemoveHeadChunk() {
  Chunk* const chunk = head_;
  head_offset_ = 0;
  if (chunk == tail_) {
    head_ = tail_ = nullptr;
    tail_size_ = kChunkDataBytes;
  } else {
    head_ = chunk->next;
  }
  ChunkPool::GetInstance().FreeChunk(chunk);
}

}  // namespace hulmesh
