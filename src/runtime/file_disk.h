#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <exception>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "io/file_descriptor.h"
#include "store/disk.h"

namespace hulmesh {

// A directory of real files. With `fsync`, a thread writes them with direct I/O and syncs them.
// Without, the caller's thread writes to the page cache. Measurements: journal/result-log.md.
class FileDisk final : public Disk {
 public:
  // Creates `directory` if it is absent.
  FileDisk(std::filesystem::path directory, bool fsync);
  FileDisk(const FileDisk&) = delete;
  FileDisk& operator=(const FileDisk&) = delete;
  ~FileDisk() override;

  // Becomes readable when PollSyncs has a new result. Clear it before that call.
  [[nodiscard]] const FileDescriptor& GetCompletionDescriptor() const { return completion_event_; }
  void ClearCompletionDescriptor();

  [[nodiscard]] std::string GetName() const override { return directory_; }
  std::vector<FileDescription> ListFiles() override;
  std::size_t ReadFile(const std::string& name, std::uint64_t offset,
                       std::span<std::uint8_t> output) override;
  std::uint64_t GetFreeBytes() override;
  bool AllocateFile(const std::string& name, std::uint64_t size) override;
  void RemoveFile(const std::string& name) override;
  void SetWritePosition(const std::string& name, std::uint64_t offset) override;
  void Write(ByteView head, ByteView tail) override;
  void StartWriteBack() override;
  SyncId StartSync(Time now) override;
  SyncId PollSyncs(Time now) override;

 private:
  struct OpenFile {
    std::filesystem::path path;
    FileDescriptor descriptor;
    std::uint64_t inode = 0;
  };
  // Aligned for direct I/O.
  using Buffer = std::shared_ptr<std::uint8_t>;
  // Its parts take effect in the order of the fields; each may be empty.
  struct Operation {
    std::shared_ptr<OpenFile> file;
    std::uint64_t offset = 0;
    Buffer buffer;
    std::size_t size = 0;
    bool syncs_file = false;
    bool syncs_directory = false;
    SyncId completed_sync = 0;
    std::filesystem::path removed_path;
  };

  [[nodiscard]] static Buffer AllocateBuffer(std::size_t size);
  // Returns a closed descriptor if the file is absent.
  [[nodiscard]] FileDescriptor OpenExistingFile(const std::filesystem::path& path, int mode) const;
  // Removes the first `size` bytes from `staged_`, and returns their write, padded to a block.
  [[nodiscard]] Operation TakeStagedBytes(std::size_t size);
  void SubmitOperation(Operation operation);
  void RunWriter();
  void RunOperation(const Operation& operation);
  void SyncWrittenFile();

  const std::filesystem::path directory_;
  const bool fsync_;
  FileDescriptor completion_event_;
  Operation staged_;
  SyncId started_sync_ = 0;
  bool has_new_files_ = false;
  std::shared_ptr<OpenFile> written_file_;  // It has unsynced writes. Owned by the writer.
  std::atomic<SyncId> completed_sync_ = 0;
  std::atomic<bool> has_failed_ = false;
  std::exception_ptr error_;  // Set before `has_failed_`.

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<Operation> operations_;  // The first may be in progress.
  std::vector<Buffer> free_buffers_;
  bool is_stopping_ = false;
  std::thread writer_;
};

}  // namespace hulmesh
