#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/types.h"
#include "routing/planner.h"
#include "routing/weight_controller.h"
#include "topology/cluster_config.h"
#include "topology/network_view.h"

namespace hulmesh {

// The traffic of one step. The byte vectors have one entry per LinkId.
struct PlannedTraffic {
  std::vector<std::uint64_t> dispatch_bytes;  // With reports, guidance and telemetry.
  std::vector<std::uint64_t> combine_bytes;   // With backups.
  std::uint64_t token_count = 0;              // Without padding tokens.
  std::uint64_t refused_token_count = 0;
  std::uint64_t tree_link_count = 0;  // Dispatch records on all links.
  std::uint64_t tree_depth_sum = 0;   // Sum over tokens of the hops to the farthest host.
  int max_tree_depth = 0;
  int round_count = 0;
  std::uint64_t guidance_bytes = 0;  // Sum over rounds, on one link.
  std::uint64_t report_bytes = 0;    // Sum over rounds of the largest report on a link.
  // Thread CPU time in the planners of all sources, and in the root's controller.
  double planner_seconds = 0;
  double controller_seconds = 0;
};

// Runs steps through the production planners and weight controller, without nodes, and counts the
// bytes that the nodes would write to each link. The result does not depend on `thread_count`.
class StepAccounting {
 public:
  // `partial_sum_bytes[n]` is the encoded size of a sum of n terms, for n in [1, config.top_k].
  // Starts with a healthy view and the placement of `config`, which must outlive this object.
  StepAccounting(const ClusterConfig& config, std::vector<double> partial_sum_bytes,
                 int thread_count, const RoutingOptions& options = {});

  // The root is the lowest member. If it changes, the learned weights are lost, as on a cluster.
  // With `is_undetected`, only the modeled queues see the capacities of `view`, which must have the
  // same members and live links as the last.
  void SetView(const NetworkView& view, bool is_undetected = false);
  void SetPlacement(std::shared_ptr<const Placement> placement);

  // `expert_ids[machine]` is [token_count, top_k], for every machine; it is ignored for a machine
  // that is not a member. Feeds the step's telemetry back to the controller.
  [[nodiscard]] PlannedTraffic RunStep(int layer,
                                       std::span<const std::span<const ExpertId>> expert_ids);

 private:
  [[nodiscard]] std::vector<LinkTelemetry> ModelTelemetry(const PlannedTraffic& traffic) const;

  const ClusterConfig& config_;
  std::vector<double> partial_sum_bytes_;
  int thread_count_;
  RoutingOptions options_;
  NetworkView view_;
  std::shared_ptr<const Placement> placement_;
  MachineId root_ = kNoMachine;
  std::vector<std::unique_ptr<Planner>> planners_;
  std::vector<std::vector<MachineId>> backup_holders_;
  std::unique_ptr<WeightController> controller_;
};

}  // namespace hulmesh
