#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "tools/workload/planner_sample.h"
#include "tools/workload/step_record.h"

namespace hulmesh {

using StepObserver = std::function<void(const StepRecord& record)>;

// Collects the steps of a run and summarizes them.
class RunReport {
 public:
  // `source` names the command: "bench", "plan" or "simulate". `scenario` must outlive the report.
  RunReport(const Scenario& scenario, std::string source);

  // `traffic` and `view` are those of `record.metrics`. They are kept for the first step, the last,
  // the one with the highest load ratio, and a limited number at and after faults.
  void AddStep(StepRecord record, const LinkTraffic& traffic, const NetworkView& view);
  // Records a wrong result, or a failure, loss or refusal that no injected fault explains.
  void AddError(std::string error) { errors_.push_back(std::move(error)); }
  // Records the time of a pipelined pass over all layers.
  void AddPass(double seconds) { pass_seconds_.push_back(seconds); }
  // Adds the command's own settings to `config`.
  void SetConfigFields(const nlohmann::ordered_json& fields) { config_fields_.update(fields); }
  // Replaces the scenario's placement in `config` and `sample_tree`.
  void SetPlacement(PlacementRows rows);
  void SetStepFields(std::size_t index, const nlohmann::ordered_json& fields) {
    steps_.at(index).extra_fields.update(fields);
  }
  // Adds or replaces fields of the summary.
  void SetSummaryFields(const nlohmann::ordered_json& fields) { summary_fields_.update(fields); }

  [[nodiscard]] const std::vector<StepRecord>& GetSteps() const { return steps_; }
  [[nodiscard]] const std::vector<std::string>& GetErrors() const { return errors_; }
  // Counts the routed tokens of the acknowledged steps: the dividend of each throughput.
  [[nodiscard]] double CountServedTokens() const;
  [[nodiscard]] const PlannerSample& GetPlannerSample() const { return planner_sample_; }
  [[nodiscard]] nlohmann::ordered_json ConvertToJson() const;
  [[nodiscard]] nlohmann::ordered_json MakeSummaryJson() const;
  // Returns a few lines for a terminal.
  [[nodiscard]] std::string FormatSummary() const;

 private:
  struct LinkDetails {
    std::uint64_t step = 0;
    LinkTraffic traffic;
    NetworkView view;
  };

  void OptimizeStep(StepRecord& record);
  [[nodiscard]] nlohmann::ordered_json MakeConfigJson() const;
  [[nodiscard]] nlohmann::ordered_json MakeLinkDetailsJson() const;

  const Scenario& scenario_;
  ClusterConfig config_;  // That of `scenario_`, with the placement at the start of the run.
  std::string source_;
  PlannerSample planner_sample_;
  std::vector<StepRecord> steps_;
  std::vector<double> pass_seconds_;
  std::vector<std::string> errors_;
  nlohmann::ordered_json config_fields_ = nlohmann::ordered_json::object();
  nlohmann::ordered_json summary_fields_ = nlohmann::ordered_json::object();
  std::vector<LinkDetails> early_and_fault_details_;
  LinkDetails worst_details_;
  LinkDetails slowest_details_;
  double slowest_cost_ = -1;
  LinkDetails last_details_;
  double worst_load_ratio_ = 0;
  std::uint64_t optimized_step_count_ = 0;
};

}  // namespace hulmesh
