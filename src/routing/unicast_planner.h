#pragma once

#include <vector>

#include "base/split_mix.h"
#include "routing/batch_planner_base.h"

namespace hulmesh {

// Policy::kEcmp and Policy::kDimensionOrder: one path of the fewest hops to the nearest replica of
// each expert. Among the next hops that get closer, ECMP takes the one that this batch has used
// least; dimension order does so within the lowest dimension that has one.
class UnicastPlanner final : public BatchPlannerBase {
 public:
  UnicastPlanner(SourceState& state, const BatchRequest& request);

 private:
  void PlanRoutes(std::vector<Terminal>& terminals, TokenRoute& route) override;
  void PlanBackupPath(DistanceTable::Column distances, std::vector<Port>& path) override;
  // Returns the next link from `machine`, which must have a distance above 0.
  LinkId SelectLink(DistanceTable::Column distances, MachineId machine);

  SplitMix random_;
  std::vector<std::uint32_t> use_counts_;  // Per LinkId.
};

}  // namespace hulmesh
