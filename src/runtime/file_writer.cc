#include "runtime/file_writer.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <utility>

#include "base/check.h"
#include "io/clock.h"
#include "io/retry.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxBatchOperationCount = 16;
// A wake-up and a request each cost tens of microseconds, whatever their size.
constexpr std::size_t kMinWakeOperationCount = 4;
constexpr std::size_t kMaxCheckedFileCount = 64;  // In one interval.

std::size_t GetBufferBytes(const FileOperation& operation) {
  return operation.size == 0 ? 0 : std::max(operation.size, FileWriter::kBufferBytes);
}

}  // namespace

int OpenWithRetries(const std::filesystem::path& path, int flags) {
  int result = -1;
  RetryUntil(kNever, [&] {
    result = open(path.c_str(), flags | O_CLOEXEC, 0600);
    return result >= 0 || (errno != EMFILE && errno != ENFILE);
  });
  return result;
}

FileDescriptor OpenDataFile(const std::filesystem::path& path, int mode, bool uses_direct_io) {
  int result = OpenWithRetries(path, mode | (uses_direct_io ? O_DIRECT : 0));
  if (result < 0 && errno == EINVAL) result = OpenWithRetries(path, mode);
  if (result < 0 && errno == ENOENT) return {};
  FileDescriptor file(CheckSystemCall(result, "open {}", path.native()));
  // The flag is accepted even if the device needs a larger alignment than the log's blocks have.
  struct statx status {};
  if (uses_direct_io && statx(file.Get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) == 0 &&
      std::max(status.stx_dio_offset_align, status.stx_dio_mem_align) > kDiskBlockBytes) {
    CheckSystemCall(fcntl(file.Get(), F_SETFL, 0), "disable direct I/O for {}", path.native());
  }
  return file;
}

FileWriter::FileWriter(std::filesystem::path directory, bool fsync,
                       const FileDescriptor& completion_event)
    : directory_(std::move(directory)),
      fsync_(fsync),
      completion_event_(completion_event),
      thread_(&FileWriter::RunThread, this) {}

FileWriter::~FileWriter() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

void FileWriter::WatchFile(const std::string& name) {
  const std::lock_guard lock(mutex_);
  watched_names_.insert(name);
}

void FileWriter::SubmitOperation(FileOperation operation, bool may_wait) {
  if (has_failed_) return;
  const std::size_t byte_count = unwritten_bytes_ + GetBufferBytes(operation);
  const bool lacks_memory =
      byte_count > kMinUnwrittenBytes && has_memory_ && !has_memory_(byte_count);
  {
    const std::lock_guard lock(mutex_);
    const bool was_backlogged = IsBacklogged();
    max_unwritten_bytes_ = lacks_memory ? kMinUnwrittenBytes : kMaxUnwrittenBytes;
    unwritten_bytes_ += GetBufferBytes(operation);
    if (was_backlogged && !IsBacklogged()) eventfd_write(completion_event_.Get(), 1);
    operations_.push_back(std::move(operation));
    if (may_wait && !lacks_memory && operations_.size() < kMinWakeOperationCount) return;
  }
  has_work_.notify_one();
}

void FileWriter::VisitPendingOperations(const std::function<void(const FileOperation&)>& visit) {
  const std::lock_guard lock(mutex_);
  for (const FileOperation& operation : operations_) visit(operation);
}

SyncId FileWriter::PollSyncs() {
  if (has_failed_) std::rethrow_exception(error_);
  return completed_sync_;
}

void FileWriter::RunThread() {
  std::vector<const FileOperation*> batch;
  std::unique_lock lock(mutex_);
  for (Time check_time = ReadClock() + kDirectoryCheckInterval;;) {
    has_work_.wait_for(lock, check_time - ReadClock(),
                       [&] { return is_stopping_ || !operations_.empty(); });
    if (is_stopping_ && operations_.empty()) return;
    SelectBatch(batch);
    std::vector<std::string> checked_names;
    if (ReadClock() >= check_time) {
      check_time = ReadClock() + kDirectoryCheckInterval;
      checked_names = SelectCheckedFiles();
    }
    lock.unlock();
    try {
      if (!checked_names.empty()) CheckFiles(checked_names);
      if (!batch.empty()) RunBatch(batch);
    } catch (const IoError&) {
      error_ = std::current_exception();
      has_failed_ = true;
    }
    if (has_failed_ || (!batch.empty() && batch.back()->sync != 0)) {
      eventfd_write(completion_event_.Get(), 1);
    }
    if (has_failed_) return;
    lock.lock();
    const bool was_backlogged = IsBacklogged();
    for (const FileOperation* operation : batch) unwritten_bytes_ -= GetBufferBytes(*operation);
    if (was_backlogged && !IsBacklogged()) eventfd_write(completion_event_.Get(), 1);
    operations_.erase(operations_.begin(), operations_.begin() + std::ssize(batch));
  }
}

void FileWriter::SelectBatch(std::vector<const FileOperation*>& batch) const {
  batch.clear();
  if (operations_.empty()) return;
  batch.push_back(&operations_.front());
  while (batch.size() < std::min(operations_.size(), kMaxBatchOperationCount)) {
    const FileOperation& last = *batch.back();
    const FileOperation& next = operations_[batch.size()];
    if (last.size == 0 || last.sync != 0 || next.size == 0 || next.name != last.name ||
        next.offset != last.offset + last.size) {
      return;
    }
    batch.push_back(&next);
  }
}

void FileWriter::RunBatch(std::span<const FileOperation* const> batch) {
  const Time start_time = ReadClock();
  const FileOperation& last = *batch.back();
  if (last.size > 0) WriteBuffers(batch);
  if (last.sync != 0) SyncFile();
  if (last.removes_file) RemoveFile(last.name);
  busy_time_ = busy_time_.load() + (ReadClock() - start_time);
  if (last.sync != 0) completed_sync_ = last.sync;
}

// The previous file and the directory are synced now, since a step is going to wait for the next
// sync.
void FileWriter::SwitchFile(const std::string& name) {
  SyncFile();
  file_.Close();
  if (has_new_files_.exchange(false) && fsync_) {
    const FileDescriptor directory(CheckSystemCall(
        OpenWithRetries(directory_, O_RDONLY | O_DIRECTORY), "open {}", directory_.native()));
    CheckSystemCall(fsync(directory.Get()), "sync {}", directory_.native());
  }
  file_name_ = name;
  file_path_ = directory_ / name;
  file_ = OpenDataFile(file_path_, O_WRONLY, fsync_);
  if (!file_.IsOpen()) ThrowSystemError(ENOENT, "open " + file_path_);
  struct stat status {};
  CheckSystemCall(fstat(file_.Get(), &status), "query {}", file_path_);
  file_inode_ = status.st_ino;
  watched_names_.insert(name);
}

void FileWriter::WriteBuffers(std::span<const FileOperation* const> batch) {
  if (batch.front()->name != file_name_) SwitchFile(batch.front()->name);
  std::array<iovec, kMaxBatchOperationCount> vectors{};
  std::ranges::transform(batch, vectors.begin(), [](const FileOperation* operation) {
    return iovec{operation->buffer.get(), operation->size};
  });
  has_unsynced_writes_ = true;
  auto offset = static_cast<off_t>(batch.front()->offset);
  for (std::span rest = std::span(vectors).first(batch.size()); !rest.empty();) {
    std::size_t size =
        CheckSystemCall(pwritev(file_.Get(), rest.data(), static_cast<int>(rest.size()), offset),
                        "write {}", file_path_);
    offset += static_cast<off_t>(size);
    for (; !rest.empty() && size >= rest[0].iov_len; rest = rest.subspan(1)) {
      size -= rest[0].iov_len;
    }
    if (size > 0) {
      rest[0] = {static_cast<std::uint8_t*>(rest[0].iov_base) + size, rest[0].iov_len - size};
    }
  }
}

void FileWriter::SyncFile() {
  if (!std::exchange(has_unsynced_writes_, false)) return;
  if (fsync_) CheckSystemCall(fdatasync(file_.Get()), "sync {}", file_path_);
  CheckCurrentFile();
}

// A write to a deleted file succeeds, so the path must still lead to the file.
void FileWriter::CheckCurrentFile() const {
  struct stat status {};
  Require<IoError>(stat(file_path_.c_str(), &status) == 0 && status.st_ino == file_inode_,
                   "{} was removed or replaced while the node was writing it", file_path_);
}

// The copies in a file count until it is read, which an idle node never does.
void FileWriter::CheckFiles(std::span<const std::string> names) const {
  if (file_.IsOpen()) CheckCurrentFile();
  for (const std::string& name : names) {
    const std::filesystem::path path = directory_ / name;
    CheckSystemCall(access(path.c_str(), F_OK), "find {}", path.native());
  }
}

std::vector<std::string> FileWriter::SelectCheckedFiles() {
  std::vector<std::string> names;
  auto name = watched_names_.upper_bound(last_checked_name_);
  while (names.size() < std::min(watched_names_.size(), kMaxCheckedFileCount)) {
    if (name == watched_names_.end()) name = watched_names_.begin();
    last_checked_name_ = names.emplace_back(*name++);
  }
  return names;
}

void FileWriter::RemoveFile(const std::string& name) {
  watched_names_.erase(name);
  if (name == file_name_) {
    file_name_.clear();
    file_.Close();
    has_unsynced_writes_ = false;
  }
  const std::filesystem::path path = directory_ / name;
  if (unlink(path.c_str()) < 0 && errno != ENOENT) {
    ThrowSystemError(errno, "remove " + path.string());
  }
}

}  // namespace hulmesh
