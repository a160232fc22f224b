#include "runtime/file_disk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/resource.h>

#include <numeric>
#include <random>

#include "hulmesh/error.h"
#include "io/temporary_directory.h"

namespace hulmesh {
namespace {

constexpr std::size_t kFileBytes = 1 << 20;

void WaitForSync(FileDisk& disk) {
  for (const SyncId sync = disk.StartSync({}); disk.PollSyncs({}) < sync;) {
    pollfd descriptor{disk.GetCompletionDescriptor().Get(), POLLIN, 0};
    ASSERT_EQ(poll(&descriptor, 1, 120000), 1);
    disk.ClearCompletionDescriptor();
  }
}

// The parameter is `fsync`.
class FileDiskTest : public testing::TestWithParam<bool> {
 protected:
  FileDiskTest() {
    EXPECT_TRUE(disk_.StartAllocation("log", kFileBytes, AllocationPurpose::kResults).get());
    disk_.SetWritePosition("log", 0);
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.GetPath() / "data";
  FileDisk disk_{path_, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutSyncs, FileDiskTest, testing::Bool());

TEST_P(FileDiskTest, ReadSeesWritesBeforeAndAfterTheyReachTheFile) {
  Bytes expected(kFileBytes);
  constexpr std::size_t kPartBytes = 7001;
  for (std::size_t offset = 0; offset < 100 * kPartBytes; offset += kPartBytes) {
    const std::span part = std::span(expected).subspan(offset, kPartBytes);
    std::iota(part.begin(), part.end(), offset);
    disk_.Write(part.first(5), part.subspan(5));
    if (offset < 30 * kPartBytes && offset % 3 == 0) disk_.StartWriteBack();
    ASSERT_THAT(disk_.StartRead("log", offset, kPartBytes).get(),
                testing::ElementsAreArray(part.data(), part.size()));
  }
  WaitForSync(disk_);
  FileDisk reopened_disk(path_, GetParam());
  EXPECT_EQ(ReadFileContent(reopened_disk, {"log", kFileBytes + 1}), expected);
}

TEST_P(FileDiskTest, SyncCoversEveryFileThatWasWritten) {
  disk_.Write(Bytes{1}, {});
  ASSERT_TRUE(disk_.StartAllocation("other", kFileBytes, AllocationPurpose::kResults).get());
  disk_.SetWritePosition("other", kDiskBlockBytes);
  disk_.Write(Bytes{2}, {});
  WaitForSync(disk_);
  FileDisk reopened_disk(path_, GetParam());
  EXPECT_THAT(ReadFileContent(reopened_disk, {"log", 2}), testing::ElementsAre(1, 0));
  EXPECT_EQ(ReadFileContent(reopened_disk, {"other", kDiskBlockBytes + 1}).back(), 2);
}

TEST_P(FileDiskTest, RemovedFileIsAbsent) {
  disk_.Write(Bytes{1}, {});
  disk_.RemoveFile("log");
  WaitForSync(disk_);
  EXPECT_THAT(disk_.ListFiles(), testing::IsEmpty());
  EXPECT_THAT(ReadFileContent(disk_, {"log", 1}), testing::IsEmpty());
}

TEST_P(FileDiskTest, SyncFailsAfterTheDirectoryIsRemoved) {
  disk_.Write(Bytes{1}, {});
  WaitForSync(disk_);
  std::filesystem::remove_all(path_);
  disk_.Write(Bytes{1}, {});
  EXPECT_THAT([&] { WaitForSync(disk_); },
              testing::ThrowsMessage<IoError>(testing::HasSubstr("log was removed or replaced")));
}

void ExpectFailureWithoutASync(FileDisk& disk, const std::string& message) {
  const auto wait_for_failure = [&] {
    pollfd descriptor{disk.GetCompletionDescriptor().Get(), POLLIN, 0};
    while (poll(&descriptor, 1, 20000) == 1) {
      disk.ClearCompletionDescriptor();
      std::ignore = disk.PollSyncs({});
    }
  };
  EXPECT_THAT(wait_for_failure, testing::ThrowsMessage<IoError>(testing::HasSubstr(message)));
}

TEST_P(FileDiskTest, IdleDiskFailsAfterItsDirectoryIsRemoved) {
  disk_.Write(Bytes{1}, {});
  WaitForSync(disk_);
  std::filesystem::remove_all(path_);
  ExpectFailureWithoutASync(disk_, "log was removed or replaced");
}

TEST_P(FileDiskTest, IdleDiskFailsAfterASegmentOfAnEarlierProcessIsRemoved) {
  ASSERT_TRUE(disk_.StartAllocation("log-7", kFileBytes, AllocationPurpose::kResults).get());
  FileDisk reopened_disk(path_, GetParam());
  std::filesystem::remove(path_ / "log-7");
  ExpectFailureWithoutASync(reopened_disk, "log-7: No such file");
}

TEST_P(FileDiskTest, SyncFailsIfTheFileIsRemovedBeforeItsFirstWrite) {
  std::filesystem::remove(path_ / "log");
  disk_.Write(Bytes{1}, {});
  EXPECT_THAT([&] { WaitForSync(disk_); },
              testing::ThrowsMessage<IoError>(testing::HasSubstr("log: No such file")));
}

TEST_P(FileDiskTest, ThreadsWaitForAFreeDescriptor) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit no_descriptors{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &no_descriptors), 0);
  disk_.Write(Bytes{7}, {});
  disk_.StartSync({});
  std::future<bool> is_allocated =
      disk_.StartAllocation("other", kFileBytes, AllocationPurpose::kResults);
  std::future<Bytes> content = disk_.StartRead("log", 0, 1);
  EXPECT_EQ(is_allocated.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(is_allocated.get());
  EXPECT_THAT(content.get(), testing::ElementsAre(7));
  WaitForSync(disk_);
}

TEST_P(FileDiskTest, BacklogOfWritesReachesItsOffsets) {
  Bytes expected(kFileBytes);
  std::ranges::generate(expected, std::mt19937(1));
  disk_.Write(expected, {});
  WaitForSync(disk_);
  FileDisk reopened_disk(path_, GetParam());
  EXPECT_EQ(ReadFileContent(reopened_disk, {"log", kFileBytes}), expected);
  EXPECT_GT(disk_.GetBusyTime(), Duration());
}

}  // namespace
}  // namespace hulmesh
