#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "tools/workload/scenario.h"

// The table of `hulmesh plan --compare-torus` and `--compare-slots`.
namespace hulmesh {

// Plans `scenario`, and returns its row. With `slot_count`, the scenario gets the placement that
// `hulmesh place --sweeps sweep_count` finds for its steps. Throws InvalidArgument.
[[nodiscard]] nlohmann::ordered_json PlanComparisonRow(Scenario scenario,
                                                       std::optional<int> slot_count,
                                                       int sweep_count);

// Both return one line, without a line break.
[[nodiscard]] std::string FormatComparisonHeader();
[[nodiscard]] std::string FormatComparisonRow(const nlohmann::ordered_json& row);

}  // namespace hulmesh
