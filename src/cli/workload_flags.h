#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cli/cluster_flags.h"
#include "placer/layer_demand.h"
#include "tools/workload/run_report.h"
#include "tools/workload/scenario.h"

namespace hulmesh {

// The options that select a workload, its faults and its report, together with the cluster's
// options. The object must outlive the parsing of the command line.
class WorkloadFlags {
 public:
  using TorusShape = std::array<int, 3>;

  explicit WorkloadFlags(CLI::App& command);

  // Returns the scenario on a cluster that the flags and the workload's defaults describe.
  // `shape` replaces the default of --torus.
  [[nodiscard]] Scenario MakeScenario(const std::optional<TorusShape>& shape = {}) const;
  // Returns the scenario on an existing cluster. Throws InvalidArgument if a flag contradicts it.
  [[nodiscard]] Scenario MakeScenario(const ClusterConfig& existing) const;

  // `name` is a cluster option such as "--torus".
  [[nodiscard]] bool WasGiven(std::string_view name) const { return cluster_flags_.WasGiven(name); }

  // Validates the file of `option` against the files that the flags read, and against that of
  // --json.
  void ValidateOutput(const char* option) const;

  // Writes `document` if --json was given.
  void WriteJson(const nlohmann::ordered_json& document) const;
  // Prints the summary and the errors, and writes the JSON report if --json was given. Returns the
  // exit code.
  [[nodiscard]] int PublishReport(const RunReport& report) const;
  [[nodiscard]] const ClusterFlags& GetClusterFlags() const { return cluster_flags_; }

 private:
  [[nodiscard]] ClusterConfig MakeNamedConfig(const std::optional<TorusShape>& shape) const;
  [[nodiscard]] ClusterConfig MakeTraceConfig(const TorusShape& shape) const;
  [[nodiscard]] ClusterConfig MakeCountsConfig(const ExpertCounts& counts,
                                               const TorusShape& shape) const;
  // Returns no rows without --counts.
  [[nodiscard]] ExpertCounts LoadCounts(std::optional<int> layer_count,
                                        std::optional<int> expert_count) const;
  [[nodiscard]] Scenario CompleteScenario(ClusterConfig config, ExpertCounts counts) const;

  const CLI::App& command_;
  ClusterFlags cluster_flags_;
  WorkloadSpec spec_;
  std::string trace_path_;
  std::string counts_path_;
  std::optional<int> step_count_;
  std::vector<std::string> fault_texts_;
  std::string json_path_;
  std::uint64_t optimized_step_count_ = 4;
  bool optimizes_all_steps_ = false;
};

// Prints the step's line at once, also to a pipe.
void PrintStep(const Scenario& scenario, const StepRecord& record);

}  // namespace hulmesh
