#pragma once

#include <cstdint>

#include "base/types.h"

namespace hulmesh {

// Cumulative counters of the sending side of a network interface.
struct InterfaceCounters {
  std::uint64_t transmitted_bytes = 0;
  Duration busy_time{};  // Time spent transmitting those bytes.
  // What they need at the nominal rate of their moment. Counters may arrive after a change of it.
  Duration nominal_time{};
};

}  // namespace hulmesh
