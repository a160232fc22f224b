#include "dataplane/transport/byte_queue.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

constexpr std::size_t kPageBytes = 4 << 10;

}  // namespace

ChunkPool& ByteQueue::GetPool() {
  // A splice takes a reference to each page, which is cheap if many pages share one counter.
  thread_local ChunkPool pool(kChunkBytes, ChunkPool::PageSize::kHuge);
  return pool;
}

void ByteQueue::Append(ByteView bytes, bool bypasses_cache) {
  if (defers_chunks_) {
    defers_chunks_ = heap_bytes_.size() + bytes.size() < kChunkBytes / 2;
    if (defers_chunks_) {
      heap_bytes_.insert(heap_bytes_.end(), bytes.begin(), bytes.end());
      return;
    }
    AppendToChunks(std::exchange(heap_bytes_, Bytes()), bypasses_cache);
  }
  AppendToChunks(bytes, bypasses_cache);
}

void ByteQueue::AppendToChunks(ByteView bytes, bool bypasses_cache) {
  while (!bytes.empty()) {
    if (tail_size_ == kChunkBytes) AddTailChunk(bypasses_cache);
    const ByteView part = bytes.first(std::min(bytes.size(), kChunkBytes - tail_size_));
    if (tail_bypasses_cache_) {
      writer_.Write(part, tail_bytes_ + tail_size_);
    } else {
      CopyBytes(part, tail_bytes_ + tail_size_);
    }
    tail_size_ += part.size();
    bytes = bytes.subspan(part.size());
  }
}

void ByteQueue::AddTailChunk(bool bypasses_cache) {
  ChunkReference& chunk = tail_ == nullptr ? head_ : tail_->next;
  chunk = GetPool().AllocateChunk();
  tail_ = chunk.Get();
  tail_bytes_ = tail_->bytes;
  tail_size_ = 0;
  tail_bypasses_cache_ = bypasses_cache;
  if (!bypasses_cache) return;
  // A store waits for its address translation, and all later stores wait for that store.
  for (std::size_t offset = kPageBytes; offset <= kChunkBytes; offset += kPageBytes) {
    __builtin_prefetch(tail_bytes_ + offset - 1, 0, 0);
  }
}

// The bytes of many queues share a chunk, since a frame keeps its chunks until it is read.
void ByteQueue::TakeHeapBytes(std::size_t size, ChunkedBytes& output) {
  thread_local ChunkArena arena(GetPool());
  const ChunkArena::Block block = arena.AllocateBlock(size);
  CopyBytes(ByteView(heap_bytes_).first(size), block.bytes);
  output.Append(block.chunk, {block.bytes, size});
  heap_bytes_.erase(heap_bytes_.begin(), heap_bytes_.begin() + static_cast<std::ptrdiff_t>(size));
  if (heap_bytes_.empty()) Clear();
}

void ByteQueue::Take(std::size_t size, ChunkedBytes& output) {
  if (defers_chunks_ && size > 0) return TakeHeapBytes(size, output);
  while (size > 0) {
    const bool is_tail = head_.Get() == tail_;
    const std::size_t end = is_tail ? tail_size_ : kChunkBytes;
    const ByteView part(head_->bytes + head_offset_, std::min(size, end - head_offset_));
    output.Append(head_, part);
    size -= part.size();
    head_offset_ += part.size();
    const std::size_t last_line_offset = end - end % kCacheLineBytes;
    if (is_tail && tail_bypasses_cache_ && head_offset_ > last_line_offset) {
      writer_.Flush(tail_bytes_ + end);
    }
    if (head_offset_ == end) RemoveHeadChunk();
  }
}

void ByteQueue::Clear() {
  if (std::exchange(defers_chunks_, false)) heap_bytes_ = Bytes();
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
