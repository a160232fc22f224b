#include "io/available_memory.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "io/files.h"

namespace hulmesh {
namespace {

TEST(AvailableMemoryTest, FollowsTheDataLimit) {
  constexpr rlim_t kHeadroomBytes = 64 << 20;
  const std::string status = ReadWholeFile("/proc/self/status");
  const rlim_t used_bytes = std::stoull(status.substr(status.find("VmData:") + 7)) * 1024;
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_DATA, &original), 0);
  const rlimit lowered{used_bytes + kHeadroomBytes, original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_DATA, &lowered), 0);
  const std::uint64_t available_bytes = ReadAvailableMemory();
  ASSERT_EQ(setrlimit(RLIMIT_DATA, &original), 0);
  EXPECT_NEAR(available_bytes, kHeadroomBytes, kHeadroomBytes / 4.0);
  EXPECT_GT(ReadAvailableMemory(), available_bytes);
}

}  // namespace
}  // namespace hulmesh
