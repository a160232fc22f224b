#pragma once

#include <memory>
#include <vector>

#include "base/chunk_pool.h"
#include "numeric/partial_sum.h"

namespace hulmesh {

// Copies of the contributions that wait for the others of their token. The memory comes from a
// per-thread arena, because malloc's bookkeeping misses the cache several times for each block
// (journal/node-cpu-cost.md). A list must stay on one thread.
class SumList {
 public:
  void Add(const PartialSumView& sum);
  // Appends views, of the latest sum first, that are valid until Clear.
  void AppendTo(std::vector<PartialSumView>& sums) const;
  void Clear() { *this = {}; }
  // Starts the address translation of the latest sum, which takes longer than a cache miss.
  void PrefetchPages() const {
    if (block_.bytes == nullptr) return;
    __builtin_prefetch(block_.bytes);
    __builtin_prefetch(block_.bytes + size_ - 1);
    __builtin_prefetch(earlier_sums_.get());
  }
  // Starts to load the sums into the cache.
  void Prefetch() const;

 private:
  // Most lists have one sum, so the latest is described here, in the cache line of the list's
  // owner.
  ChunkArena::Block block_;
  std::unique_ptr<std::uint8_t[]> large_block_;  // Owns a block that exceeds a chunk.
  std::uint32_t size_ = 0;
  bool is_single_term_ = false;
  std::unique_ptr<SumList> earlier_sums_;
};

}  // namespace hulmesh
