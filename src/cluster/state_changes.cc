#include "cluster/state_changes.h"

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

FileDescriptor LockStateDirectory(const fs::path& root) {
  if (!fs::is_directory(root) || fs::is_empty(root)) CreatePrivateDirectory(root);
  FileDescriptor lock(CheckSystemCall(open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                                      "open {}", root.native()));
  struct stat status {};
  CheckSystemCall(fstat(lock.Get(), &status), "inspect {}", root.native());
  Require(status.st_uid == geteuid() && (status.st_mode & S_IWOTH) == 0,
          "state directory {} belongs to another user or is writable by all", root.native());
  Require<Unavailable>(flock(lock.Get(), LOCK_EX | LOCK_NB) == 0,
                       "another `hulmesh up`, `rotate`, `move-etcd` or `recover` is using state "
                       "directory {}",
                       root.native());
  return lock;
}

void ExchangeDirectories(const fs::path& first, const fs::path& second) {
  CheckSystemCall(renameat2(AT_FDCWD, first.c_str(), AT_FDCWD, second.c_str(), RENAME_EXCHANGE),
                  "exchange {} and {}", first.native(), second.native());
  SyncDirectory(first.parent_path());
  SyncDirectory(second.parent_path());
}

}  // namespace hulmesh
