#include <fmt/core.h>

#include <cstdio>
#include <functional>
#include <memory>

#include "cli/command_registry.h"
#include "cli/plan_comparison.h"
#include "cli/workload_flags.h"
#include "tools/workload/plan_runner.h"
#include "tools/workload/trace.h"

namespace hulmesh {
namespace {

class PlanCommand {
 public:
  explicit PlanCommand(CLI::App& command) : flags_(command) {
    command.add_option("--save-trace", saved_trace_path_,
                       "Also writes the expert ids of the steps to this .npy file");
    command
        .add_option("--compare-torus", shapes_,
                    "Prints a table with a row for each of these shapes")
        ->delimiter(',')
        ->default_str("")
        ->excludes("--torus", "--topology", "--placement", "--save-trace");
    CLI::Option* const slots =
        command
            .add_option("--compare-slots", slot_counts_,
                        "The same for these slots a layer, with the placements of `hulmesh place`")
            ->delimiter(',')
            ->default_str("")
            ->excludes("--placement", "--replicas", "--save-trace");
    command.add_option("--sweeps", sweep_count_, "Search effort of each placement")
        ->check(CLI::Range(1, 100000))
        ->needs(slots);
  }

  [[nodiscard]] int Run() const {
    return shapes_.empty() && slot_counts_.empty() ? PlanSteps() : PlanComparison();
  }

 private:
  [[nodiscard]] int PlanSteps() const {
    const Scenario scenario = flags_.MakeScenario();
    if (!saved_trace_path_.empty()) {
      Require(scenario.trace_path.empty(), "--save-trace needs --workload, not --trace {}",
              scenario.trace_path);
      flags_.ValidateOutput("--save-trace");
      WriteTrace(saved_trace_path_, *scenario.workload, scenario.step_count,
                 scenario.config.layer_count);
    }
    return flags_.PublishReport(RunPlan(scenario, std::bind_front(PrintStep, std::cref(scenario))));
  }

  [[nodiscard]] int PlanComparison() const {
    std::vector<Scenario> scenarios;
    for (const std::string& shape : shapes_)
      scenarios.push_back(flags_.MakeScenario(ParseShape(shape)));
    if (scenarios.empty()) scenarios.push_back(flags_.MakeScenario());
    std::vector<std::optional<int>> slot_counts(slot_counts_.begin(), slot_counts_.end());
    if (slot_counts.empty()) slot_counts.emplace_back();
    nlohmann::ordered_json rows = nlohmann::ordered_json::array();
    fmt::print("{}\n", FormatComparisonHeader());
    for (const Scenario& scenario : scenarios) {
      for (const std::optional<int> slot_count : slot_counts) {
        std::fflush(stdout);
        rows.push_back(PlanComparisonRow(scenario, slot_count, sweep_count_));
        fmt::print("{}\n", FormatComparisonRow(rows.back()));
      }
    }
    flags_.WriteJson({{"comparison", std::move(rows)}});
    return 0;
  }

  WorkloadFlags flags_;
  std::string saved_trace_path_;
  std::vector<std::string> shapes_;
  std::vector<int> slot_counts_;
  int sweep_count_ = 30;
};

CommandRunner DefinePlanCommand(CLI::App& command) {
  command.description(
      "Compute the time and the bytes of a workload on each link, with no processes");
  command.footer(
      "Examples:\n"
      "  hulmesh plan --workload many_hot --steps 20 --link-rate 400Gbit\n"
      "  hulmesh plan --compare-torus 8x8x8,16x8x4 --compare-slots 256,512,1024\n"
      "  hulmesh plan --counts dump.pt --layers 58 --placement placement.json\n"
      "  hulmesh plan --trace trace.npy --layers 58 --policy ecmp --json ecmp.json");
  return [plan = std::make_shared<PlanCommand>(command)] { return plan->Run(); };
}

const CommandRegistration kRegistration("plan", DefinePlanCommand);

}  // namespace
}  // namespace hulmesh
