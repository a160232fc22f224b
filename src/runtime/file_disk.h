#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/chunk_pool.h"
#include "runtime/disk_budget.h"
#include "runtime/file_writer.h"
#include "runtime/task_thread.h"
#include "storage/store/disk.h"

namespace hulmesh {

// A directory of real files. One thread writes and syncs them, and another reads and creates them.
// With `fsync` they use direct I/O, and otherwise the page cache.
class FileDisk final : public Disk {
 public:
  // Creates `directory` if it is absent. `etcd_root` is as in DiskBudget.
  FileDisk(std::filesystem::path directory, bool fsync, std::filesystem::path etcd_root = {});

  // Becomes readable when a sync or a future has a result. Clear it before looking for them.
  [[nodiscard]] const FileDescriptor& GetCompletionDescriptor() const { return completion_event_; }
  void ClearCompletionDescriptor();
  // As in FileWriter.
  void SetMemoryCheck(std::function<bool(std::size_t)> has_memory) {
    writer_.SetMemoryCheck(std::move(has_memory));
  }

  [[nodiscard]] std::string GetName() const override { return directory_; }
  std::vector<FileDescription> ListFiles() override;
  std::future<Bytes> StartRead(const std::string& name, std::uint64_t offset,
                               std::size_t size) override;
  [[nodiscard]] std::uint64_t GetFileSystemId() const override { return file_system_id_; }
  std::uint64_t GetFreeBytes() override;
  bool IsEtcdShortOfSpace() override;
  [[nodiscard]] std::uint64_t GetMaxFileBytes() const override {
    return budget_.QueryHeadroomBytes() / 16;
  }
  std::future<bool> StartAllocation(const std::string& name, std::uint64_t size,
                                    AllocationPurpose purpose) override;
  void RemoveFile(const std::string& name) override;
  void SetWritePosition(const std::string& name, std::uint64_t offset) override;
  void Write(ByteView head, ByteView tail) override;
  void WriteInPlace(std::shared_ptr<std::uint8_t[]> bytes, std::size_t size) override;
  void StartWriteBack() override;
  [[nodiscard]] bool IsBacklogged() const override { return writer_.IsBacklogged(); }
  SyncId StartSync(Time now) override;
  SyncId PollSyncs(Time now) override;
  [[nodiscard]] Duration GetBusyTime() const override { return writer_.GetBusyTime(); }

 private:
  // Runs `function` on the task thread.
  template <typename Function>
  [[nodiscard]] auto StartTask(Function function);
  void StartDueMeasurement();
  // Removes the first `size` bytes from `staged_`, and returns their write, padded to a block.
  [[nodiscard]] FileOperation TakeStagedBytes(std::size_t size);

  const std::filesystem::path directory_;
  const bool fsync_;
  std::uint64_t file_system_id_ = 0;
  DiskBudget budget_;
  Time measurement_time_{};  // The earliest for the next measurement of etcd's members.
  std::future<void> measurement_;
  FileDescriptor completion_event_;
  SharedChunkPool pool_{FileWriter::kBufferBytes,
                        fsync_ ? ChunkPool::PageSize::kContiguous : ChunkPool::PageSize::kNormal};
  FileWriter writer_{directory_, fsync_, completion_event_};
  TaskThread task_thread_;
  FileOperation staged_;
  SyncId started_sync_ = 0;
};

}  // namespace hulmesh
