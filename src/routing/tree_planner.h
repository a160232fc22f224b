#pragma once

#include <vector>

#include "routing/batch_planner_base.h"
#include "routing/tree_builder.h"

namespace hulmesh {

// Policy::kStaticTree: one multicast tree per token, on link weights that ignore the traffic.
class TreePlanner : public BatchPlannerBase {
 public:
  TreePlanner(SourceState& state, const BatchRequest& request);

 protected:
  void AppendLoads(std::vector<std::uint32_t>& report) { builder_.AppendLoads(report); }

 private:
  void PlanRoutes(std::vector<Terminal>& terminals, TokenRoute& route) final;
  void PlanBackupPath(DistanceTable::Column distances, std::vector<Port>& path) final;
  [[nodiscard]] TreeInputs MakeTreeInputs() const;

  TreeBuilder builder_;
};

// Policy::kAdaptive: the same trees on the root's link prices, in one or more rounds. The first
// tokens do not wait for the root: their prices follow from the batch's own expert counts.
class AdaptivePlanner final : public TreePlanner {
 public:
  AdaptivePlanner(SourceState& state, const BatchRequest& request);

  [[nodiscard]] std::vector<std::uint32_t> TakeReport() override;
  void ApplyGuidance(ByteView bytes) override;

 private:
  bool has_guidance_ = false;
  std::uint32_t reported_token_count_ = 0;
};

}  // namespace hulmesh
