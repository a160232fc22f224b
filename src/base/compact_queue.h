#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/cache_lines.h"
#include "base/index_allocator.h"

namespace hulmesh {

// A FIFO of small, trivially copyable values. All queues of a thread take their blocks from one
// array, the first free one first, so that many short queues share a few pages. A queue must stay
// on one thread.
template <typename Value>
class CompactQueue {
 public:
  CompactQueue() = default;
  CompactQueue(const CompactQueue&) = delete;
  CompactQueue& operator=(const CompactQueue&) = delete;
  ~CompactQueue() {
    while (!IsEmpty()) Pop();
  }

  [[nodiscard]] bool IsEmpty() const { return size_ == 0; }
  [[nodiscard]] Value GetFront() const { return pool_->blocks[head_].values[head_offset_]; }

  void Push(const Value& value) {
    const std::uint32_t offset = (head_offset_ + size_) % kBlockSize;
    if (offset == 0) {
      const std::uint32_t block = pool_->AllocateBlock();
      (IsEmpty() ? head_ : pool_->blocks[tail_].next) = block;
      tail_ = block;
    }
    pool_->blocks[tail_].values[offset] = value;
    ++size_;
  }

  void Pop() {
    if (--size_ > 0 && ++head_offset_ < kBlockSize) return;
    pool_->indexes.FreeIndex(head_);
    head_ = pool_->blocks[head_].next;
    head_offset_ = 0;
  }

 private:
  static constexpr std::uint32_t kBlockSize =
      (2 * kCacheLineBytes - sizeof(std::uint32_t)) / sizeof(Value);

  struct alignas(kCacheLineBytes) Block {
    std::uint32_t next = 0;
    std::array<Value, kBlockSize> values{};
  };

  struct Pool {
    std::uint32_t AllocateBlock() {
      const std::uint32_t index = indexes.AllocateIndex();
      if (index == blocks.size()) blocks.emplace_back();
      return index;
    }

    std::vector<Block> blocks;
    IndexAllocator indexes;
  };

  static Pool* GetPool() {
    thread_local Pool pool;
    return &pool;
  }

  Pool* pool_ = GetPool();
  std::uint32_t head_ = 0;
  std::uint32_t tail_ = 0;
  std::uint32_t head_offset_ = 0;
  std::uint32_t size_ = 0;
};

}  // namespace hulmesh
