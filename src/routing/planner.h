#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "base/types.h"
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

// One machine of a route tree.
struct RouteNode {
  std::uint8_t child_ports = 0;  // Bit p is set if a child is behind port p.
  SlotMask slots = 0;            // The slots whose experts run on this machine.
};

struct TokenRoute {
  std::uint32_t token_index = 0;  // Index in BatchRequest::expert_ids / top_k.
  // The slots whose expert has no host among the members. If any is set, `nodes` is empty.
  SlotMask refused_slots = 0;
  // Zero or more trees, each rooted at the source and in preorder with children by ascending port.
  // Each used slot is in exactly one node. A multicast policy gives one tree, a unicast policy one
  // path per host.
  std::vector<RouteNode> nodes;
  // The ports from the source to each of BatchRequest::backup_holders.
  BackupPaths backup_paths;
};

// The spans must outlive the BatchPlanner.
struct BatchRequest {
  int layer = 0;
  std::span<const ExpertId> expert_ids;  // [token_count, top_k]; may repeat within a token.
  // Empty, or [token_count, top_k]: the host that must serve a slot, or kNoMachine for any host.
  std::span<const MachineId> pinned_hosts;
  std::span<const MachineId> backup_holders;  // Without the source.
};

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

  // Both setters require that no BatchPlanner exists, except that SetView may change nonzero link
  // capacities at any time. Both are called before the first batch.
  virtual void SetView(const NetworkView& view) = 0;
  virtual void SetPlacement(std::shared_ptr<const Placement> placement) = 0;
  // Several batches may be open at once. Each must be destroyed before the Planner.
  [[nodiscard]] virtual std::unique_ptr<BatchPlanner> BeginBatch(const BatchRequest& request) = 0;
};

// Returns the planner of `config.policy`. `config` must outlive it.
[[nodiscard]] std::unique_ptr<Planner> MakePlanner(const ClusterConfig& config, MachineId source,
                                                   const RoutingOptions& options = {});

}  // namespace hulmesh
