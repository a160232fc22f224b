#pragma once

#include "base/types.h"

namespace hulmesh {

// When a rank's call started, had finished its tokens, and had all its copies confirmed, on its
// node's clock.
struct CallTimes {
  Time start{};
  Time tokens{};
  Time confirmation{};
};

}  // namespace hulmesh
