#include <functional>
#include <memory>

#include "cli/command_registry.h"
#include "cli/workload_flags.h"
#include "workload/plan_runner.h"
#include "workload/trace.h"

namespace hulmesh {
namespace {

CommandRunner DefinePlanCommand(CLI::App& command) {
  command.description("Count the bytes that a workload puts on each link, with no processes");
  command.footer(
      "Examples:\n"
      "  hulmesh plan --workload many_hot --steps 20\n"
      "  hulmesh plan --counts dump.pt --layers 58 --placement placement.json\n"
      "  hulmesh plan --trace trace.npy --layers 58 --policy ecmp --json ecmp.json");
  const auto flags = std::make_shared<WorkloadFlags>(command);
  const auto saved_trace_path = std::make_shared<std::string>();
  command.add_option("--save-trace", *saved_trace_path,
                     "Also writes the expert ids of the steps to this .npy file");
  return [flags, saved_trace_path] {
    const Scenario scenario = flags->MakeScenario();
    if (!saved_trace_path->empty()) {
      Require(scenario.trace_path.empty(), "--save-trace needs --workload, not --trace {}",
              scenario.trace_path);
      flags->ValidateOutput("--save-trace");
      WriteTrace(*saved_trace_path, *scenario.workload, scenario.step_count,
                 scenario.config.layer_count);
    }
    return flags->PublishReport(RunPlan(scenario, std::bind_front(PrintStep, std::cref(scenario))));
  };
}

const CommandRegistration kRegistration("plan", DefinePlanCommand);

}  // namespace
}  // namespace hulmesh
