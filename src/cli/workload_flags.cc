#include "cli/workload_flags.h"

#include <fmt/format.h>

#include <algorithm>
#include <climits>
#include <cstdio>

#include "base/check.h"
#include "base/hash.h"
#include "base/serialization.h"
#include "base/text.h"
#include "cli/output_files.h"
#include "placer/counts_file.h"
#include "placer/counts_workload.h"
#include "tools/workload/static_weights.h"
#include "tools/workload/trace.h"

namespace hulmesh {
namespace {

constexpr int kMinDefaultStepCount = 10;
constexpr std::size_t kMaxPrintedErrorCount = 10;
constexpr const char* kGroup = "Workload";

}  // namespace

WorkloadFlags::WorkloadFlags(CLI::App& command)
    : command_(command), cluster_flags_(command, DispatchDtype::kFp8) {
  CLI::Option* const workload =
      command
          .add_option("--workload", spec_.name,
                      fmt::format("One of: {}. It sets the defaults of --torus, --layers, --tokens "
                                  "and the placement",
                                  fmt::join(GetWorkloadNames(), ", ")))
          ->group(kGroup);
  CLI::Option* const tokens =
      command
          .add_option("--tokens", spec_.token_count,
                      "Tokens a machine in each step, or their maximum (293 in most workloads)")
          ->group(kGroup);
  command
      .add_option("--seed", spec_.seed,
                  "Selects the hot experts and the tokens, and all of --workload random")
      ->group(kGroup);
  command
      .add_option("--shift-period", spec_.shift_period,
                  "Steps after which --workload shifting has new hot experts")
      ->check(CLI::Range(1, INT_MAX))
      ->group(kGroup);
  command
      .add_option("--trace", trace_path_,
                  "Expert ids as .npy: [steps, machines, tokens, top_k], which needs --layers, or "
                  "[passes, layers, machines, tokens, top_k]")
      ->excludes(workload, tokens)
      ->group(kGroup);
  command
      .add_option("--counts", counts_path_,
                  "Tokens per expert, [experts] or [layers, experts]: JSON, .npy, .pt or CSV")
      ->excludes("--workload", "--trace")
      ->group(kGroup);
  command
      .add_option("--steps", step_count_,
                  "Steps to run (default: the whole trace, or one pass of the layers and at least "
                  "10); step s is layer s % layers")
      ->group(kGroup);
  command
      .add_option(
          "--fault", fault_texts_,
          "Repeatable: step=N,kind=KIND,machine=N[,direction=+x][,fraction=0.1][,one_way]"
          "[,wipe][,at=dispatch|combine|commit][,delay=SECONDS], with the kinds of `hulmesh fault`")
      ->default_str("")
      ->group(kGroup);
  command
      .add_option(
          "--optimize", optimized_step_count_,
          "Finds the achievable load ratio of this many steps above 1.2, with an offline optimizer")
      ->check(CLI::NonNegativeNumber)
      ->group(kGroup);
  command.add_flag("--optimize-all", optimizes_all_steps_, "Does so for every step")->group(kGroup);
  command.add_option("--json", json_path_, "Writes the full report to this file")->group(kGroup);
}

Scenario WorkloadFlags::MakeScenario(const std::optional<TorusShape>& shape) const {
  const TorusShape file_shape = shape.value_or(WorkloadDefaults{}.shape);
  const auto find_value = [&](const char* flag) {
    return WasGiven(flag) ? std::optional(command_.get_option(flag)->as<int>()) : std::nullopt;
  };
  ExpertCounts counts = LoadCounts(find_value("--layers"), find_value("--experts"));
  ClusterConfig config = !counts.empty()       ? MakeCountsConfig(counts, file_shape)
                         : trace_path_.empty() ? MakeNamedConfig(shape)
                                               : MakeTraceConfig(file_shape);
  config.allow_faults = config.allow_faults || !fault_texts_.empty();
  Scenario scenario = CompleteScenario(std::move(config), std::move(counts));
  TuneStaticWeights(scenario.config);
  return scenario;
}

Scenario WorkloadFlags::MakeScenario(const ClusterConfig& existing) const {
  cluster_flags_.RequireAgreement(existing);
  Require(existing.allow_faults || fault_texts_.empty(),
          "--fault needs a cluster that was started with --allow-faults");
  return CompleteScenario(existing, LoadCounts(existing.layer_count, existing.expert_count));
}

ClusterConfig WorkloadFlags::MakeNamedConfig(const std::optional<TorusShape>& shape) const {
  const WorkloadDefaults defaults = GetWorkloadDefaults(spec_);
  ClusterConfig config =
      cluster_flags_.OverrideConfig({.topology = MakeTorus(shape.value_or(defaults.shape)),
                                     .layer_count = defaults.layer_count,
                                     .dispatch_dtype = DispatchDtype::kFp8});
  if (!cluster_flags_.WasGiven("--placement") && !cluster_flags_.WasGiven("--replicas") &&
      config.min_replica_count == 1) {
    config.placement = MakeWorkloadPlacement(spec_, config);
  }
  return config;
}

ClusterConfig WorkloadFlags::MakeTraceConfig(const TorusShape& shape) const {
  const Trace trace(trace_path_);
  Require(trace.GetLayerCount() || cluster_flags_.WasGiven("--layers"),
          "trace {} has no layer axis, so it needs --layers: step s is layer s % layers",
          trace_path_);
  return cluster_flags_.OverrideConfig({.topology = MakeTorus(shape),
                                        .top_k = trace.GetTopK(),
                                        .layer_count = trace.GetLayerCount().value_or(1),
                                        .dispatch_dtype = DispatchDtype::kFp8});
}

ClusterConfig WorkloadFlags::MakeCountsConfig(const ExpertCounts& counts,
                                              const TorusShape& shape) const {
  ClusterConfig config{.topology = MakeTorus(shape),
                       .expert_count = static_cast<int>(counts[0].size()),
                       .layer_count = static_cast<int>(counts.size()),
                       .dispatch_dtype = DispatchDtype::kFp8};
  config.top_k = std::min(config.top_k, config.expert_count);
  return cluster_flags_.OverrideConfig(std::move(config));
}

ExpertCounts WorkloadFlags::LoadCounts(std::optional<int> layer_count,
                                       std::optional<int> expert_count) const {
  if (command_.count("--counts") == 0) return {};
  CountsFile file = LoadCountsFile(counts_path_, layer_count, expert_count);
  for (const std::string& note : file.notes) fmt::print("{}\n", note);
  return std::move(file.counts);
}

Scenario WorkloadFlags::CompleteScenario(ClusterConfig config, ExpertCounts counts) const {
  Require(step_count_.value_or(1) > 0, "--steps {} must be positive", step_count_.value_or(1));
  Scenario scenario{.config = std::move(config),
                    .spec = spec_,
                    .trace_path = trace_path_,
                    .optimized_step_count = optimized_step_count_,
                    .optimizes_all_steps = optimizes_all_steps_};
  scenario.step_count = std::max(kMinDefaultStepCount, scenario.config.layer_count);
  if (!counts.empty()) {
    Require(std::ssize(counts[0]) == scenario.config.expert_count,
            "--counts {} has {} experts; expected {}", counts_path_, counts[0].size(),
            scenario.config.expert_count);
    const int token_count = spec_.token_count.value_or(WorkloadDefaults{}.token_count);
    scenario.spec = {.name = "counts", .token_count = token_count, .seed = spec_.seed};
    scenario.counts_digest =
        fmt::format("{:016x}", HashBytes(Encode(nlohmann::json(counts).dump())));
    scenario.workload = std::make_shared<CountsWorkload>(std::move(counts), token_count, spec_.seed,
                                                         scenario.config);
  } else if (trace_path_.empty()) {
    scenario.workload = MakeWorkload(spec_, scenario.config);
  } else {
    const Trace trace(trace_path_);
    scenario.spec.name = "trace";
    scenario.workload = trace.MakeWorkload(scenario.config);
    scenario.step_count = trace.GetStepCount();
  }
  if (step_count_) scenario.step_count = *step_count_;

  for (const std::string& text : fault_texts_) {
    const ScheduledFault& fault = scenario.faults.emplace_back(ParseScheduledFault(text));
    ValidateFault(fault.fault, scenario.config);
    Require(fault.step < scenario.step_count, "--fault {} is after the last step, which is {}",
            text, scenario.step_count - 1);
  }
  std::ranges::stable_sort(scenario.faults, {}, [](const auto& fault) {
    return std::tuple(fault.step, fault.moment, fault.delay);
  });
  ValidateOutput("--json");
  return scenario;
}

void WorkloadFlags::ValidateOutput(const char* option) const {
  ValidateOutputOption(command_, option, {"--trace", "--counts", "--placement", "--topology"});
  if (std::string_view(option) == "--json" || command_.count(option) == 0) return;
  const auto path = command_.get_option(option)->as<std::string>();
  Require(!IsSameOutputFile(path, json_path_), "{} and --json both name {}; choose another path",
          option, path);
}

void WorkloadFlags::WriteJson(const nlohmann::ordered_json& document) const {
  if (json_path_.empty()) return;
  constexpr auto kReplaceInvalidUtf8 = nlohmann::ordered_json::error_handler_t::replace;
  WriteOutputFile(json_path_, document.dump(-1, ' ', false, kReplaceInvalidUtf8) + '\n');
}

int WorkloadFlags::PublishReport(const RunReport& report) const {
  fmt::print("\n{}", report.FormatSummary());
  std::fflush(stdout);
  const std::span errors(report.GetErrors());
  for (const std::string& error : errors.first(std::min(errors.size(), kMaxPrintedErrorCount))) {
    fmt::print(stderr, "hulmesh: {}\n", EscapeText(error));
  }
  if (!json_path_.empty()) WriteJson(report.ConvertToJson());
  return errors.empty() ? 0 : 1;
}

void PrintStep(const Scenario& scenario, const StepRecord& record) {
  fmt::print("{}\n", FormatStep(scenario, record));
  std::fflush(stdout);
}

}  // namespace hulmesh
