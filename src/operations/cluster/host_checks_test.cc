#include "operations/cluster/host_checks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "hulmesh/error.h"
#include "io/files.h"
#include "io/temporary_directory.h"

namespace hulmesh {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class HostResourcesTest : public testing::Test {
 protected:
  void CheckResources(std::uint64_t memory_mib, std::uint64_t disk_mib) const {
    CheckHostResources(state_directory_, {{0, 1, 2, 3, 4, 5, 6, 7}, {0, 1, 2}},
                       {memory_mib << 20U, disk_mib << 20U, 100 << 20});
  }

  TemporaryDirectory directory_;
  StateDirectory state_directory_{directory_.GetPath()};
};

TEST_F(HostResourcesTest, NamesRequiredAndAvailableMemory) {
  EXPECT_NO_THROW(CheckResources(224, 1878));
  EXPECT_THAT([&] { CheckResources(223, 1878); },
              ThrowsMessage<Error>(
                  HasSubstr("too little memory: 8 idle machines need 224 MiB, and 223 MiB")));
}

TEST_F(HostResourcesTest, RequiresDiskSpaceOnlyForNewCluster) {
  EXPECT_THAT(
      [&] { CheckResources(224, 1877); },
      ThrowsMessage<Error>(HasSubstr("need 1878 MiB before any results, and 1877 MiB are free")));
  WritePrivateFile(state_directory_.GetConfigPath(), "{}");
  EXPECT_NO_THROW(CheckResources(224, 0));
}

}  // namespace
}  // namespace hulmesh
