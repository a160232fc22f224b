#include "control/exchange/worker_health.h"

namespace hulmesh {

void WorkerHealth::ApplyReport(const ExpertState& state, const Placement& placement,
                               MachineId machine) {
  // The fault of a whole worker says nothing about the experts that it has lost meanwhile.
  if (is_failing && !state.is_failing) {
    ++ended_outage_count;
    std::erase_if(failing_experts, [&](const LayerExpert& each) {
      return !Replica{each.layer, each.expert, machine}.IsIn(placement);
    });
  }
  is_failing = state.is_failing;
  ++report_count;
  for (const LayerExpert& expert : state.recovered_experts) {
    failing_experts.erase(expert);
    first_outage_indexes.erase(expert);
  }
  for (const LayerExpert& expert : state.failed_experts) {
    if (state.is_failing &&
        first_outage_indexes.try_emplace(expert, ended_outage_count).first->second ==
            ended_outage_count) {
      continue;
    }
    if (failing_experts.size() < kMaxFailingExpertCount) failing_experts.insert(expert);
    is_failing |= !failing_experts.contains(expert);
  }
}

}  // namespace hulmesh
