#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>

#include "storage/store/disk.h"

namespace hulmesh {

// A Disk in memory with fault injection, for tests and the simulator. A copy is a snapshot.
class MemoryDisk final : public Disk {
 public:
  [[nodiscard]] std::string GetName() const override { return "in memory"; }
  [[nodiscard]] std::vector<FileDescription> ListFiles() override;
  // All futures are ready at once, unless the disk is stalled.
  [[nodiscard]] std::future<Bytes> StartRead(const std::string& name, std::uint64_t offset,
                                             std::size_t size) override;
  [[nodiscard]] std::uint64_t GetFileSystemId() const override { return file_system_id_; }
  [[nodiscard]] std::uint64_t GetFreeBytes() override;
  [[nodiscard]] bool IsEtcdShortOfSpace() override { return is_etcd_short_of_space_; }
  [[nodiscard]] std::uint64_t GetMaxFileBytes() const override { return UINT64_MAX; }
  [[nodiscard]] std::future<bool> StartAllocation(const std::string& name, std::uint64_t size,
                                                  AllocationPurpose purpose) override;
  void RemoveFile(const std::string& name) override;
  void SetWritePosition(const std::string& name, std::uint64_t offset) override;
  void Write(ByteView head, ByteView tail) override;
  void WriteInPlace(std::shared_ptr<std::uint8_t[]> bytes, std::size_t size) override {
    Write({bytes.get(), size}, {});
  }
  void StartWriteBack() override { ++write_back_count_; }
  [[nodiscard]] bool IsBacklogged() const override { return unwritten_bytes_ > kMaxUnwrittenBytes; }
  SyncId StartSync(Time now) override;
  [[nodiscard]] SyncId PollSyncs(Time now) override;
  [[nodiscard]] Duration GetBusyTime() const override { return busy_time_; }

  // A sync completes this long after its start, and not before an earlier one.
  void SetSyncDelay(Duration delay) { sync_delay_ = delay; }
  // Models the completion of a write that has taken `duration`.
  void AddBusyTime(Duration duration) { busy_time_ += duration; }
  // Returns when PollSyncs has a new result, or kNever. The node must be polled then.
  [[nodiscard]] Time GetNextCompletionTime() const;
  // Without durable syncs, as with --no-fsync, a power loss can undo any write.
  void SetSyncsDurable(bool are_durable) { are_syncs_durable_ = are_durable; }
  // A failing sync makes PollSyncs throw. With `keeps_writes`, its writes stay readable without
  // being durable, as in Linux's page cache. Otherwise they are lost, as with direct I/O.
  void SetSyncFailure(bool fails, bool keeps_writes = true) {
    fails_syncs_ = fails;
    keeps_failed_writes_ = keeps_writes;
  }
  // Allocations that would raise the total size of the files above `capacity_bytes` fail. Those
  // that are not for results may exceed it by `headroom_bytes`.
  void SetCapacity(std::size_t capacity_bytes, std::size_t headroom_bytes = 0) {
    capacity_bytes_ = capacity_bytes;
    headroom_bytes_ = headroom_bytes;
  }
  void SetEtcdShortOfSpace(bool is_short) { is_etcd_short_of_space_ = is_short; }
  void SetFileSystemId(std::uint64_t id) { file_system_id_ = id; }
  // While the disk is stalled, no read, write, allocation or sync completes.
  void SetStalled(bool is_stalled);

  // Models the end of the process: the writes since the last StartSync are lost, and the other
  // writes stay readable.
  void EndProcess();
  // Models a power loss: each sector that no complete sync covers keeps or loses its new content at
  // random, and a file that was never synced may disappear.
  void LoseUnsyncedData(std::mt19937_64& random);
  // Models the worst power loss.
  void LoseAllUnsyncedData();
  // Inverts one random bit in the written part of each file, with the given probability.
  void CorruptFiles(double probability, std::mt19937_64& random);
  // Creates or replaces a durable file.
  void SetFile(const std::string& name, Bytes content);

  [[nodiscard]] std::size_t GetUsedBytes() const { return used_bytes_; }
  [[nodiscard]] std::size_t GetUnwrittenBytes() const { return unwritten_bytes_; }
  [[nodiscard]] std::uint64_t GetWriteBackCount() const { return write_back_count_; }
  [[nodiscard]] std::uint64_t GetSyncCount() const { return started_sync_; }

 private:
  struct File {
    Bytes content;  // Zeros follow up to `size`.
    std::size_t size = 0;
    SyncId creation_sync = 0;  // The sync that makes the directory entry durable.
  };
  struct UnsyncedWrite {
    SyncId sync = 0;  // The first that covers it.
    std::string name;
    std::size_t offset = 0;
    std::size_t size = 0;
    Bytes previous_content;  // Zeros follow up to `size`.
  };
  struct PendingSync {
    Time start_time{};
    Time completion_time{};
  };

  template <typename Result>
  [[nodiscard]] std::future<Result> MakeFuture(Result result);
  void UndoWrite(const UnsyncedWrite& write, std::size_t begin_offset, std::size_t end_offset);
  void UndoWritesAfter(SyncId sync);
  void RemoveUnsyncedFiles(const std::function<bool()>& should_remove);

  std::map<std::string, File> files_;
  std::string write_name_;
  std::size_t write_offset_ = 0;
  std::deque<UnsyncedWrite> unsynced_writes_;
  std::deque<PendingSync> pending_syncs_;  // Those after `completed_sync_`.
  SyncId started_sync_ = 0;
  std::uint64_t write_back_count_ = 0;
  SyncId completed_sync_ = 0;
  SyncId durable_sync_ = 0;
  Duration sync_delay_{};
  Duration busy_time_{};
  bool are_syncs_durable_ = true;
  bool fails_syncs_ = false;
  bool keeps_failed_writes_ = true;
  std::size_t capacity_bytes_ = std::size_t{1} << 60U;
  std::size_t headroom_bytes_ = 0;
  std::size_t used_bytes_ = 0;
  std::size_t unwritten_bytes_ = 0;
  std::uint64_t file_system_id_ = 0;
  bool is_etcd_short_of_space_ = false;
  bool is_stalled_ = false;
  std::vector<std::function<void()>> stalled_completions_;
};

}  // namespace hulmesh
