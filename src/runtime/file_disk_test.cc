#include "runtime/file_disk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "hulmesh/error.h"
#include "io/temporary_directory.h"

namespace hulmesh {
namespace {

TEST(FileDiskTest, ReadsBackMoreFilesThanItKeepsOpen) {
  const TemporaryDirectory directory;
  FileDisk disk(directory.GetPath() / "data");
  constexpr std::uint8_t kFileCount = FileDisk::kMaxOpenFileCount + 20;
  for (std::uint8_t index = 0; index < kFileCount; ++index) {
    disk.WriteFile(std::to_string(index), 1, Bytes{index});
  }
  EXPECT_EQ(disk.ListFiles().size(), kFileCount);
  for (std::uint8_t index = 0; index < kFileCount; ++index) {
    Bytes content(3, 255);
    EXPECT_EQ(disk.ReadFile(std::to_string(index), 0, content), 2U);
    EXPECT_THAT(content, testing::ElementsAre(0, index, 255));
  }
}

TEST(FileDiskTest, RemovedFileIsAbsentDespiteCachedDescriptor) {
  const TemporaryDirectory directory;
  FileDisk disk(directory.GetPath());
  disk.WriteFile("segment", 0, Bytes{1});
  disk.SyncFile("segment");
  disk.RemoveFile("segment");
  Bytes content(1);
  EXPECT_EQ(disk.ReadFile("segment", 0, content), 0U);
  EXPECT_THAT(disk.ListFiles(), testing::IsEmpty());
  EXPECT_THROW(disk.SyncFile("segment"), IoError);
}

TEST(FileDiskTest, WritesPartsBackToBack) {
  const TemporaryDirectory directory;
  FileDisk disk(directory.GetPath());
  disk.WriteFileParts("segment", 1, Bytes{1, 2}, Bytes{3});
  disk.WriteFileParts("segment", 4, {}, Bytes{4});
  Bytes content(5);
  EXPECT_EQ(disk.ReadFile("segment", 0, content), 5U);
  EXPECT_THAT(content, testing::ElementsAre(0, 1, 2, 3, 4));
}

TEST(FileDiskTest, FullDiskThrows) {
  const TemporaryDirectory directory;
  std::filesystem::create_symlink("/dev/full", directory.GetPath() / "segment");
  EXPECT_THROW(FileDisk(directory.GetPath()).WriteFile("segment", 0, Bytes{1}), IoError);
}

}  // namespace
}  // namespace hulmesh
