#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "tools/simulator/random_run.h"

namespace hulmesh {

struct CampaignOptions {
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1;
  int thread_count = 1;
  std::optional<std::array<int, 3>> shape;
  std::ostream* trace = nullptr;  // Requires one seed.
};

struct CampaignResult {
  std::uint64_t seed_count = 0;
  std::uint64_t violation_count = 0;
  RandomRunResult totals;  // Only the numbers are set.

  [[nodiscard]] std::string FormatSummary() const;
};

// Sets the seeds from "7" or from the inclusive range "0-999". Throws InvalidArgument.
void ParseSeedRange(std::string_view text, CampaignOptions& options);

// Runs each seed once. `on_violation` is called by one thread at a time. If a failed check aborts
// the process, the seed is written to standard error first.
[[nodiscard]] CampaignResult RunCampaign(
    const CampaignOptions& options,
    const std::function<void(std::uint64_t seed, const RandomRunResult&)>& on_violation);

}  // namespace hulmesh
