#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace hulmesh {

// Computes bf16(exact sum of bf16(weight * expert output)) without a network. It shares no
// arithmetic with the relays, so that a defect in theirs cannot pass unnoticed. Not thread-safe.
class ReferenceSum {
 public:
  explicit ReferenceSum(std::size_t hidden_size);

  // Adds a term and returns the row in which the caller stores the expert's BF16 output.
  [[nodiscard]] std::span<std::uint16_t> AddTerm(float weight);
  // Returns the sum of the terms since the last call. It is valid until the next one.
  [[nodiscard]] std::span<const std::uint16_t> TakeSum();

 private:
  std::size_t hidden_size_;
  std::size_t padded_size_;
  std::vector<float> weights_;
  std::vector<std::uint16_t> outputs_;  // [term, padded_size_]
  std::vector<std::uint16_t> sum_;
};

}  // namespace hulmesh
