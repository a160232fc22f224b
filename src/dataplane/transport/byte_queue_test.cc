#include "dataplane/transport/byte_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace hulmesh {
namespace {

TEST(ByteQueueTest, MatchesDequeUnderRandomAppendsAndTakes) {
  std::mt19937 random(1);
  constexpr std::size_t kChunk = ByteQueue::kChunkBytes;
  constexpr std::array<std::size_t, 10> kSizes{0,   1,          20,     63,         64,
                                               700, kChunk - 1, kChunk, kChunk + 1, 3 * kChunk};
  std::array<ByteQueue, 2> queues;
  std::array<std::deque<std::uint8_t>, 2> expected;
  for (int operation = 0; operation < 4000; ++operation) {
    const std::size_t index = random() % 2;
    Bytes bytes(kSizes[random() % kSizes.size()]);
    if (random() % 2 == 0) {
      for (std::uint8_t& byte : bytes) byte = random();
      if (index == 0 && expected[index].empty()) queues[index].DeferChunks();
      queues[index].Append(bytes, /*bypasses_cache=*/random() % 3 != 0);
      expected[index].insert(expected[index].end(), bytes.begin(), bytes.end());
      continue;
    }
    const auto end =
        expected[index].begin() + std::min(std::ssize(bytes), std::ssize(expected[index]));
    ChunkedBytes taken;
    queues[index].Take(end - expected[index].begin(), taken);
    ASSERT_TRUE(ConcatenateBytes(taken.parts) == Bytes(expected[index].begin(), end))
        << "operation=" << operation;
    expected[index].erase(expected[index].begin(), end);
    if (operation % 100 == 0) ChunkPool::ReleaseUnusedMemory();
  }
}

TEST(ByteQueueTest, DeferredQueuesShareTheirChunks) {
  std::deque<ByteQueue> queues(1000);
  ChunkedBytes taken;
  for (ByteQueue& queue : queues) {
    queue.DeferChunks();
    queue.Append(Bytes(100), /*bypasses_cache=*/false);
  }
  for (ByteQueue& queue : queues) queue.Take(100, taken);
  EXPECT_LE(taken.chunks.size(), 8U);
}

}  // namespace
}  // namespace hulmesh
