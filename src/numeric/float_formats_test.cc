#include "numeric/float_formats.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

// Checks each finite code below `code_limit`, the tie with the next code, and the floats around it.
template <typename Convert, typename Round>
void ExpectRoundingToNearestEven(unsigned code_limit, Convert convert, Round round) {
  for (unsigned code = 0; code < code_limit; ++code) {
    const float tie = convert(code) + (convert(code + 1) - convert(code)) / 2;
    ASSERT_EQ(round(convert(code)), code);
    ASSERT_EQ(convert(round(-convert(code))), -convert(code));
    ASSERT_EQ(round(std::nextafter(tie, 0.0F)), code);
    ASSERT_EQ(round(tie), code + code % 2);
    ASSERT_EQ(round(std::nextafter(tie, INFINITY)), code + 1);
  }
}

TEST(FloatFormatsTest, RoundsToNearestEvenBf16) {
  ExpectRoundingToNearestEven(0x7F7F, ConvertBf16ToFloat, RoundFloatToBf16);
  EXPECT_EQ(RoundFloatToBf16(3.4e38F), 0x7F80);
  EXPECT_EQ(RoundFloatToBf16(std::bit_cast<float>(0xFF800001U)), kCanonicalNan);
}

TEST(FloatFormatsTest, RoundsToNearestEvenFp8AndSaturates) {
  ExpectRoundingToNearestEven(0x7E, ConvertFp8ToFloat, RoundFloatToFp8);
  EXPECT_EQ(ConvertFp8ToFloat(0x01), 0x1p-9F);
  EXPECT_EQ(ConvertFp8ToFloat(0x38), 1.0F);
  EXPECT_EQ(ConvertFp8ToFloat(RoundFloatToFp8(-1e9F)), -kMaxFp8Value);
  EXPECT_TRUE(std::isnan(ConvertFp8ToFloat(RoundFloatToFp8(INFINITY))));
}

TEST(FloatFormatsTest, RoundsToNearestEvenFp4AndSaturates) {
  const auto convert = [](unsigned code) {
    return (code < 8 ? 1.0F : -1.0F) * kFp4Magnitudes[code % 8];
  };
  ExpectRoundingToNearestEven(7, convert, RoundFloatToFp4);
  EXPECT_EQ(RoundFloatToFp4(-100), 0xF);
}

}  // namespace
}  // namespace hulmesh
