#pragma once

#include <memory>
#include <vector>

#include "numeric/partial_sum.h"

namespace hulmesh {

// Copies of the contributions that wait for the others of their token. The memory comes from a
// per-thread BlockPool, because malloc's bookkeeping misses the cache several times for each block
// (journal/node-cpu-cost.md). A list must stay on one thread.
class SumList {
 public:
  // Returns the uninitialized bytes of a new sum.
  [[nodiscard]] std::uint8_t* AllocateSum(std::uint32_t size, bool is_single_term);
  void Add(const PartialSumView& sum);
  // Appends views, of the latest sum first, that are valid until Clear.
  void AppendTo(std::vector<PartialSumView>& sums) const;
  void Clear() { *this = {}; }
  [[nodiscard]] std::ptrdiff_t GetCount() const {
    return block_ ? 1 + (earlier_sums_ ? earlier_sums_->GetCount() : 0) : 0;
  }
  [[nodiscard]] std::ptrdiff_t GetByteCount() const {
    return block_ ? block_.get_deleter().size + (earlier_sums_ ? earlier_sums_->GetByteCount() : 0)
                  : 0;
  }
  // Starts the address translation of the latest sum, which takes longer than a cache miss.
  void PrefetchPages() const {
    if (!block_) return;
    __builtin_prefetch(block_.get());
    __builtin_prefetch(block_.get() + GetSize() - 1);
    __builtin_prefetch(earlier_sums_.get());
  }
  // Starts to load the sums into the cache.
  void Prefetch() const;

 private:
  struct BlockDeleter {
    void operator()(std::uint8_t* block) const;
    std::uint32_t size;
  };

  [[nodiscard]] std::size_t GetSize() const { return block_.get_deleter().size; }

  // Most lists have one sum, so the latest is described here, in the cache line of the list's
  // owner.
  std::unique_ptr<std::uint8_t, BlockDeleter> block_;
  bool is_single_term_ = false;
  std::unique_ptr<SumList> earlier_sums_;
};

}  // namespace hulmesh
