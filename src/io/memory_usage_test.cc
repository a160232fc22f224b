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

TEST(MemoryUsageTest, ResourceLimitIsNotShared) {
  constexpr rlim_t kHeadroomBytes = 16 << 20;
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_DATA, &original), 0);
  const rlimit lowered{ReadMemoryField("/proc/self/status", "VmData:") + kHeadroomBytes,
                       original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_DATA, &lowered), 0);
  const std::uint64_t share_bytes = MeasureMemoryShare(4, 0);
  const std::uint64_t shared_bytes = MeasureSharedMemory();
  ASSERT_EQ(setrlimit(RLIMIT_DATA, &original), 0);
  EXPECT_NEAR(share_bytes, kHeadroomBytes, kHeadroomBytes / 4.0);
  EXPECT_GT(shared_bytes, 2 * kHeadroomBytes);
}

TEST(MemoryUsageTest, AvailableMemoryRespectsDataLimit) {
  constexpr rlim_t kHeadroomBytes = 64 << 20;
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_DATA, &original), 0);
  const rlimit lowered{ReadMemoryField("/proc/self/status", "VmData:") + kHeadroomBytes,
                       original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_DATA, &lowered), 0);
  const std::uint64_t available_bytes = MeasureAvailableMemory() - mallinfo2().fordblks;
  ASSERT_EQ(setrlimit(RLIMIT_DATA, &original), 0);
  EXPECT_NEAR(available_bytes, kHeadroomBytes, kHeadroomBytes / 4.0);
  EXPECT_GT(MeasureAvailableMemory() - mallinfo2().fordblks, available_bytes);
}

}  // namespace
}  // namespace hulmesh
