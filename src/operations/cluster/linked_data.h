#pragma once

#include <exception>
#include <filesystem>

#include "io/state_directory.h"

// A directory of the machines or of etcd may be a symbolic link to another disk. A copy of the
// state directory then shares that data with the original. So the target of each link has one
// reference file for each state directory that has run with it, and only the last of those deletes
// the data.
namespace hulmesh {

// Adds a reference for each symbolic link on the way from the state directory to `data_path`.
// Ignores errors, since a process must start on a full disk.
void AddLinkedDataReferences(const StateDirectory& state_directory,
                             const std::filesystem::path& data_path);

// Precedes the removal of the state directory's data. Deletes its references, and each of its
// symbolic links whose target another state directory still uses. Returns the first error, after
// it has tried all links. Nothing may be deleted then, but the processes can be stopped.
[[nodiscard]] std::exception_ptr DetachLinkedData(const StateDirectory& state_directory);

}  // namespace hulmesh
