#include "routing/planner.h"

#include "routing/tree_planner.h"
#include "routing/unicast_planner.h"

namespace hulmesh {
namespace {

class PolicyPlanner final : public Planner {
 public:
  PolicyPlanner(const ClusterConfig& config, MachineId source, const RoutingOptions& options)
      : state_{.config = config, .options = options, .source = source} {}

  void SetView(const NetworkView& view) override {
    state_.graph = std::make_shared<LinkGraph>(state_.config.topology, view);
    state_.unpriced_costs.reset();
  }

  void SetPlacement(std::shared_ptr<const Placement> placement) override {
    state_.placement = std::move(placement);
  }

  std::unique_ptr<BatchPlanner> BeginBatch(const BatchRequest& request) override {
    switch (state_.config.policy) {
      case Policy::kAdaptive:
        return std::make_unique<AdaptivePlanner>(state_, request);
      case Policy::kStaticTree:
        return std::make_unique<TreePlanner>(state_, request);
      default:
        return std::make_unique<UnicastPlanner>(state_, request);
    }
  }

 private:
  SourceState state_;
};

}  // namespace

std::unique_ptr<Planner> MakePlanner(const ClusterConfig& config, MachineId source,
                                     const RoutingOptions& options) {
  return std::make_unique<PolicyPlanner>(config, source, options);
}

}  // namespace hulmesh
