#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <exception>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "io/file_descriptor.h"
#include "storage/store/disk.h"

namespace hulmesh {

// Between two checks of the data directory's files, and of its file system's free space.
inline constexpr Duration kDirectoryCheckInterval = std::chrono::seconds(1);

// Returns the result of open(2). It waits while the process or the system has no free descriptor,
// so the event loop must not call it.
[[nodiscard]] int OpenWithRetries(const std::filesystem::path& path, int flags);
// Returns a closed descriptor if the file is absent. A file system without direct I/O in blocks of
// kDiskBlockBytes uses its cache.
[[nodiscard]] FileDescriptor OpenDataFile(const std::filesystem::path& path, int mode,
                                          bool uses_direct_io);

// Its parts take effect in the order of the fields; each may be empty.
struct FileOperation {
  std::string name;
  std::uint64_t offset = 0;
  std::shared_ptr<std::uint8_t[]> buffer;  // Page-aligned.
  std::size_t size = 0;
  SyncId sync = 0;  // Covers all earlier operations.
  bool removes_file = false;
};

// Writes, syncs and removes the files of one directory in order, on a thread of its own. It fails
// if another program removes a file that it has written or watches.
// Measurements: journal/result-log.md and journal/disk-bandwidth.md.
class FileWriter {
 public:
  static constexpr std::size_t kBufferBytes = 128 << 10;
  static constexpr std::size_t kMinUnwrittenBytes = 512 << 10;

  // Signals `completion_event` when its thread has completed a sync, has ended a backlog or has
  // failed.
  FileWriter(std::filesystem::path directory, bool fsync, const FileDescriptor& completion_event);
  FileWriter(const FileWriter&) = delete;
  FileWriter& operator=(const FileWriter&) = delete;
  ~FileWriter();

  // A backlog begins at kMinUnwrittenBytes while `has_memory` refuses the size of the writes.
  void SetMemoryCheck(std::function<bool(std::size_t)> has_memory) {
    has_memory_ = std::move(has_memory);
  }
  // Requires that no operation has been submitted.
  void WatchFile(const std::string& name);
  // With `may_wait`, an idle thread may start it only together with later operations.
  void SubmitOperation(FileOperation operation, bool may_wait = false);
  // Visits those that may not have reached their file, oldest first.
  void VisitPendingOperations(const std::function<void(const FileOperation&)>& visit);
  // Makes the directory durable before the next file is written. Thread-safe.
  void MarkDirectoryChanged() { has_new_files_ = true; }
  // Throws the error of a failed operation.
  [[nodiscard]] SyncId PollSyncs();
  [[nodiscard]] bool IsBacklogged() const { return unwritten_bytes_ > max_unwritten_bytes_; }
  [[nodiscard]] Duration GetBusyTime() const { return busy_time_; }

 private:
  void RunThread();
  // Returns the first operations, as far as one write covers them. Requires the lock.
  void SelectBatch(std::vector<const FileOperation*>& batch) const;
  void RunBatch(std::span<const FileOperation* const> batch);
  void SwitchFile(const std::string& name);
  void WriteBuffers(std::span<const FileOperation* const> batch);
  void SyncFile();
  void CheckCurrentFile() const;
  void CheckFiles(std::span<const std::string> names) const;
  // Returns the watched files whose turn it is. Requires the lock.
  [[nodiscard]] std::vector<std::string> SelectCheckedFiles();
  void RemoveFile(const std::string& name);

  const std::filesystem::path directory_;
  const bool fsync_;
  const FileDescriptor& completion_event_;
  std::function<bool(std::size_t)> has_memory_;

  // The file that was written last. These belong to the thread.
  std::string file_name_;
  std::string file_path_;
  FileDescriptor file_;
  std::uint64_t file_inode_ = 0;
  bool has_unsynced_writes_ = false;

  std::atomic<bool> has_new_files_ = false;
  std::atomic<SyncId> completed_sync_ = 0;
  std::atomic<std::size_t> unwritten_bytes_ = 0;  // Of `operations_`; changes under the lock.
  std::atomic<std::size_t> max_unwritten_bytes_ = kMaxUnwrittenBytes;  // The same.
  std::atomic<Duration> busy_time_{};
  std::atomic<bool> has_failed_ = false;
  std::exception_ptr error_;  // Set before `has_failed_`.

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<FileOperation> operations_;  // The first ones may be in progress.
  std::set<std::string> watched_names_;   // After the first operation, they belong to the thread.
  std::string last_checked_name_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace hulmesh
