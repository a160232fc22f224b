#pragma once

#include <vector>

#include "routing/batch_planner_base.h"
#include "routing/tree_builder.h"

namespace hulmesh {

// Policy::kStaticTree: one multicast tree per token, on link weights that ignore the traffic.
class TreePlanner : public BatchPlannerBase {
 public:
  TreePlanner(const SourceState& state, const BatchRequest& request);

 protected:
  [[nodiscard]] std::span<const std::uint32_t> GetLinkLoads() const {
    return builder_.GetLinkLoads();
  }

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
  AdaptivePlanner(const SourceState& state, const BatchRequest& request);

  [[nodiscard]] std::vector<std::uint32_t> TakeReport() override;
  void ApplyGuidance(ByteView bytes) override;

 private:
  [[nodiscard]] std::vector<Cost> ComputeLinkCosts() const override;

  std::vector<float> prices_;  // Empty, or one entry per LinkId.
  bool has_guidance_ = false;
  std::uint32_t reported_token_count_ = 0;
  std::vector<std::uint32_t> reported_loads_;
};

}  // namespace hulmesh
