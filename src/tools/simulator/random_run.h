#pragma once

#include <array>
#include <optional>
#include <ostream>
#include <string>

#include "tools/workload/step_record.h"

namespace hulmesh {

struct RandomRunResult {
  std::string violation;  // Empty if all promises were kept.
  std::string setup;
  std::uint64_t event_count = 0;
  std::uint64_t fault_count = 0;
  std::uint64_t epoch_count = 0;
  std::uint64_t process_count = 0;    // Clients and workers.
  std::uint64_t placement_count = 0;  // Changes that took effect.
  std::uint64_t early_output_count = 0;
  std::uint64_t committed_step_count = 0;
  std::uint64_t failed_step_count = 0;
  TokenCounts tokens;
  double virtual_seconds = 0;

  bool operator==(const RandomRunResult&) const = default;
};

// Simulates a random cluster with random clients and faults, and checks the promises and the
// recovery. The result depends only on `seed`, `shape` and the build. `trace` may be nullptr.
[[nodiscard]] RandomRunResult RunRandomSeed(std::uint64_t seed,
                                            std::optional<std::array<int, 3>> shape,
                                            std::ostream* trace);

}  // namespace hulmesh
