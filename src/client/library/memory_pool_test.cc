#include "client/library/memory_pool.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>
#include <tuple>

namespace hulmesh::internal {
namespace {

TEST(MemoryPoolTest, ServesAChildThatIsForkedWhileAnotherThreadAllocates) {
  constexpr std::size_t kByteCount = 256 << 10;
  const auto pool = std::make_shared<MemoryPool>();
  const std::jthread allocator([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) std::ignore = pool->Allocate(kByteCount);
  });
  for (int index = 0; index < 200; ++index) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(60);
      std::ignore = pool->Allocate(kByteCount);
      _exit(0);
    }
    int status = 0;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_EQ(status, 0);
  }
}

}  // namespace
}  // namespace hulmesh::internal
