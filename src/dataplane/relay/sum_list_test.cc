#include "dataplane/relay/sum_list.h"

#include <gtest/gtest.h>

#include <random>

namespace hulmesh {
namespace {

TEST(SumListTest, KeepsSumsOfAnySizeWhileOtherListsAreCleared) {
  std::mt19937 random(1);
  constexpr std::array<std::size_t, 5> kSizes{1, 2049, 15000, 32744, 70000};
  std::array<SumList, 16> lists;
  std::array<std::vector<Bytes>, 16> expected;
  for (int operation = 0; operation < 3000; ++operation) {
    const std::size_t index = random() % lists.size();
    if (random() % 3 != 0) {
      const Bytes& sum = expected[index].emplace_back(kSizes[random() % kSizes.size()], operation);
      lists[index].Add({sum, sum.size() == 1});
      continue;
    }
    std::vector<PartialSumView> sums;
    lists[index].AppendTo(sums);
    ASSERT_EQ(sums.size(), expected[index].size());
    for (const PartialSumView& sum : sums) {
      EXPECT_TRUE(std::ranges::equal(sum.bytes, expected[index].back()));
      EXPECT_EQ(sum.is_single_term, sum.bytes.size() == 1);
      expected[index].pop_back();
    }
    lists[index].Clear();
  }
}

}  // namespace
}  // namespace hulmesh
