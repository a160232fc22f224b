#include "transport/byte_queue.h"

#include <algorithm>

namespace hulmesh {

ChunkPool& ByteQueue::GetPool() {
  // A splice takes a reference to each page, which is cheap if many pages share one counter.
  thread_local ChunkPool pool(kChunkBytes, ChunkPool::PageSize::kHuge);
  return pool;
}

void ByteQueue::Append(ByteView bytes, bool bypasses_cache) {
  while (!bytes.empty()) {
    if (tail_size_ == kChunkBytes) {
      ChunkReference& chunk = tail_ == nullptr ? head_ : tail_->next;
      chunk = GetPool().AllocateChunk();
      tail_ = chunk.Get();
      tail_size_ = 0;
      tail_bypasses_cache_ = bypasses_cache;
    }
    const ByteView part = bytes.first(std::min(bytes.size(), kChunkBytes - tail_size_));
    if (tail_bypasses_cache_) {
      AppendNonTemporal(part);
    } else {
      CopyBytes(part, tail_->bytes + tail_size_);
    }
    tail_size_ += part.size();
    bytes = bytes.subspan(part.size());
  }
}

void ByteQueue::AppendNonTemporal(ByteView bytes) {
  const std::size_t line_offset = tail_size_ % kCacheLineBytes;
  std::uint8_t* line = tail_->bytes + tail_size_ - line_offset;
  if (line_offset > 0) {
    const std::size_t size = std::min(bytes.size(), kCacheLineBytes - line_offset);
    CopyBytes(bytes.first(size), &last_line_[line_offset]);
    if (line_offset + size < kCacheLineBytes) return;
    CopyNonTemporal(last_line_, line);
    line += kCacheLineBytes;
    bytes = bytes.subspan(size);
  }
  const std::size_t remainder = bytes.size() % kCacheLineBytes;
  CopyNonTemporal(bytes.first(bytes.size() - remainder), line);
  CopyBytes(bytes.last(remainder), last_line_.data());
}

void ByteQueue::Take(std::size_t size, ChunkedBytes& output) {
  while (size > 0) {
    const bool is_tail = head_.Get() == tail_;
    const std::size_t end = is_tail ? tail_size_ : kChunkBytes;
    const ByteView part(head_->bytes + head_offset_, std::min(size, end - head_offset_));
    output.Append(head_, part);
    size -= part.size();
    head_offset_ += part.size();
    const std::size_t last_line_offset = end - end % kCacheLineBytes;
    if (is_tail && tail_bypasses_cache_ && head_offset_ > last_line_offset) {
      CopyNonTemporal(last_line_, head_->bytes + last_line_offset);
    }
    if (head_offset_ == end) RemoveHeadChunk();
  }
}

void ByteQueue::Clear() {
  while (tail_ != nullptr) RemoveHeadChunk();
}

void ByteQueue::RemoveHeadChunk() {
  if (head_.Get() == tail_) {
    tail_ = nullptr;
    tail_size_ = kChunkBytes;
  }
  head_ = std::move(head_->next);
  head_offset_ = 0;
}

}  // namespace hulmesh
