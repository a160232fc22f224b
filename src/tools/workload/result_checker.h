#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/machine_set.h"
#include "tools/workload/step_record.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// What the injected faults allow in one step. Without a fault in flight the two sets are equal, and
// then they determine the refusals exactly.
struct MemberBounds {
  MachineSet certain;   // Members throughout the step.
  MachineSet possible;  // Members at any moment of it.
};

// The inputs and results of one rank in one step.
struct RankExchange {
  MachineId rank = 0;
  int layer = 0;
  ByteView rows;                            // [token_count] dispatch rows.
  std::span<const ExpertId> expert_ids;     // [token_count, top_k]
  std::span<const float> weights;           // [token_count, top_k]
  std::span<const std::uint16_t> output;    // [token_count, hidden_size]
  std::span<const SlotMask> refused_slots;  // [token_count]
  // Those that may also have been in use during the step.
  std::span<const std::shared_ptr<const Placement>> other_placements;
};

struct CheckResult {
  TokenCounts counts;
  std::uint64_t unexplained_refusal_count = 0;  // Part of `counts.refused_count`.
  std::string first_error;                      // Describes one mismatch or unexplained refusal.

  CheckResult& operator+=(const CheckResult& other);
};

// Writes the BF16 output that an expert has for a dispatch row. Thread-safe.
using ExpertOracle = std::function<void(int layer, int expert, const std::uint8_t* row,
                                        std::span<std::uint16_t> output)>;

[[nodiscard]] ExpertOracle MakeBuiltinOracle(const ClusterConfig& config);

// Compares each token's result with the exact sum of its terms. A token is also a mismatch if
// it has a result or a refusal that omits an expert with no possible host, or if its refused row is
// not NaN. A refusal is unexplained if it names an expert with a certain host. Thread-safe.
[[nodiscard]] CheckResult CheckRankResults(const ClusterConfig& config, const Placement& placement,
                                           const MemberBounds& members,
                                           const RankExchange& exchange,
                                           const ExpertOracle& oracle);

}  // namespace hulmesh
