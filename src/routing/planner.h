#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "base/types.h"
#include "routing/route.h"
#include "routing/routing_options.h"
#include "topology/cluster_config.h"
#include "topology/network_view.h"

// The source's half of routing. A step is planned in rounds:
//
//   1. Each source sends BatchPlanner::TakeReport() towards the root. The reports are added
//      element by element on the way.
//   2. The root passes the sum to StepController::ComputeGuidance and sends the result to all.
//   3. Each source calls ApplyGuidance and plans tokens while CanPlanToken(). If NeedsGuidance()
//      then holds, which it does on all sources or on none, the next round starts at 1.
//
// A source may plan tokens before the first guidance arrives, as far as CanPlanToken() allows; it
// plans all of those before it applies the guidance. So routes do not depend on timing.
namespace hulmesh {

// Plans the tokens of one source in one step.
class BatchPlanner {
 public:
  virtual ~BatchPlanner() = default;

  // Returns this round's report. Missing trailing elements count as 0; zeros are cheap to send.
  [[nodiscard]] virtual std::vector<std::uint32_t> TakeReport() = 0;
  // Throws CorruptData if `guidance` is malformed.
  virtual void ApplyGuidance(ByteView guidance) = 0;
  // True until the step's last guidance has been applied.
  [[nodiscard]] virtual bool NeedsGuidance() const = 0;
  // False if all tokens are planned or the next one must wait for guidance.
  [[nodiscard]] virtual bool CanPlanToken() const = 0;
  // Overwrites `route` with the next token to send. The planner chooses the order.
  virtual void PlanNextToken(TokenRoute& route) = 0;
};

// The routing state of one source machine. Not thread-safe.
class Planner {
 public:
  virtual ~Planner() = default;

  // Precedes the first batch. An open batch follows a change of nonzero link capacities, and must
  // plan no token after any other change.
  virtual void SetView(const NetworkView& view) = 0;
  // Sets the placement of later batches whose request has none.
  virtual void SetPlacement(std::shared_ptr<const Placement> placement) = 0;
  // Several batches may be open at once. Each must be destroyed before the Planner and before
  // the spans of its request.
  [[nodiscard]] virtual std::unique_ptr<BatchPlanner> BeginBatch(const BatchRequest& request) = 0;
};

// Returns the planner of `config.policy`. `config` must outlive it.
[[nodiscard]] std::unique_ptr<Planner> MakePlanner(const ClusterConfig& config, MachineId source,
                                                   const RoutingOptions& options = {});

}  // namespace hulmesh
