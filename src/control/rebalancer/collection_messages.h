#pragma once

#include <compare>
#include <variant>
#include <vector>

#include "base/serialization.h"

// The messages between the DemandCollectors of machines.
namespace hulmesh {

struct DemandQueryId {
  MachineId requester = 0;
  std::uint32_t number = 0;
  HULMESH_FIELDS(requester, number)
  auto operator<=>(const DemandQueryId&) const = default;
};

// To the root, and from there down the tree.
struct DemandQuery {
  DemandQueryId id;
  std::uint16_t layer = 0;
  bool needs_samples = false;
  HULMESH_FIELDS(id, layer, needs_samples)
};

// From a child, with the sums of its subtree.
struct DemandCounts {
  DemandQueryId id;
  float token_count = 0;
  std::vector<float> pick_counts;
  std::uint32_t sample_message_count = 0;
  HULMESH_FIELDS(id, token_count, pick_counts, sample_message_count)
};

// From the root to the requester.
struct DemandTotals {
  DemandCounts counts;
  HULMESH_FIELDS(counts)
};

struct DemandSamples {
  std::uint32_t number = 0;
  float token_count = 0;
  std::vector<ExpertId> expert_ids;
  HULMESH_FIELDS(number, token_count, expert_ids)
};

using DemandMessage = std::variant<DemandQuery, DemandCounts, DemandTotals, DemandSamples>;

}  // namespace hulmesh
