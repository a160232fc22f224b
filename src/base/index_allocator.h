#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace hulmesh {

// Hands out the lowest free index, so that the indexes in use stay compact.
class IndexAllocator {
 public:
  [[nodiscard]] std::uint32_t AllocateIndex() {
    while (first_free_word_ < used_bits_.size() && ~used_bits_[first_free_word_] == 0) {
      ++first_free_word_;
    }
    if (first_free_word_ == used_bits_.size()) used_bits_.push_back(0);
    const int bit = std::countr_one(used_bits_[first_free_word_]);
    used_bits_[first_free_word_] |= std::uint64_t{1} << bit;
    return first_free_word_ * kWordBits + bit;
  }

  // Marks `index` as in use.
  void ReserveIndex(std::uint32_t index) {
    used_bits_.resize(std::max<std::size_t>(used_bits_.size(), index / kWordBits + 1));
    used_bits_[index / kWordBits] |= std::uint64_t{1} << (index % kWordBits);
  }

  // Requires an `index` that is in use.
  void FreeIndex(std::uint32_t index) {
    used_bits_[index / kWordBits] &= ~(std::uint64_t{1} << (index % kWordBits));
    first_free_word_ = std::min(first_free_word_, index / kWordBits);
  }

 private:
  static constexpr std::uint32_t kWordBits = 64;

  std::vector<std::uint64_t> used_bits_;
  std::uint32_t first_free_word_ = 0;  // The earlier words of `used_bits_` are full.
};

}  // namespace hulmesh
