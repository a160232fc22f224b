#pragma once

#include <span>

#include "protocol/cluster_status.h"

namespace hulmesh {

struct ComputeSpeeds {
  bool is_bound = false;  // The experts of some machine limit the steps.
  std::uint32_t median_row_nanoseconds = 0;
  MachineSet slow_hosts;  // They limit the steps, and are much slower than the median.
};

// `loads` has one entry per machine.
[[nodiscard]] ComputeSpeeds EstimateComputeSpeeds(std::span<const ComputeLoad> loads);

}  // namespace hulmesh
