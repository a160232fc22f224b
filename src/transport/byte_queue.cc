#include "transport/byte_queue.h"

#include <algorithm>
#include <memory>

namespace hulmesh {

struct ByteQueue::Chunk {
  Chunk* next;
  std::array<std::uint8_t, kChunkDataBytes> bytes;
};

ChunkPool& ByteQueue::GetPool() {
  thread_local ChunkPool pool(sizeof(Chunk));
  return pool;
}

void ByteQueue::Append(ByteView bytes) {
  while (!bytes.empty()) {
    if (tail_size_ == kChunkDataBytes) {
      auto* const chunk = new (GetPool().AllocateChunk()) Chunk;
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

void ByteQueue::RemoveHeadChunk() {
  Chunk* const chunk = head_;
  head_offset_ = 0;
  if (chunk == tail_) {
    head_ = tail_ = nullptr;
    tail_size_ = kChunkDataBytes;
  } else {
    head_ = chunk->next;
  }
  GetPool().FreeChunk(chunk);
}

}  // namespace hulmesh
