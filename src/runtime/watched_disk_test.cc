#include "runtime/watched_disk.h"

#include <gtest/gtest.h>

#include <semaphore>

namespace hulmesh {
namespace {

// SyncFile blocks until the semaphore is released.
class BlockingDisk final : public Disk {
 public:
  std::vector<std::string> ListFiles() override { return {}; }
  void WriteFile(const std::string& /*name*/, std::uint64_t /*offset*/,
                 ByteView /*data*/) override {}
  std::size_t ReadFile(const std::string& /*name*/, std::uint64_t /*offset*/,
                       std::span<std::uint8_t> /*output*/) override {
    return 0;
  }
  void SyncFile(const std::string& /*name*/) override {
    was_released = semaphore.try_acquire_for(WatchedDisk::kMaxStallTime);
  }
  void RemoveFile(const std::string& /*name*/) override {}

  std::counting_semaphore<> semaphore{0};
  bool was_released = false;
};

TEST(WatchedDiskTest, RunsCallbackWhileCallBlocks) {
  BlockingDisk blocking_disk;
  WatchedDisk disk(blocking_disk, [&] { blocking_disk.semaphore.release(); });
  disk.SyncFile("segment");
  EXPECT_TRUE(blocking_disk.was_released);
}

}  // namespace
}  // namespace hulmesh
