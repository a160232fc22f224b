#pragma once

#include <utility>
#include <vector>

#include "numeric/partial_sum.h"

namespace hulmesh {

// Copies of the contributions that wait for the others of their token. The memory comes from a
// per-thread arena, because malloc's bookkeeping misses the cache several times for each block
// (journal/node-cpu-cost.md). A list must stay on one thread.
class SumList {
 public:
  SumList() = default;
  SumList(SumList&& other) noexcept : first_(std::exchange(other.first_, nullptr)) {}
  SumList& operator=(SumList&& other) noexcept {
    std::swap(first_, other.first_);
    return *this;
  }
  ~SumList() {
    if (first_ != nullptr) Clear();
  }

  void Add(const PartialSumView& sum);
  // Appends views that are valid until Clear.
  void AppendTo(std::vector<PartialSumView>& sums) const;
  void Clear();
  // Starts to load the latest sum into the cache. `expected_size` is an estimate of its size.
  void Prefetch(std::size_t expected_size) const;

 private:
  struct BlockHeader;

  BlockHeader* first_ = nullptr;
};

}  // namespace hulmesh
