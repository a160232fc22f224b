#pragma once

#include <array>

#include "base/serialization.h"
#include "base/types.h"

namespace hulmesh {

// The exact sum of BF16 values, as a 320-bit two's complement multiple of the smallest subnormal.
// It is the slow path for the elements that float32 cannot add exactly.
class ExactValue {
 public:
  static constexpr std::size_t kIntegerBytes = 40;
  static constexpr std::size_t kMaxEncodedBytes = 2 + kIntegerBytes;

  // Encoding: the number of omitted low zero bytes, a byte count, and that many bytes, which are
  // sign-extended. If the count is 0, the first byte is 1 for +infinity, 2 for -infinity, 3 for NaN
  // and 0 for zero. Decode throws CorruptData; Encode returns the end of its output.
  [[nodiscard]] static ExactValue Decode(Reader& reader);
  [[nodiscard]] std::uint8_t* Encode(std::uint8_t* output) const;

  void Add(const ExactValue& other);
  void AddBf16(std::uint16_t bits);
  // Adds integer * 2^(unit_exponent - 127). Requires unit_exponent in [-6, 254].
  void AddScaledInteger(std::int32_t integer, int unit_exponent);

  // Rounds to nearest even. Zero is +0, and NaN is kCanonicalNan.
  [[nodiscard]] std::uint16_t RoundToBf16() const;

 private:
  using Limbs = std::array<std::uint64_t, kIntegerBytes / 8>;

  Limbs limbs_{};
  std::uint8_t infinity_flags_ = 0;  // A NaN counts as infinities of both signs.
};

}  // namespace hulmesh
