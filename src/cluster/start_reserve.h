#pragma once

#include "io/state_directory.h"

// A file that holds the disk space which a start needs for pid files and first records, so that a
// cluster also starts after another program has filled its disk.
namespace hulmesh {

// Gives the reserved space back to the file system.
void ReleaseStartReserve(const StateDirectory& state_directory);
// Does nothing if the disk is full.
void CreateStartReserve(const StateDirectory& state_directory);

}  // namespace hulmesh
