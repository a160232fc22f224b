#include "runtime/disk_budget.h"

#include <gtest/gtest.h>

#include "io/files.h"
#include "io/temporary_directory.h"

namespace hulmesh {
namespace {

constexpr std::int64_t kMebibyte = 1 << 20;

class DiskBudgetTest : public testing::Test {
 protected:
  // The file is sparse.
  void SetMemberSize(int member, std::int64_t size) const {
    const std::filesystem::path directory = etcd_root_ / std::to_string(member) / "data/member";
    CreatePrivateDirectory(directory);
    WritePrivateFile(directory / "db", "", Durability::kCached);
    std::filesystem::resize_file(directory / "db", size);
  }
  // Other programs change the free space, so this waits for two equal readings.
  std::int64_t MeasureEtcdMebibytes() {
    budget_.MeasureEtcdMembers();
    const DiskBudget without_etcd(directory_.GetPath(), {});
    while (true) {
      const std::int64_t total = without_etcd.QueryFreeBytes(AllocationPurpose::kResults);
      const std::int64_t rest = budget_.QueryFreeBytes(AllocationPurpose::kResults);
      if (total == without_etcd.QueryFreeBytes(AllocationPurpose::kResults)) {
        return (total - rest + kMebibyte / 2) / kMebibyte;
      }
    }
  }

  TemporaryDirectory directory_;
  const std::filesystem::path etcd_root_ = directory_.GetPath() / "etcd";
  DiskBudget budget_{directory_.GetPath(), etcd_root_};
};

TEST_F(DiskBudgetTest, LeavesEachEtcdMemberItsGrowth) {
  EXPECT_EQ(MeasureEtcdMebibytes(), 0);
  SetMemberSize(0, 112 * kMebibyte);
  EXPECT_EQ(MeasureEtcdMebibytes(), 400);
  SetMemberSize(2, 1000 * kMebibyte);
  EXPECT_EQ(MeasureEtcdMebibytes(), 650);
}

TEST_F(DiskBudgetTest, ReportsAMemberWhoseGrowthDoesNotFit) {
  budget_.MeasureEtcdMembers();
  EXPECT_FALSE(budget_.IsEtcdShortOfSpace());
  // Each may grow by a quarter of its size.
  const auto free_bytes = std::filesystem::space(directory_.GetPath()).available;
  for (int member = 0; member < 8; ++member)
    SetMemberSize(member, static_cast<std::int64_t>(free_bytes));
  budget_.MeasureEtcdMembers();
  EXPECT_TRUE(budget_.IsEtcdShortOfSpace());
}

TEST_F(DiskBudgetTest, IgnoresAMemberOnAnotherFileSystem) {
  CreatePrivateDirectory(etcd_root_ / "1");
  std::filesystem::create_directory_symlink("/proc/self/fdinfo", etcd_root_ / "1/data");
  EXPECT_EQ(MeasureEtcdMebibytes(), 0);
}

}  // namespace
}  // namespace hulmesh
