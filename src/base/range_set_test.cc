#include "base/range_set.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace hulmesh {
namespace {

TEST(RangeSetTest, AgreesWithABitmapAndKeepsRangesMaximal) {
  std::mt19937_64 random(1);
  RangeSet set;
  std::bitset<64> expected;
  for (int round = 0; round < 5000; ++round) {
    const std::uint64_t begin = random() % 60;
    const std::bitset<64> previous = expected;
    if (random() % 3 != 0) {
      set.Erase(begin);
      expected.reset(begin);
    } else {
      const std::uint64_t end = begin + random() % 4;
      for (std::uint64_t value = begin; value < end; ++value) expected.set(value);
      ASSERT_EQ(set.InsertRange({begin, end}), expected != previous);
    }
    for (std::uint64_t value = 0; value < 64; ++value) {
      ASSERT_EQ(set.Contains(value), expected[value]);
    }
    ASSERT_EQ(set.GetRanges().size(), (expected & ~(expected << 1U)).count());
  }
}

}  // namespace
}  // namespace hulmesh
