#pragma once

#include <filesystem>

#include "base/types.h"
#include "io/file_descriptor.h"

namespace hulmesh {

// Throws InvalidArgument unless the caller owns the directory. The owner could not use the files or
// stop the processes of another user, such as root.
void RequireOwner(const std::filesystem::path& root);

// Excludes the other commands that start processes. Its file, which only the owner can open, exists
// while the lock is held, and after its holder was killed.
class StateLock {
 public:
  // Creates the directory if needed, and leaves only its owner able to write it. Throws Unavailable
  // if another command holds the lock for `timeout`.
  explicit StateLock(std::filesystem::path root, Duration timeout = {});
  StateLock(const StateLock&) = delete;
  StateLock& operator=(const StateLock&) = delete;
  ~StateLock();

  [[nodiscard]] const FileDescriptor& GetDescriptor() const { return file_; }

 private:
  std::filesystem::path root_;
  FileDescriptor file_;
};
[[nodiscard]] std::filesystem::path GetStateLockPath(const std::filesystem::path& root);
// Returns false once the file of `lock_descriptor` is deleted, and so excludes no command.
[[nodiscard]] bool IsStateLockCurrent(const std::filesystem::path& root, int lock_descriptor);

// Deletes `path` and its content, if it exists. A mount point and its ancestors are only emptied.
// Throws std::filesystem::filesystem_error.
void RemoveDirectoryTree(const std::filesystem::path& path);

// Swaps two directories of one file system atomically and durably. Throws IoError.
void ExchangeDirectories(const std::filesystem::path& first, const std::filesystem::path& second);

}  // namespace hulmesh
