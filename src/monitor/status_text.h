#pragma once

#include <string>

#include "monitor/snapshot.h"

namespace hulmesh {

// Returns the output of `hulmesh status`: one screen, with the faults before the load.
[[nodiscard]] std::string FormatStatusText(const Snapshot& snapshot);

}  // namespace hulmesh
