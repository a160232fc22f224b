#include "base/block_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace hulmesh {
namespace {

TEST(BlockPoolTest, BlocksOfAnySizeKeepTheirContent) {
  BlockPool pool;
  std::mt19937_64 random(1);
  std::vector<std::span<std::uint8_t>> blocks(100);
  for (std::size_t round = 0; round < 5000; ++round) {
    const std::size_t index = round < 4900 ? random() % blocks.size() : round - 4900;
    std::span<std::uint8_t>& block = blocks[index];
    ASSERT_EQ(std::ranges::count(block, index), std::ssize(block));
    if (block.data() != nullptr) pool.FreeBlock(block.data(), block.size());
    if (round >= 4900) continue;
    const std::size_t size = random() % (std::size_t{2} << (random() % 17));
    block = {pool.AllocateBlock(size), size};
    std::ranges::fill(block, index);
  }
  EXPECT_EQ(pool.GetUsedBytes(), 0U);
}

TEST(BlockPoolTest, LongLivedBlocksPinNoOthers) {
  constexpr std::size_t kBlockBytes = 2000;
  BlockPool pool;
  for (int index = 0; index < 100000; ++index) {
    std::uint8_t* const block = pool.AllocateBlock(kBlockBytes);
    if (index % 100 != 0) pool.FreeBlock(block, kBlockBytes);
  }
  EXPECT_LT(pool.GetUsedBytes(), 1200 * kBlockBytes);
}

}  // namespace
}  // namespace hulmesh
