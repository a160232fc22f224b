#include "operations/cluster/state_changes.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "base/check.h"
#include "hulmesh/types.h"
#include "io/files.h"

namespace hulmesh {

namespace fs = std::filesystem;

void RequireOwner(const fs::path& root) {
  struct stat status {};
  CheckSystemCall(stat(root.c_str(), &status), "inspect {}", root.native());
  Require(status.st_uid == geteuid(),
          "state directory {} belongs to another user; run this command as uid={}", root.native(),
          status.st_uid);
}

FileDescriptor LockStateDirectory(const fs::path& root) {
  if (!fs::is_directory(root)) CreatePrivateDirectory(root);
  RequireOwner(root);
  if (fs::is_empty(root)) CreatePrivateDirectory(root);
  FileDescriptor lock(CheckSystemCall(open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                                      "open {}", root.native()));
  const fs::perms permissions = fs::status(root).permissions();
  Require((permissions & fs::perms::others_write) == fs::perms::none,
          "state directory {} is writable by all", root.native());
  if ((permissions & fs::perms::group_write) != fs::perms::none) {
    fs::permissions(root, fs::perms::group_write, fs::perm_options::remove);
  }
  Require<Unavailable>(flock(lock.Get(), LOCK_EX | LOCK_NB) == 0,
                       "another `hulmesh up`, `rotate`, `move-etcd` or `recover` is using state "
                       "directory {}",
                       root.native());
  return lock;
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
