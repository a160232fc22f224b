#include "runtime/file_disk.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/check.h"
#include "io/clock.h"
#include "io/files.h"
#include "storage/format/result_log_format.h"

namespace hulmesh {
namespace {

// All machines of a host may allocate at once, so each takes at most this fraction of the free
// space before it looks again.
constexpr std::int64_t kMaxConcurrentAllocationCount = 1024;
constexpr std::int64_t kMinAllocationStepBytes = 256 << 10;

Bytes ReadFileRange(const std::filesystem::path& path, std::uint64_t offset, std::size_t size,
                    bool uses_direct_io) {
  const FileDescriptor descriptor = OpenDataFile(path, O_RDONLY, uses_direct_io);
  if (!descriptor.IsOpen() || size == 0) return {};
  const std::uint64_t begin_offset = offset - offset % kDiskBlockBytes;
  const std::size_t capacity = RoundUpToBlock(offset + size) - begin_offset;
  const std::unique_ptr<std::uint8_t, decltype(&std::free)> buffer(
      static_cast<std::uint8_t*>(std::aligned_alloc(kDiskBlockBytes, capacity)), &std::free);
  if (!buffer) throw std::bad_alloc();
  std::size_t read_bytes = 0;
  for (std::size_t count = 1;
       count > 0 && read_bytes < capacity && read_bytes % kDiskBlockBytes == 0;) {
    count =
        CheckSystemCall(pread(descriptor.Get(), buffer.get() + read_bytes, capacity - read_bytes,
                              static_cast<off_t>(begin_offset + read_bytes)),
                        "read {}", path.native());
    read_bytes += count;
  }
  const std::size_t skipped_bytes = std::min(read_bytes, offset - begin_offset);
  return {buffer.get() + skipped_bytes, buffer.get() + std::min(read_bytes, skipped_bytes + size)};
}

void RewriteFile(const FileDescriptor& file, const std::filesystem::path& path) {
  Bytes buffer(FileWriter::kBufferBytes);
  for (off_t offset = 0;;) {
    const ssize_t size = CheckSystemCall(pread(file.Get(), buffer.data(), buffer.size(), offset),
                                         "read {}", path.native());
    if (size == 0) return;
    offset +=
        CheckSystemCall(pwrite(file.Get(), buffer.data(), size, offset), "write {}", path.native());
  }
}

// Makes all that can be read from the file durable. The previous process may have ended before a
// sync, or after one that has failed: its pages then stay in the cache, and no sync writes them.
void SyncExistingFile(const std::filesystem::path& path) {
  const FileDescriptor file = OpenDataFile(path, O_RDWR, /*uses_direct_io=*/true);
  if ((fcntl(file.Get(), F_GETFL) & O_DIRECT) == 0) RewriteFile(file, path);
  CheckSystemCall(fdatasync(file.Get()), "sync {}", path.native());
  // Some file systems accept O_DIRECT, and use their cache nevertheless.
  posix_fadvise(file.Get(), 0, 0, POSIX_FADV_DONTNEED);
}

// Returns an error number, or 0.
int GrowFile(const FileDescriptor& file, std::int64_t size, const DiskBudget& budget,
             AllocationPurpose purpose) {
  for (std::int64_t offset = 0;;) {
    const std::int64_t free_bytes = budget.QueryFreeBytes(purpose);
    if (free_bytes < size - offset) return ENOSPC;
    if (offset == size) return 0;
    const std::int64_t step_bytes =
        std::min(size - offset,
                 std::max(kMinAllocationStepBytes, free_bytes / kMaxConcurrentAllocationCount));
    if (const int error_number = posix_fallocate(file.Get(), offset, step_bytes))
      return error_number;
    offset += step_bytes;
  }
}

bool AllocateFile(const std::filesystem::path& path, std::uint64_t size, const DiskBudget& budget,
                  AllocationPurpose purpose) {
  const int descriptor = OpenWithRetries(path, O_RDWR | O_CREAT | O_EXCL);
  int error_number = errno;
  if (descriptor >= 0) {
    error_number =
        GrowFile(FileDescriptor(descriptor), static_cast<std::int64_t>(size), budget, purpose);
    if (error_number != 0) unlink(path.c_str());
  }
  if (error_number == ENOSPC || error_number == EDQUOT) return false;
  if (error_number != 0) ThrowSystemError(error_number, "create " + path.string());
  return true;
}

}  // namespace

FileDisk::FileDisk(std::filesystem::path directory, bool fsync, std::filesystem::path etcd_root)
    : directory_(std::move(directory)),
      fsync_(fsync),
      budget_(directory_, std::move(etcd_root)),
      completion_event_(
          CheckSystemCall(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an eventfd")) {
  CreatePrivateDirectory(directory_);
  struct stat status {};
  CheckSystemCall(stat(directory_.c_str(), &status), "query {}", directory_.native());
  file_system_id_ = status.st_dev;
  budget_.MeasureEtcdMembers();
  for (const FileDescription& file : FileDisk::ListFiles()) {
    if (ParseSegmentName(file.name)) writer_.WatchFile(file.name);
    if (fsync_) SyncExistingFile(directory_ / file.name);
  }
  if (!fsync_) return;
  SyncDirectory(directory_);
  SyncDirectory(directory_ / "..");
}

template <typename Function>
auto FileDisk::StartTask(Function function) {
  const auto task =
      std::make_shared<std::packaged_task<decltype(function())()>>(std::move(function));
  auto result = task->get_future();
  task_thread_.AddTask([this, task] {
    (*task)();
    eventfd_write(completion_event_.Get(), 1);
  });
  return result;
}

void FileDisk::ClearCompletionDescriptor() {
  eventfd_t count = 0;
  eventfd_read(completion_event_.Get(), &count);
}

std::vector<FileDescription> FileDisk::ListFiles() {
  std::vector<FileDescription> files;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    if (entry.is_regular_file()) files.push_back({entry.path().filename(), entry.file_size()});
  }
  if (error) ThrowSystemError(error.value(), "list " + directory_.string());
  return files;
}

std::future<Bytes> FileDisk::StartRead(const std::string& name, std::uint64_t offset,
                                       std::size_t size) {
  // The bytes that may not be in the file yet, with their offsets in the result.
  std::vector<std::pair<std::size_t, Bytes>> pending_parts;
  const auto copy_overlap = [&](const FileOperation& write) {
    const std::uint64_t begin = std::max(offset, write.offset);
    const std::uint64_t end = std::min(offset + size, write.offset + write.size);
    if (begin >= end || write.name != name) return;
    const std::uint8_t* bytes = write.buffer.get() + (begin - write.offset);
    pending_parts.emplace_back(begin - offset, Bytes(bytes, bytes + (end - begin)));
  };
  writer_.VisitPendingOperations(copy_overlap);
  copy_overlap(staged_);
  return StartTask([this, name, offset, size, parts = std::move(pending_parts)] {
    Bytes content = ReadFileRange(directory_ / name, offset, size, fsync_);
    for (const auto& [index, bytes] : parts) {
      if (index + bytes.size() <= content.size()) CopyBytes(bytes, &content[index]);
    }
    return content;
  });
}

std::uint64_t FileDisk::GetFreeBytes() {
  StartDueMeasurement();
  return std::max<std::int64_t>(budget_.QueryFreeBytes(AllocationPurpose::kResults), 0);
}

bool FileDisk::IsEtcdShortOfSpace() {
  StartDueMeasurement();
  return budget_.IsEtcdShortOfSpace();
}

void FileDisk::StartDueMeasurement() {
  if (ReadClock() < measurement_time_ || (measurement_.valid() && !IsFutureReady(measurement_))) {
    return;
  }
  measurement_time_ = ReadClock() + kDirectoryCheckInterval;
  measurement_ = StartTask([this] {
    // An old measurement counts etcd's growth twice, which matters only when space is short.
    if (budget_.IsEtcdShortOfSpace() ||
        std::cmp_less(budget_.QueryFreeBytes(AllocationPurpose::kResults), 3 * kEtcdPeakBytes)) {
      budget_.MeasureEtcdMembers();
    }
  });
}

std::future<bool> FileDisk::StartAllocation(const std::string& name, std::uint64_t size,
                                            AllocationPurpose purpose) {
  return StartTask([this, name, size, purpose] {
    const bool is_allocated = AllocateFile(directory_ / name, size, budget_, purpose);
    writer_.MarkDirectoryChanged();
    return is_allocated;
  });
}

void FileDisk::RemoveFile(const std::string& name) {
  if (staged_.name == name) staged_ = {};
  writer_.SubmitOperation({.name = name, .removes_file = true});
}

void FileDisk::SetWritePosition(const std::string& name, std::uint64_t offset) {
  HULMESH_CHECK(offset % kDiskBlockBytes == 0, "offset={} is not aligned", offset);
  if (staged_.size > 0) writer_.SubmitOperation(TakeStagedBytes(staged_.size));
  staged_.name = name;
  staged_.offset = offset;
}

void FileDisk::Write(ByteView head, ByteView tail) {
  for (ByteView bytes : {head, tail}) {
    while (!bytes.empty()) {
      if (staged_.buffer == nullptr) staged_.buffer = pool_.AllocateChunk();
      const std::size_t size = std::min(bytes.size(), FileWriter::kBufferBytes - staged_.size);
      CopyBytes(bytes.first(size), staged_.buffer.get() + staged_.size);
      staged_.size += size;
      bytes = bytes.subspan(size);
      if (staged_.size == FileWriter::kBufferBytes) {
        writer_.SubmitOperation(TakeStagedBytes(staged_.size));
      }
    }
  }
}

void FileDisk::WriteInPlace(std::shared_ptr<std::uint8_t[]> bytes, std::size_t size) {
  writer_.SubmitOperation({staged_.name, staged_.offset, std::move(bytes), size},
                          /*may_wait=*/true);
}

void FileDisk::StartWriteBack() {
  if (!fsync_ || IsBacklogged()) return;
  const std::size_t size = staged_.size - staged_.size % kDiskBlockBytes;
  if (size > 0) writer_.SubmitOperation(TakeStagedBytes(size));
}

SyncId FileDisk::StartSync(Time /*now*/) {
  FileOperation operation = TakeStagedBytes(staged_.size);
  operation.sync = ++started_sync_;
  writer_.SubmitOperation(std::move(operation));
  return started_sync_;
}

SyncId FileDisk::PollSyncs(Time /*now*/) { return writer_.PollSyncs(); }

FileOperation FileDisk::TakeStagedBytes(std::size_t size) {
  if (size == 0) return {};
  FileOperation write = std::move(staged_);
  staged_ = {write.name, write.offset + RoundUpToBlock(size)};
  Write({write.buffer.get() + size, write.size - size}, {});
  write.size = RoundUpToBlock(size);
  std::fill(write.buffer.get() + size, write.buffer.get() + write.size, 0);
  return write;
}

}  // namespace hulmesh
