#include "routing/integer_packing.h"

#include <gtest/gtest.h>

#include <random>

#include "base/check.h"

namespace hulmesh {
namespace {

TEST(IntegerPackingTest, AddsValuesOfAnyWidthAndSignAtAnyLength) {
  std::mt19937 random(1);
  for (int width = 0; width <= 32; ++width) {
    for (const std::size_t count : {0, 1, 16, 17, 5000}) {
      std::vector<std::int32_t> values(count);
      for (std::size_t index = count * 3 / 4; index < count && width > 0; ++index) {
        const auto bits = static_cast<std::uint32_t>(random());
        values[index] = index % 64 < 32 ? static_cast<std::int32_t>(bits >> (32 - width))
                                        : static_cast<std::int32_t>(bits) >> (32 - width);
      }
      std::vector<std::int32_t> sums(count, 1);
      AddPackedIntegers(PackIntegers(values), sums);
      for (std::int32_t& sum : sums) sum = static_cast<std::int32_t>(sum - 1U);
      ASSERT_EQ(sums, values) << "width=" << width << " count=" << count;
    }
  }
}

TEST(IntegerPackingTest, SizeFollowsTheWidth) {
  EXPECT_EQ(PackIntegers(std::vector<std::int32_t>(4096)).size(), 2U);
  EXPECT_EQ(PackIntegers(std::vector<std::int32_t>(32, 7)).size(), 2U * (1 + 6));
}

TEST(IntegerPackingTest, RejectsTruncatedAndOversizedInput) {
  const Bytes packed = PackIntegers(std::vector<std::int32_t>(32, 7));
  EXPECT_THROW(ValidatePackedIntegers(ByteView(packed).first(packed.size() - 1), 32), CorruptData);
  EXPECT_THROW(ValidatePackedIntegers(packed, 16), CorruptData);
  EXPECT_THROW(ValidatePackedIntegers(Bytes(200, 33), 32), CorruptData);
}

}  // namespace
}  // namespace hulmesh
