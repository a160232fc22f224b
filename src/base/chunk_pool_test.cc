#include "base/chunk_pool.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

constexpr std::size_t kChunkBytes = 64 << 10;
constexpr std::size_t kRegionBytes = 2 << 20;

TEST(ChunkPoolTest, ReusesChunkOnlyAfterItsLastReference) {
  ChunkPool pool(kChunkBytes, ChunkPool::PageSize::kNormal);
  ChunkReference first = pool.AllocateChunk();
  const std::uint8_t* const bytes = first->bytes;
  ChunkReference copy = first;
  first = {};
  EXPECT_NE(pool.AllocateChunk()->bytes, bytes);
  copy = {};
  EXPECT_EQ(pool.AllocateChunk()->bytes, bytes);
}

TEST(ChunkPoolTest, ContiguousPoolUsesAQuarterOfItsFirstRegionAndKeepsIt) {
  ChunkPool pool(kChunkBytes, ChunkPool::PageSize::kContiguous);
  std::vector<ChunkReference> chunks(kRegionBytes / 4 / kChunkBytes);
  for (ChunkReference& chunk : chunks) chunk = pool.AllocateChunk();
  EXPECT_EQ(pool.GetMappedBytes(), kRegionBytes);
  chunks.push_back(pool.AllocateChunk());
  EXPECT_EQ(pool.GetMappedBytes(), 2 * kRegionBytes);
  chunks.clear();
  for (int index = 0; index < 3; ++index) ChunkPool::ReleaseUnusedMemory();
  EXPECT_EQ(pool.GetMappedBytes(), kRegionBytes);
}

TEST(ChunkPoolDeathTest, ReservedRegionHasOnePoolAtATimeAndStaysMapped) {
  const auto use_reserve = [] {
    ChunkPool::ReserveMemory(kRegionBytes);
    ChunkPool first_pool(kChunkBytes, ChunkPool::PageSize::kNormal);
    ChunkPool second_pool(kChunkBytes, ChunkPool::PageSize::kNormal);
    const auto exchange_byte = [](ChunkPool& pool, std::uint8_t value) {
      return std::exchange(pool.AllocateChunk()->bytes[0], value);
    };
    exchange_byte(first_pool, 7);
    const bool is_exclusive = exchange_byte(second_pool, 8) == 0;
    ChunkPool::ReleaseUnusedMemory();
    ChunkPool::ReleaseUnusedMemory();
    // A new mapping would have zeros.
    std::_Exit(is_exclusive ? exchange_byte(second_pool, 0) : 1);
  };
  // The reserve would outlast this test.
  EXPECT_EXIT(use_reserve(), testing::ExitedWithCode(7), "");
}

TEST(ChunkPoolTest, ReleasesTheUnusedEndOfARegion) {
  ChunkPool pool(kChunkBytes, ChunkPool::PageSize::kNormal);
  std::vector<ChunkReference> chunks(3);
  for (ChunkReference& chunk : chunks) (chunk = pool.AllocateChunk())->bytes[kChunkBytes - 1] = 7;
  chunks.pop_back();
  for (int index = 0; index < 2; ++index) ChunkPool::ReleaseUnusedMemory();
  EXPECT_EQ(chunks.back()->bytes[kChunkBytes - 1], 7);
  EXPECT_EQ(pool.AllocateChunk()->bytes[kChunkBytes - 1], 0);
}

TEST(ChunkPoolTest, UnmapsOnlyRegionsThatWereUnusedForWholeInterval) {
  ChunkPool pool(kChunkBytes, ChunkPool::PageSize::kNormal);
  std::vector<ChunkReference> chunks(5 * kRegionBytes / kChunkBytes);
  for (ChunkReference& chunk : chunks) chunk = pool.AllocateChunk();
  const ChunkReference kept = chunks.back();
  kept->bytes[0] = 7;
  chunks.clear();
  ChunkPool::ReleaseUnusedMemory();
  EXPECT_EQ(pool.GetMappedBytes(), 5 * kRegionBytes);
  std::ignore = pool.AllocateChunk();
  ChunkPool::ReleaseUnusedMemory();
  EXPECT_EQ(pool.GetMappedBytes(), 2 * kRegionBytes);
  ChunkPool::ReleaseUnusedMemory();
  EXPECT_EQ(pool.GetMappedBytes(), kRegionBytes);
  EXPECT_EQ(kept->bytes[0], 7);
}

}  // namespace
}  // namespace hulmesh
