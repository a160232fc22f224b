#pragma once

#include "io/state_directory.h"

namespace hulmesh {

// Returns when each node of this host serves, with all its links and all machines, in one epoch.
// Throws Error if a process of this host ends, or after `timeout`, naming what is missing.
void WaitUntilServing(const StateDirectory& state_directory, Duration timeout);

}  // namespace hulmesh
