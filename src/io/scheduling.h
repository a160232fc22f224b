#pragma once

#include "base/types.h"

namespace hulmesh {

// The shortest time slice that Linux grants.
inline constexpr Duration kShortTimeSlice = std::chrono::microseconds(100);

// Sets the calling thread's time slice, or with 0 restores the default. A thread with a short one
// preempts others when it wakes up, and gives up only that much CPU time when it yields. Linux
// honors it from 6.12 on. It affects only speed, so a refusal is ignored.
void SetTimeSlice(Duration time_slice);

}  // namespace hulmesh
