#pragma once

#include <chrono>

#include "topology/topology.h"

namespace hulmesh {

struct SocketRooflineOptions {
  std::size_t write_bytes = 256 << 10;
  Duration duration = std::chrono::seconds(1);
};

// Returns the bytes per second, summed over all directed links, that this host moves through
// loopback TCP when one process per machine answers each received byte with a cache-hot one and
// does nothing else. Forks, so it starts faster before the caller has allocated much memory.
// Throws Error.
[[nodiscard]] double MeasureSocketRoofline(const Topology& topology,
                                           const SocketRooflineOptions& options = {});

}  // namespace hulmesh
