#pragma once

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

namespace hulmesh {

// Values with stable indexes. The latest freed index is reused first, which keeps the used memory
// compact. A moved-from Value must own nothing.
template <typename Value>
class Slab {
 public:
  // Invalidates references to the other values.
  std::uint32_t Insert(Value&& value) {
    if (free_indexes_.empty()) {
      values_.push_back(std::move(value));
      return values_.size() - 1;
    }
    const std::uint32_t index = free_indexes_.back();
    free_indexes_.pop_back();
    // An assignment would first read the old value, and so wait for a cache miss.
    std::construct_at(&values_[index], std::move(value));
    return index;
  }
  Value Remove(std::uint32_t index) {
    free_indexes_.push_back(index);
    return std::move(values_[index]);
  }
  // Starts to load the memory that Insert will use after `insertion_count` other insertions.
  void PrefetchInsertion(std::size_t insertion_count) const {
    if (insertion_count >= free_indexes_.size()) return;
    __builtin_prefetch(&values_[free_indexes_[free_indexes_.size() - 1 - insertion_count]]);
  }

  // Any index below the capacity is valid; a free one holds a moved-from value.
  Value& operator[](std::uint32_t index) { return values_[index]; }
  const Value& operator[](std::uint32_t index) const { return values_[index]; }
  [[nodiscard]] std::size_t GetCapacity() const { return values_.size(); }

 private:
  std::vector<Value> values_;
  std::vector<std::uint32_t> free_indexes_;
};

}  // namespace hulmesh
