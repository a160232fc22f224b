#pragma once

#include <limits>
#include <vector>

#include "dataplane/transport/link_counters.h"
#include "tools/workload/ideal_switch.h"
#include "tools/workload/offline_optimizer.h"
#include "tools/workload/step_tokens.h"
#include "tools/workload/torus_bound.h"
#include "topology/cluster_config.h"
#include "topology/network_view.h"

namespace hulmesh {

// The largest load ratio that Hulmesh promises on skewed traffic.
inline constexpr double kPromisedLoadRatio = 1.2;

inline constexpr double kUndefined = std::numeric_limits<double>::quiet_NaN();

[[nodiscard]] inline double DivideOrNan(double dividend, double divisor) {
  return divisor > 0 ? dividend / divisor : kUndefined;
}

// The part of a step before a link's capacity changed.
struct CapacityChange {
  LinkId link = 0;
  float previous_capacity = 0;
  double step_fraction = 0;  // The share of the step's duration that had passed.
  // The link's bytes from the start of the step to the change.
  std::uint64_t dispatch_bytes = 0;
  std::uint64_t combine_bytes = 0;
};

// `start` and `counts` are the link's counters at the start of the step and at the change.
[[nodiscard]] CapacityChange MakeCapacityChange(LinkId link, float previous_capacity,
                                                double step_fraction, const LinkByteCounts& start,
                                                const LinkByteCounts& counts);

// The bytes that one step wrote to each LinkId.
struct LinkTraffic {
  std::vector<std::uint64_t> dispatch_bytes;     // With control.
  std::vector<std::uint64_t> combine_bytes;      // With backups.
  std::uint64_t dispatch_record_count = 0;       // On all links.
  std::vector<CapacityChange> capacity_changes;  // In the order of time.

  // Appends the next LinkId, whose counters went from `start` to `end`.
  void AppendLink(const LinkByteCounts& start, const LinkByteCounts& end);
};

// A load is bytes over capacity, where a healthy link has capacity 1. Ratios are NaN if no token
// leaves its machine.
struct StepMetrics {
  SwitchLoads switch_loads;
  double dispatch_ratio = 0;
  double combine_ratio = 0;
  double load_ratio = 0;  // The larger of the two.
  double overlapped_ratio = 0;
  TorusBound bound;
  double achievable_ratio = kUndefined;  // If the offline optimizer has run; at most `load_ratio`.
  std::shared_ptr<const RoutingProblem>
      problem;              // The optimizer's input, until it has had its turn.
  LinkId busiest_link = 0;  // By load, with both phases added up.
  double busiest_link_load = 0;
  std::uint64_t busiest_link_bytes = 0;  // The most bytes on any link.
  std::uint64_t total_link_bytes = 0;
  double mean_link_bytes = 0;            // Over the links that are up.
  std::uint64_t routed_token_count = 0;  // Without padding, refused tokens and those of dead ranks.
  double links_per_token = 0;            // Over those tokens.
};

// `view` describes the end of the step. Each byte counts at the capacity that its link had when it
// was sent, or at the nominal one if the link was down. The switch and the bound have the mean
// capacities of the links that are up at the end. The caller clears refused tokens first.
[[nodiscard]] StepMetrics ComputeStepMetrics(const ClusterConfig& config,
                                             const Placement& placement, const NetworkView& view,
                                             const StepTokens& tokens, const LinkTraffic& traffic);

}  // namespace hulmesh
