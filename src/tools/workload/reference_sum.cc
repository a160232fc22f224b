#include "tools/workload/reference_sum.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/types.h"

#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define HULMESH_VECTOR_CLONES [[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]]
#else
#define HULMESH_VECTOR_CLONES
#endif

namespace hulmesh {
namespace {

constexpr std::size_t kBlockSize = 64;
constexpr std::uint16_t kNanBits = 0x7FC0;
constexpr std::uint32_t kInfinityBits = 0x7F800000;
constexpr std::uint32_t kMagnitudeMask = 0x7FFFFFFF;
constexpr unsigned kExponentShift = 23;
// A float64 has 53 bits: 8 for a term, 5 for the carries of 32 terms, and this many for the spread
// of their exponents, with one to spare.
constexpr std::uint32_t kMaxExactSpread = 39;
static_assert(kMaxTopK <= 32);

// Returns the float32 bits of the term. A NaN product may have any payload, so it is not rounded.
inline std::uint32_t ComputeTermBits(float weight, std::uint16_t output) {
  const auto bits =
      std::bit_cast<std::uint32_t>(weight * std::bit_cast<float>(std::uint32_t{output} << 16U));
  const std::uint32_t rounded = (bits + 0x7FFFU + ((bits >> 16U) & 1U)) & 0xFFFF0000U;
  return (bits & kMagnitudeMask) > kInfinityBits ? bits : rounded;
}

// Rounds to 8 significant bits, to nearest even. A sum of terms that is below the smallest normal
// BF16 value has fewer bits than that, so the conversion to float32 is exact unless it overflows.
inline std::uint16_t RoundSum(double sum) {
  constexpr unsigned kDroppedBits = 45;
  constexpr std::uint64_t kDroppedMask = (std::uint64_t{1} << kDroppedBits) - 1;
  const auto bits = std::bit_cast<std::uint64_t>(sum);
  const std::uint64_t rounded =
      (bits + kDroppedMask / 2 + ((bits >> kDroppedBits) & 1U)) & ~kDroppedMask;
  const auto narrowed = static_cast<float>(std::bit_cast<double>(rounded));
  return static_cast<std::uint16_t>(std::bit_cast<std::uint32_t>(narrowed) >> 16U);
}

// Adds one block in float64. Returns false if that may be inexact for an element, or a term is not
// finite.
HULMESH_VECTOR_CLONES bool TryAddBlock(std::span<const float> weights, const std::uint16_t* outputs,
                                       std::size_t stride, std::uint16_t* result) {
  std::array<double, kBlockSize> sums{};
  std::array<std::uint32_t, kBlockSize> largest{};
  std::array<std::uint32_t, kBlockSize> smallest;  // Minus 1, so that zero terms do not count.
  smallest.fill(UINT32_MAX);
  for (const float weight : weights) {
    for (std::size_t index = 0; index < kBlockSize; ++index) {
      const std::uint32_t bits = ComputeTermBits(weight, outputs[index]);
      sums[index] += std::bit_cast<float>(bits);
      largest[index] = std::max(largest[index], bits & kMagnitudeMask);
      smallest[index] = std::min(smallest[index], (bits & kMagnitudeMask) - 1);
    }
    outputs += stride;
  }
  std::uint32_t inexact_count = 0;
  for (std::size_t index = 0; index < kBlockSize; ++index) {
    result[index] = RoundSum(sums[index]);
    const std::uint32_t spread = (largest[index] - (smallest[index] + 1)) >> kExponentShift;
    inexact_count += static_cast<std::uint32_t>(spread >= kMaxExactSpread) |
                     static_cast<std::uint32_t>(largest[index] >= kInfinityBits);
  }
  return inexact_count == 0;
}

// Adds any terms with one counter per binary digit. Digit 0 is the smallest BF16 subnormal.
std::uint16_t AddExactly(std::span<const float> terms) {
  constexpr int kLowestExponent = -133;
  constexpr int kDigitCount = 272;
  double special_sum = 0;
  std::array<int, kDigitCount> counters{};
  for (const float term : terms) {
    if (!std::isfinite(term)) {
      special_sum += term;
    } else if (term != 0) {
      const int exponent = std::max(kLowestExponent, std::ilogb(term) - 7);
      counters[exponent - kLowestExponent] += static_cast<int>(std::ldexp(double{term}, -exponent));
    }
  }
  if (special_sum != 0) return std::isnan(special_sum) ? kNanBits : RoundSum(special_sum);

  // Propagates the carries of the sum or of its negation, whichever is not negative.
  std::array<bool, kDigitCount> digits{};
  const auto convert_to_digits = [&](int sign) {
    int carry = 0;
    for (int index = 0; index < kDigitCount; ++index) {
      carry += sign * counters[index];
      digits[index] = (carry & 1) != 0;
      carry >>= 1;
    }
    return carry == 0;
  };
  int sign = 1;
  if (!convert_to_digits(sign)) convert_to_digits(sign = -1);

  // Keeps the leading digits. The last of them is also set if any lower one is, which decides ties.
  std::int64_t significand = 0;
  int index = kDigitCount;
  while (index > 0 && significand < (1 << 20)) significand = 2 * significand + digits[--index];
  if (std::find(digits.begin(), digits.begin() + index, true) != digits.begin() + index) {
    significand |= 1;
  }
  return RoundSum(std::ldexp(static_cast<double>(sign * significand), index + kLowestExponent));
}

}  // namespace

ReferenceSum::ReferenceSum(std::size_t hidden_size)
    : hidden_size_(hidden_size),
      padded_size_((hidden_size + kBlockSize - 1) / kBlockSize * kBlockSize),
      sum_(padded_size_) {}

std::span<std::uint16_t> ReferenceSum::AddTerm(float weight) {
  const std::size_t offset = weights_.size() * padded_size_;
  weights_.push_back(weight);
  if (outputs_.size() == offset) outputs_.resize(offset + padded_size_);
  return std::span(outputs_).subspan(offset, hidden_size_);
}

std::span<const std::uint16_t> ReferenceSum::TakeSum() {
  if (weights_.empty()) std::ranges::fill(sum_, 0);
  for (std::size_t first = 0; first < padded_size_ && !weights_.empty(); first += kBlockSize) {
    if (TryAddBlock(weights_, &outputs_[first], padded_size_, &sum_[first])) continue;
    std::vector<float> terms(weights_.size());
    for (std::size_t element = first; element < first + kBlockSize; ++element) {
      for (std::size_t term = 0; term < terms.size(); ++term) {
        terms[term] = std::bit_cast<float>(
            ComputeTermBits(weights_[term], outputs_[term * padded_size_ + element]));
      }
      sum_[element] = AddExactly(terms);
    }
  }
  weights_.clear();
  return std::span(sum_).first(hidden_size_);
}

}  // namespace hulmesh
