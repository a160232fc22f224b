#include "cli/plan_comparison.h"

#include <fmt/core.h>

#include <cmath>

#include "placer/counts_workload.h"
#include "placer/placement_search.h"
#include "tools/workload/plan_runner.h"

namespace hulmesh {
namespace {

using Json = nlohmann::ordered_json;

struct Column {
  const char* field = nullptr;
  const char* title = nullptr;
  int precision = 0;
  double scale = 1;
};

constexpr std::array kColumns = {Column{"slot_count", "slots"},
                                 Column{"busiest_link_seconds_p50", "busiest link p50 ms", 3, 1e3},
                                 Column{"busiest_link_seconds_max", "    max ms", 3, 1e3},
                                 Column{"ideal_seconds_p50", "switch p50 ms", 3, 1e3},
                                 Column{"tokens_per_second_limit", "tokens/s at most"},
                                 Column{"load_ratio_max", "load ratio max", 2},
                                 Column{"links_per_token_mean", "links a token", 1}};

}  // namespace

Json PlanComparisonRow(Scenario scenario, std::optional<int> slot_count, int sweep_count) {
  ClusterConfig& config = scenario.config;
  if (slot_count) {
    const MachineSet members = MachineSet::MakeFull(config.GetMachineCount());
    const StepRange steps{0, std::max<std::uint64_t>(scenario.step_count, config.layer_count)};
    config.placement = SearchPlacement(
        config, members, EstimateDemands(*scenario.workload, steps, config, members),
        {.slot_count = *slot_count, .sweep_count = sweep_count, .seed = scenario.spec.seed});
  }
  scenario.optimized_step_count = 0;
  const std::vector<ExpertId>& slots = config.placement.front();
  Json row{{"topology", config.topology.GetName()},
           {"machine_count", config.GetMachineCount()},
           {"slot_count", std::ssize(slots) - std::ranges::count(slots, kNoExpert)}};
  row.update(RunPlan(scenario, [](const StepRecord& /*record*/) {}).MakeSummaryJson());
  return row;
}

std::string FormatComparisonHeader() {
  std::string text = fmt::format("{:<12}", "torus");
  for (const Column& column : kColumns) text += fmt::format("  {}", column.title);
  return text;
}

std::string FormatComparisonRow(const Json& row) {
  std::string text = fmt::format("{:<12}", row["topology"].get<std::string>());
  for (const auto& [field, title, precision, scale] : kColumns) {
    const double value = row[field].get<double>() * scale;
    text +=
        fmt::format("  {:>{}}", std::isnan(value) ? "-" : fmt::format("{:.{}f}", value, precision),
                    std::string_view(title).size());
  }
  return text;
}

}  // namespace hulmesh
