#pragma once

#include "base/types.h"

// The constants that the source files of ResultLog share.
namespace hulmesh {

// A disk with less free space than this many segments may be shared with other machines, so it gets
// no larger and no earlier file than needed.
inline constexpr std::uint64_t kAmpleSpaceFactor = 16;
inline constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(250);
// After this time without a reservation, all spare space returns to the file system.
inline constexpr Duration kLogIdleTimeout = std::chrono::seconds(1);

}  // namespace hulmesh
