#pragma once

#include <filesystem>

#include "io/file_descriptor.h"

namespace hulmesh {

// Creates the directory if needed, and excludes the other commands that start processes while the
// result is open. Throws Unavailable if one of them holds the lock.
[[nodiscard]] FileDescriptor LockStateDirectory(const std::filesystem::path& root);

// Swaps two directories of one file system atomically and durably. Throws IoError.
void ExchangeDirectories(const std::filesystem::path& first, const std::filesystem::path& second);

}  // namespace hulmesh
