#include "operations/cluster/state_changes.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "base/check.h"
#include "hulmesh/types.h"
#include "io/files.h"
#include "io/retry.h"
#include "operations/cluster/start_reserve.h"

namespace hulmesh {

namespace fs = std::filesystem;

void RequireOwner(const fs::path& root) {
  struct stat status {};
  CheckSystemCall(stat(root.c_str(), &status), "inspect {}", root.native());
  Require(status.st_uid == geteuid(),
          "state directory {} belongs to another user; run this command as uid={}", root.native(),
          status.st_uid);
}

fs::path GetStateLockPath(const fs::path& root) { return root / "commands.lock"; }

bool IsStateLockCurrent(const fs::path& root, int lock_descriptor) {
  struct stat locked {};
  struct stat current {};
  return fstat(lock_descriptor, &locked) == 0 &&
         stat(GetStateLockPath(root).c_str(), &current) == 0 && current.st_ino == locked.st_ino;
}

StateLock::StateLock(fs::path root, Duration timeout) : root_(std::move(root)) {
  if (!fs::is_directory(root_)) CreatePrivateDirectory(root_);
  RequireOwner(root_);
  if (fs::is_empty(root_)) CreatePrivateDirectory(root_);
  const fs::perms permissions = fs::status(root_).permissions();
  Require((permissions & fs::perms::others_write) == fs::perms::none,
          "state directory {} is writable by all", root_.native());
  if ((permissions & fs::perms::group_write) != fs::perms::none) {
    fs::permissions(root_, fs::perms::group_write, fs::perm_options::remove);
  }
  // A client group can open the directory itself, and could thus lock it.
  const fs::path path = GetStateLockPath(root_);
  const auto try_lock = [&] {
    const auto open_file = [&] { return open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600); };
    int descriptor = open_file();
    // On XFS, even an empty file needs free blocks.
    if (descriptor < 0 && (errno == ENOSPC || errno == EDQUOT)) {
      ReleaseStartReserve(StateDirectory(root_));
      descriptor = open_file();
    }
    file_ = FileDescriptor(CheckSystemCall(descriptor, "open {}", path.native()));
    // The previous holder may have deleted the file.
    return flock(file_.Get(), LOCK_EX | LOCK_NB) == 0 && IsStateLockCurrent(root_, file_.Get());
  };
  Require<Unavailable>(RetryUntil(ReadClock() + timeout, try_lock),
                       "another `hulmesh up`, `rotate`, `move-etcd` or `recover`, or the `hulmesh "
                       "down --guard` of an interrupted `up`, is using state directory {}",
                       root_.native());
}

StateLock::~StateLock() {
  if (IsStateLockCurrent(root_, file_.Get())) unlink(GetStateLockPath(root_).c_str());
}

namespace {

// Returns false if `path` remains, because it is or has a mount point.
bool TryRemoveDirectoryTree(const fs::path& path) {
  bool is_empty = true;
  if (fs::is_directory(fs::symlink_status(path))) {
    // Only root can list the one of a file system.
    if (path.filename() == "lost+found" && access(path.c_str(), R_OK) != 0) return false;
    for (const auto& entry : fs::directory_iterator(path)) {
      is_empty &= TryRemoveDirectoryTree(entry.path());
    }
  }
  std::error_code error;
  if (is_empty) fs::remove(path, error);
  if (error && error != std::errc::device_or_resource_busy) {
    throw fs::filesystem_error("cannot remove", path, error);
  }
  return is_empty && !error;
}

}  // namespace

void RemoveDirectoryTree(const fs::path& path) { TryRemoveDirectoryTree(path); }

void ExchangeDirectories(const fs::path& first, const fs::path& second) {
  CheckSystemCall(renameat2(AT_FDCWD, first.c_str(), AT_FDCWD, second.c_str(), RENAME_EXCHANGE),
                  "exchange {} and {}", first.native(), second.native());
  SyncDirectory(first.parent_path());
  SyncDirectory(second.parent_path());
}

}  // namespace hulmesh
