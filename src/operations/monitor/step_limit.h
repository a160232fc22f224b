#pragma once

#include <nlohmann/json_fwd.hpp>

#include "protocol/step_timing.h"

namespace hulmesh {

// Returns the fields `limit`, `waited_for` and `phase_seconds` of a committed step, whose
// transaction in etcd took `commit_time`.
[[nodiscard]] nlohmann::json DescribeStepLimit(const StepTiming& timing, Microseconds commit_time);

}  // namespace hulmesh
