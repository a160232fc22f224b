#include "io/memory_usage.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/resource.h>

namespace hulmesh {
namespace {

TEST(MemoryUsageTest, AvailableMemoryRespectsAddressSpaceLimit) {
  constexpr std::uint64_t kMarginBytes = 64 << 20;
  rlimit original{};
  getrlimit(RLIMIT_AS, &original);
  const rlimit limit{ReadMemoryField("/proc/self/status", "VmSize:") + kMarginBytes,
                     original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_AS, &limit), 0);
  const std::uint64_t bytes = MeasureAvailableMemory() - mallinfo2().fordblks;
  setrlimit(RLIMIT_AS, &original);
  EXPECT_NEAR(bytes, kMarginBytes, kMarginBytes / 4.0);
}

}  // namespace
}  // namespace hulmesh
