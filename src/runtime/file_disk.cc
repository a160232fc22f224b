#include "runtime/file_disk.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/check.h"
#include "io/files.h"

namespace hulmesh {
namespace {

constexpr std::size_t kBufferBytes = 128 << 10;
constexpr std::size_t kMaxFreeBufferCount = 2;
// Results leave this much of a file system to etcd, to logs and to the store's own metadata.
constexpr std::uint64_t kMaxHeadroomBytes = 512 << 20;
constexpr std::uint64_t kHeadroomDivisor = 16;

}  // namespace

FileDisk::FileDisk(std::filesystem::path directory, bool fsync)
    : directory_(std::move(directory)),
      fsync_(fsync),
      completion_event_(
          CheckSystemCall(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an eventfd")) {
  CreatePrivateDirectory(directory_);
  if (!fsync_) return;
  // The previous process may have ended between a write and its sync.
  for (const FileDescription& file : FileDisk::ListFiles()) {
    const std::filesystem::path path = directory_ / file.name;
    CheckSystemCall(fdatasync(OpenExistingFile(path, O_RDONLY).Get()), "sync {}", path.native());
  }
  SyncDirectory(directory_);
  SyncDirectory(directory_ / "..");
  writer_ = std::thread(&FileDisk::RunWriter, this);
}

FileDisk::~FileDisk() {
  if (!writer_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  writer_.join();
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

std::size_t FileDisk::ReadFile(const std::string& name, std::uint64_t offset,
                               std::span<std::uint8_t> output) {
  const std::filesystem::path path = directory_ / name;
  const FileDescriptor descriptor = OpenExistingFile(path, O_RDONLY);
  if (!descriptor.IsOpen() || output.empty()) return 0;
  std::deque<Operation> pending_writes;
  {
    const std::lock_guard lock(mutex_);
    pending_writes = operations_;
  }
  pending_writes.push_back(staged_);

  const std::uint64_t begin_offset = offset - offset % kDiskBlockBytes;
  const std::size_t capacity = RoundUpToBlock(offset + output.size()) - begin_offset;
  const Buffer buffer = AllocateBuffer(capacity);
  std::size_t size = 0;
  for (std::size_t count = 1; count > 0 && size < capacity && size % kDiskBlockBytes == 0;) {
    count = CheckSystemCall(pread(descriptor.Get(), buffer.get() + size, capacity - size,
                                  static_cast<off_t>(begin_offset + size)),
                            "read {}", path.native());
    size += count;
  }
  for (const Operation& write : pending_writes) {
    const std::uint64_t begin = std::max(begin_offset, write.offset);
    const std::uint64_t end = std::min(begin_offset + size, write.offset + write.size);
    if (begin >= end || write.file->path != path) continue;
    std::copy_n(write.buffer.get() + (begin - write.offset), end - begin,
                buffer.get() + (begin - begin_offset));
  }
  const std::size_t skipped_bytes = std::min(size, offset - begin_offset);
  size = std::min(size - skipped_bytes, output.size());
  std::copy_n(buffer.get() + skipped_bytes, size, output.data());
  return size;
}

std::uint64_t FileDisk::GetFreeBytes() {
  struct statvfs usage {};
  CheckSystemCall(statvfs(directory_.c_str(), &usage), "query the free space of {}",
                  directory_.native());
  const std::uint64_t free_bytes = usage.f_bavail * usage.f_frsize;
  return free_bytes - std::min({free_bytes, kMaxHeadroomBytes,
                                usage.f_blocks * usage.f_frsize / kHeadroomDivisor});
}

bool FileDisk::AllocateFile(const std::string& name, std::uint64_t size) {
  const std::filesystem::path path = directory_ / name;
  const int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC | O_CREAT | O_EXCL, 0600);
  int error_number = errno;
  if (descriptor >= 0) {
    error_number = posix_fallocate(FileDescriptor(descriptor).Get(), 0, static_cast<off_t>(size));
    if (error_number != 0) unlink(path.c_str());
  }
  if (error_number == ENOSPC || error_number == EDQUOT) return false;
  if (error_number != 0) ThrowSystemError(error_number, "create " + path.string());
  has_new_files_ = true;
  return true;
}

void FileDisk::RemoveFile(const std::string& name) {
  if (staged_.file && staged_.file->path.filename() == name) staged_ = {};
  SubmitOperation({.removed_path = directory_ / name});
}

void FileDisk::SetWritePosition(const std::string& name, std::uint64_t offset) {
  HULMESH_CHECK(offset % kDiskBlockBytes == 0, "offset={} is not aligned", offset);
  if (staged_.size > 0) SubmitOperation(TakeStagedBytes(staged_.size));
  staged_.offset = offset;
  if (staged_.file && staged_.file->path.native().ends_with("/" + name)) return;
  // These two are synced now, since a step is going to wait for the next StartSync.
  SubmitOperation({.syncs_file = true, .syncs_directory = std::exchange(has_new_files_, false)});
  const std::filesystem::path path = directory_ / name;
  FileDescriptor descriptor = OpenExistingFile(path, O_WRONLY);
  if (!descriptor.IsOpen()) ThrowSystemError(ENOENT, "open " + path.string());
  struct stat status {};
  CheckSystemCall(fstat(descriptor.Get(), &status), "query {}", path.native());
  staged_.file = std::make_shared<OpenFile>(OpenFile{path, std::move(descriptor), status.st_ino});
}

void FileDisk::Write(ByteView head, ByteView tail) {
  for (ByteView bytes : {head, tail}) {
    while (!bytes.empty()) {
      if (!staged_.buffer) {
        const std::lock_guard lock(mutex_);
        if (free_buffers_.empty()) free_buffers_.push_back(AllocateBuffer(kBufferBytes));
        staged_.buffer = std::move(free_buffers_.back());
        free_buffers_.pop_back();
      }
      const std::size_t size = std::min(bytes.size(), kBufferBytes - staged_.size);
      CopyBytes(bytes.first(size), staged_.buffer.get() + staged_.size);
      staged_.size += size;
      bytes = bytes.subspan(size);
      if (staged_.size == kBufferBytes) SubmitOperation(TakeStagedBytes(kBufferBytes));
    }
  }
}

void FileDisk::StartWriteBack() {
  if (!fsync_) return;
  const std::size_t size = staged_.size - staged_.size % kDiskBlockBytes;
  if (size > 0) SubmitOperation(TakeStagedBytes(size));
}

SyncId FileDisk::StartSync(Time /*now*/) {
  Operation operation = TakeStagedBytes(staged_.size);
  operation.syncs_file = true;
  operation.completed_sync = ++started_sync_;
  SubmitOperation(std::move(operation));
  return started_sync_;
}

SyncId FileDisk::PollSyncs(Time /*now*/) {
  if (has_failed_) std::rethrow_exception(error_);
  return completed_sync_;
}

FileDisk::Buffer FileDisk::AllocateBuffer(std::size_t size) {
  void* memory = std::aligned_alloc(kDiskBlockBytes, size);
  if (memory == nullptr) throw std::bad_alloc();
  return {static_cast<std::uint8_t*>(memory), &std::free};
}

// Direct I/O also keeps a restarted node from reading cached pages whose sync has failed.
FileDescriptor FileDisk::OpenExistingFile(const std::filesystem::path& path, int mode) const {
  const int result = open(path.c_str(), mode | O_CLOEXEC);
  if (result < 0 && errno == ENOENT) return {};
  FileDescriptor descriptor(CheckSystemCall(result, "open {}", path.native()));
  // A file system without direct I/O rejects the flag, and fdatasync then does the writing.
  if (fsync_) fcntl(descriptor.Get(), F_SETFL, O_DIRECT);
  return descriptor;
}

FileDisk::Operation FileDisk::TakeStagedBytes(std::size_t size) {
  if (size == 0) return {};
  Operation write = std::move(staged_);
  staged_ = {write.file, write.offset + RoundUpToBlock(size)};
  Write({write.buffer.get() + size, write.size - size}, {});
  write.size = RoundUpToBlock(size);
  std::fill(write.buffer.get() + size, write.buffer.get() + write.size, 0);
  return write;
}

void FileDisk::SubmitOperation(Operation operation) {
  if (!fsync_) {
    RunOperation(operation);
    if (operation.buffer) free_buffers_.push_back(std::move(operation.buffer));
    return;
  }
  {
    const std::lock_guard lock(mutex_);
    operations_.push_back(std::move(operation));
  }
  has_work_.notify_one();
}

void FileDisk::RunWriter() {
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [&] { return is_stopping_ || !operations_.empty(); });
    if (operations_.empty()) return;
    Operation operation = operations_.front();
    lock.unlock();
    try {
      RunOperation(operation);
    } catch (const IoError&) {
      error_ = std::current_exception();
      has_failed_ = true;
    }
    if (has_failed_ || operation.completed_sync != 0) eventfd_write(completion_event_.Get(), 1);
    if (has_failed_) return;
    lock.lock();
    operations_.pop_front();
    if (operation.buffer && free_buffers_.size() < kMaxFreeBufferCount) {
      free_buffers_.push_back(std::move(operation.buffer));
    }
  }
}

void FileDisk::RunOperation(const Operation& operation) {
  for (std::size_t size = 0; size < operation.size;) {
    size +=
        CheckSystemCall(pwrite(operation.file->descriptor.Get(), operation.buffer.get() + size,
                               operation.size - size, static_cast<off_t>(operation.offset + size)),
                        "write {}", operation.file->path.native());
  }
  if (operation.size > 0) written_file_ = operation.file;
  if (operation.syncs_file && written_file_) SyncWrittenFile();
  if (operation.syncs_directory && fsync_) SyncDirectory(directory_);
  if (operation.completed_sync != 0) completed_sync_ = operation.completed_sync;
  if (const std::filesystem::path& path = operation.removed_path; !path.empty()) {
    if (written_file_ && written_file_->path == path) written_file_.reset();
    if (unlink(path.c_str()) < 0 && errno != ENOENT) {
      ThrowSystemError(errno, "remove " + path.string());
    }
  }
}

// A write to a deleted file succeeds, so the path must still lead to the file.
void FileDisk::SyncWrittenFile() {
  const std::shared_ptr<OpenFile> file = std::move(written_file_);
  const std::string& path = file->path.native();
  if (fsync_) CheckSystemCall(fdatasync(file->descriptor.Get()), "sync {}", path);
  struct stat status {};
  Require<IoError>(stat(path.c_str(), &status) == 0 && status.st_ino == file->inode,
                   "{} was removed or replaced while the node was writing it", path);
}

}  // namespace hulmesh
