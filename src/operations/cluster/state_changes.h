#pragma once

#include <filesystem>

#include "io/file_descriptor.h"

namespace hulmesh {

// Throws InvalidArgument unless the caller owns the directory. The owner could not use the files or
// stop the processes of another user, such as root.
void RequireOwner(const std::filesystem::path& root);

// Creates the directory if needed, leaves only its owner able to write it, and excludes the other
// commands that start processes while the result is open. Throws Unavailable if one of them holds
// the lock.
[[nodiscard]] FileDescriptor LockStateDirectory(const std::filesystem::path& root);

// Deletes `path` and its content, if it exists. A mount point and its ancestors are only emptied.
// Throws std::filesystem::filesystem_error.
void RemoveDirectoryTree(const std::filesystem::path& path);

// Swaps two directories of one file system atomically and durably. Throws IoError.
void ExchangeDirectories(const std::filesystem::path& first, const std::filesystem::path& second);

}  // namespace hulmesh
