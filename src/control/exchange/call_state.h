#pragma once

#include <optional>
#include <string>

#include "protocol/outcome.h"

// What the exchange tells the other components about its calls.
namespace hulmesh {

// This rank's part of one call.
struct SourceState {
  bool has_all_rows = false;
  bool are_tokens_finished = false;
  // Two-call mode: the barrier has passed, or each token is refused or has reached hosts that are
  // in the call. It becomes false again in a new epoch, and when such a host is lost.
  bool is_delivered = false;
  // Sealed, and confirmed by all holders in this epoch. In two-call mode, only after the barrier.
  std::optional<ResultSummary> confirmed;
  std::optional<Failure> failure;   // Final. The source has stopped, and the call must fail.
  std::uint32_t refused_count = 0;  // Valid once the tokens are finished.
  std::uint64_t digest = 0;         // The same, and only for a non-durable call.
  bool operator==(const SourceState&) const = default;
};

// The worker's progress with registry.placements.GetRequiredExperts.
struct ExpertLoadState {
  bool is_loaded = true;  // Also if there is no worker, or the change does not need it.
  std::string error;      // Of the latest load, if it failed.
};

}  // namespace hulmesh
