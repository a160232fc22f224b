#pragma once

#include <cstdint>

#include "base/types.h"

namespace hulmesh {

// Cumulative counters of the sending side of a network interface.
struct InterfaceCounters {
  std::uint64_t transmitted_bytes = 0;
  Duration busy_time{};  // Time spent transmitting those bytes.
};

}  // namespace hulmesh
