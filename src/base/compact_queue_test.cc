#include "base/compact_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace hulmesh {
namespace {

TEST(CompactQueueTest, MatchesDequesWhileQueuesShareBlocks) {
  std::mt19937 random(1);
  std::array<CompactQueue<std::uint64_t>, 5> queues;
  std::array<std::deque<std::uint64_t>, 5> expected;
  for (int operation = 0; operation < 2000; ++operation) {
    const std::size_t index = random() % queues.size();
    const bool pushes = random() % 2 == 0;
    for (std::size_t count = random() % 200; count > 0; --count) {
      if (pushes) {
        queues[index].Push(expected[index].emplace_back(random()));
      } else if (!expected[index].empty()) {
        ASSERT_EQ(queues[index].GetFront(), expected[index].front());
        queues[index].Pop();
        expected[index].pop_front();
      }
      ASSERT_EQ(queues[index].IsEmpty(), expected[index].empty());
    }
  }
}

}  // namespace
}  // namespace hulmesh
