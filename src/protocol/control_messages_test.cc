#include "protocol/control_messages.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

TEST(PackedCountsTest, AddsCountsElementByElement) {
  std::vector<std::uint32_t> sums{1, 1};
  PackedCounts::Pack(std::vector<std::uint32_t>{0, 0, 0, 128, UINT32_MAX, 0}).AddTo(sums);
  EXPECT_THAT(sums, testing::ElementsAre(1, 1, 0, 128, UINT32_MAX, 0));
}

TEST(PackedCountsTest, EncodesRunOfZerosInThreeBytes) {
  EXPECT_EQ(PackedCounts::Pack(std::vector<std::uint32_t>(3072)).bytes.size(), 3);
}

TEST(PackedCountsTest, RejectsExcessiveLength) {
  std::vector<std::uint32_t> sums;
  EXPECT_THROW((PackedCounts{{0, 0xFF, 0xFF, 0xFF, 0xFF, 0x0F}}.AddTo(sums)), CorruptData);
  EXPECT_TRUE(sums.empty());
}

}  // namespace
}  // namespace hulmesh
