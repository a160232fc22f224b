#include "operations/cluster/etcd_program.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "hulmesh/error.h"

namespace hulmesh {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

void CheckVersion(const std::string& version) {
  CheckEtcdVersion("/opt/etcd", "etcd Version: " + version + "\nGo Version: go1.19.8\n");
}

TEST(EtcdProgramTest, AcceptsEachSeriesFromItsFirstSupportedRelease) {
  for (const char* version : {"3.4.23", "3.4.45", "3.5.36", "3.5.100", "3.6.17"}) {
    EXPECT_NO_THROW(CheckVersion(version)) << version;
  }
}

TEST(EtcdProgramTest, NamesProgramAndUnsupportedVersion) {
  for (const std::string version : {"3.3.25", "3.4.9", "3.4.22", "3.5.35", "3.6.16", "3.7.5"}) {
    EXPECT_THAT([&] { CheckVersion(version); },
                ThrowsMessage<Error>(HasSubstr("/opt/etcd has version " + version)));
  }
}

}  // namespace
}  // namespace hulmesh
