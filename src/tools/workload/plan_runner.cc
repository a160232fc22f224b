#include "tools/workload/plan_runner.h"

#include "base/check.h"
#include "base/parallel.h"
#include "tools/workload/detour_model.h"

namespace hulmesh {
namespace {

nlohmann::ordered_json MakePlannerFields(const PlannedTraffic& traffic) {
  const auto routed_count = static_cast<double>(traffic.token_count - traffic.refused_token_count);
  return {
      {"unroutable_token_count", traffic.refused_token_count},
      {"mean_tree_depth", DivideOrNan(static_cast<double>(traffic.tree_depth_sum), routed_count)},
      {"max_tree_depth", traffic.max_tree_depth},
      {"round_count", traffic.price_update_count},
      {"control_bytes", traffic.control_bytes},
      {"send_seconds", traffic.send_seconds},
      {"planner_cpu_seconds", traffic.planner_seconds},
      {"controller_cpu_seconds", traffic.controller_seconds}};
}

}  // namespace

RunReport RunPlan(const Scenario& scenario, const StepObserver& on_step) {
  const ClusterConfig& config = scenario.config;
  RunReport report(scenario, "plan");
  const Placement placement = config.MakePlacement();
  StepAccounting accounting(config, {.thread_count = GetAvailableCpuCount()});
  FaultState fault_state(config.topology);
  NetworkView view = fault_state.ComputeView();
  double planner_seconds = 0;
  double controller_seconds = 0;

  for (std::uint64_t step = 0; step < scenario.step_count; ++step) {
    if (const auto faults = scenario.GetFaultsOfStep(step); !faults.empty()) {
      for (const ScheduledFault& fault : faults) fault_state.ApplyFault(fault.fault);
      view = fault_state.ComputeView();
      Require(!view.members.IsEmpty(), "the faults of step {} leave no machine", step);
      accounting.SetView(view);
    }
    StepTokens tokens = scenario.workload->GenerateStep(step);
    RemoveTokensOfDeadMachines(view.members, tokens);
    PlannedTraffic planned = accounting.RunStep(tokens.layer, tokens.GetSpans());
    ModelDetours(config, view, planned);
    planner_seconds += planned.planner_seconds / view.members.GetCount();
    controller_seconds += planned.controller_seconds;

    ClearRefusedTokens(placement, view.members, tokens);
    const LinkTraffic traffic{planned.dispatch_bytes, planned.combine_bytes,
                              planned.tree_link_count};
    report.AddStep({.step = step,
                    .layer = tokens.layer,
                    .token_count = tokens.GetTotalTokenCount(),
                    .metrics = ComputeStepMetrics(config, placement, view, tokens, traffic),
                    .extra_fields = MakePlannerFields(planned)},
                   traffic, view);
    on_step(report.GetSteps().back());
  }

  const auto step_count = static_cast<double>(scenario.step_count);
  report.SetSummaryFields(
      {{"planner_seconds_per_node", planner_seconds / step_count},
       {"controller_seconds_per_step", controller_seconds / step_count},
       {"planner_memory_bytes_per_node", report.GetPlannerSample().heap_bytes}});
  return report;
}

}  // namespace hulmesh
