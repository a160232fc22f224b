#pragma once

#include "io/state_directory.h"

// Files that hold the disk space which a start needs for pid files, first records and etcd, so that
// a cluster also starts after another program has filled its disk.
namespace hulmesh {

// For each member: its next log file of 64 MB, and some growth of its database.
inline constexpr std::uint64_t kEtcdReserveBytes = 80 << 20;

// Gives the reserved space back to the file system.
void ReleaseStartReserve(const StateDirectory& state_directory);
// Does nothing if the disk is full.
void CreateStartReserve(const StateDirectory& state_directory);
// For a process that starts without `up`. Both release its reserve if the disk is full, and create
// it otherwise.
void UpdateNodeReserve(const StateDirectory& state_directory);
void UpdateEtcdReserves(const StateDirectory& state_directory);

}  // namespace hulmesh
