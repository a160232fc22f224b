#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "tools/workload/scenario.h"
#include "tools/workload/step_metrics.h"

namespace hulmesh {

// What became of submitted tokens. Each token is in exactly one count.
struct TokenCounts {
  std::uint64_t verified_count = 0;  // Bit-equal to the reference.
  std::uint64_t refused_count = 0;
  std::uint64_t lost_count = 0;  // On a rank that died, or in a step that failed.
  std::uint64_t mismatch_count = 0;

  TokenCounts& operator+=(const TokenCounts& other) {
    verified_count += other.verified_count;
    refused_count += other.refused_count;
    lost_count += other.lost_count;
    mismatch_count += other.mismatch_count;
    return *this;
  }
  bool operator==(const TokenCounts&) const = default;
};

// One step of a run.
struct StepRecord {
  std::uint64_t step = 0;  // Counts the steps of the run, from 0.
  int layer = 0;
  bool is_acknowledged = true;  // Or, unless `is_durable`, completed.
  bool is_durable = true;
  std::string failure_reason;
  std::uint64_t token_count = 0;       // With padding.
  std::optional<TokenCounts> results;  // Empty for the planner, as is `step_seconds`.
  std::optional<double> step_seconds;
  StepMetrics metrics;
  // Fields that only one command reports.
  nlohmann::ordered_json extra_fields = nlohmann::ordered_json::object();

  // All three are NaN on unlimited links.
  [[nodiscard]] double GetBusiestLinkSeconds(const ClusterConfig& config) const;
  [[nodiscard]] double GetIdealSeconds(const ClusterConfig& config) const;
  [[nodiscard]] double GetTimeRatio(const ClusterConfig& config) const;
  [[nodiscard]] bool MissesLoadPromise() const { return metrics.load_ratio > kPromisedLoadRatio; }
};

// Returns the step's entry of the JSON report. NaN is written as null.
[[nodiscard]] nlohmann::ordered_json ConvertStepToJson(const Scenario& scenario,
                                                       const StepRecord& record);
// Returns the step's line for a terminal, without a line break.
[[nodiscard]] std::string FormatStep(const Scenario& scenario, const StepRecord& record);

}  // namespace hulmesh
