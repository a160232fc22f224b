#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/serialization.h"
#include "base/types.h"
#include "routing/routing_options.h"
#include "topology/cluster_config.h"
#include "topology/network_view.h"

// The root's half of routing; planner.h describes the rounds.
namespace hulmesh {

// What the sender of one directed link measured for one step.
struct LinkTelemetry {
  std::uint64_t dispatch_bytes = 0;
  std::uint64_t combine_bytes = 0;  // With backups.
  std::uint32_t peak_queue_bytes = 0;
  HULMESH_FIELDS(dispatch_bytes, combine_bytes, peak_queue_bytes)
};

// Guides the sources through one step.
class StepController {
 public:
  virtual ~StepController() = default;

  // Takes the sum of one round's reports and returns the argument of BatchPlanner::ApplyGuidance.
  [[nodiscard]] virtual Bytes ComputeGuidance(std::span<const std::uint32_t> summed_report) = 0;
  // True if the step is large enough to learn from. Valid after the first guidance.
  [[nodiscard]] virtual bool NeedsTelemetry() const = 0;
  // Updates the layer's weights from one entry per LinkId. Called at most once, after the step's
  // commit and normally before the next step's first guidance.
  virtual void ApplyTelemetry(std::span<const LinkTelemetry> telemetry) = 0;
  // Returns the number of token copies that each expert receives. Valid after the first guidance.
  [[nodiscard]] virtual std::vector<std::uint32_t> GetExpertCounts() const = 0;
};

// Holds the link weights of all layers. A new root starts with a new one. Not thread-safe.
class WeightController {
 public:
  virtual ~WeightController() = default;

  // Same contract as Planner::SetView and Planner::SetPlacement.
  virtual void SetView(const NetworkView& view) = 0;
  virtual void SetPlacement(std::shared_ptr<const Placement> placement) = 0;
  // Several steps may be open at once. Each must be destroyed before the WeightController.
  [[nodiscard]] virtual std::unique_ptr<StepController> BeginStep(int layer) = 0;
  // Returns the current cost of each LinkId for `layer`, in hops, for status reports; 0 if the link
  // is unusable.
  [[nodiscard]] virtual std::vector<float> GetLinkWeights(int layer) const = 0;
};

// Returns the controller of `config.policy`. `config` must outlive it.
[[nodiscard]] std::unique_ptr<WeightController> MakeWeightController(
    const ClusterConfig& config, const RoutingOptions& options = {});

}  // namespace hulmesh
