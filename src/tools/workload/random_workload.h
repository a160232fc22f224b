#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "tools/workload/workload.h"

// The workload whose seed draws everything: the torus, the skew, topics, batch sizes, the
// placement, and how strongly a token's experts depend on each other and on the previous token.
namespace hulmesh {

inline constexpr std::string_view kRandomWorkloadName = "random";

[[nodiscard]] WorkloadDefaults DrawRandomDefaults(std::uint64_t seed);
// Returns one row per layer.
[[nodiscard]] PlacementRows DrawRandomPlacement(std::uint64_t seed, const ClusterConfig& config);
// `token_count` is the mean batch size.
[[nodiscard]] std::unique_ptr<Workload> MakeRandomWorkload(std::uint64_t seed, int token_count,
                                                           const ClusterConfig& config);
// Returns the seed's choices, apart from the torus, as one line.
[[nodiscard]] std::string DescribeRandomScenario(std::uint64_t seed);

}  // namespace hulmesh
