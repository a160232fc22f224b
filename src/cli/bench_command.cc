#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <map>
#include <memory>

#include "cli/command_registry.h"
#include "cli/workload_flags.h"
#include "client/library/status_query.h"
#include "control/commit/etcd_call.h"
#include "io/clock.h"
#include "operations/cluster/cluster.h"
#include "operations/monitor/history.h"
#include "tools/bench/bench_runner.h"
#include "tools/workload/random_usage.h"
#include "tools/workload/random_workload.h"

namespace hulmesh {
namespace {

// Replaces the last line of a terminal. Writes nothing to a file or a pipe.
void ShowProgress(std::string_view text) {
  if (isatty(STDERR_FILENO) != 0) fmt::print(stderr, "\r\033[K{}", text);
}

void PrintReportScope(const RunReport& report) {
  const nlohmann::ordered_json fields = report.MakeSummaryJson();
  if (!fields.contains("reporting_host")) return;
  if (fields["covers_all_hosts"]) {
    fmt::print("This report covers {} hosts.\n", fields["hosts"].size());
  } else {
    fmt::print("These are this host's ranks. Host {} prints the report of all hosts.\n",
               fields["reporting_host"].get<std::string>());
  }
}

// Copies the limit of each step from the cluster's history. Returns a line on the slowest step.
std::string AddStepLimits(const StateDirectory& state_directory, RunReport& report) {
  constexpr std::size_t kMaxOtherStepCount = 10'000;  // Of other jobs.
  std::map<nlohmann::ordered_json, nlohmann::json> history;
  try {
    std::ignore = std::signal(SIGPIPE, SIG_IGN);
    const HistoryFilter filter{.max_count = report.GetSteps().size() + kMaxOtherStepCount};
    for (nlohmann::json& step :
         ReadStepHistory(state_directory.GetRoot(), filter, EtcdCall::kTimeout))
      history[step["step"].get<StepId>()].swap(step);
  } catch (const Error& error) {
    return fmt::format("limit       unknown: {}\n", error.what());
  }
  std::pair<double, std::string> slowest;
  for (std::size_t index = 0; index < report.GetSteps().size(); ++index) {
    const StepRecord& record = report.GetSteps()[index];
    const auto found =
        history.find(record.extra_fields.value("cluster_step", nlohmann::ordered_json()));
    if (found == history.end()) continue;
    const std::string party = found->second["waited_for"];
    report.SetStepFields(index, {{"limit", found->second["limit"]}, {"waited_for", party}});
    slowest = std::max(
        slowest, {record.step_seconds.value_or(0),
                  fmt::format("limit       of the slowest step, {}: {}\n", record.step, party)});
  }
  return slowest.second;
}

class BenchCommand {
 public:
  explicit BenchCommand(CLI::App& command) : flags_(command) {
    command.add_option("--state-dir", state_directory_,
                       "Uses this running cluster and its settings instead of starting one");
    command.add_option("--log", log_path_, "Copies the cluster's log to this file after the run");
    command.add_flag("--back-to-back", options_.is_back_to_back,
                     "Reads the link counters once for a batch of steps, not after each step");
    command.add_flag("--pipelined", options_.is_pipelined,
                     "Submits each layer of a pass when the previous one's outputs have arrived");
    command.add_flag(
        "!--no-durable", options_.is_durable,
        "Stores no result and commits no step: a step ends when its rows have arrived");
    command
        .add_option("--buffer-mib", buffer_mib_,
                    "Memory for a batch of steps, which is generated, run and then checked")
        ->check(CLI::Range(0, 1 << 20));
    command.add_option("--timeout", options_.timeout_seconds, "Seconds that one step may take")
        ->check(CLI::Range(0.001, 1e6));
    command.add_option_function<std::string>(
        "--expert-load-time",
        [this](const std::string& text) {
          options_.expert_load_time = ParseDuration("--expert-load-time", text);
        },
        "With --expert-mode client, the time to load a moved expert of one layer, such as 1s");
    command.add_option("--timeline", options_.timeline_path,
                       "Writes each machine's phases and thread times to this file");
    command.add_option_function<std::string>(
        "--timeline-interval",
        [this](const std::string& text) {
          options_.timeline_interval = ParseDuration("--timeline-interval", text);
        },
        "The time between two samples of --timeline; 20ms by default");
    CLI::Option* const expert = command.add_option(
        "--expert", python_.function,
        "A Python expert, module:function(layer, expert, rows); implies --expert-mode client");
    command.add_option("--python", python_.interpreter, "The interpreter for --expert")
        ->envname("HULMESH_PYTHON");
    command
        .add_option("--expert-processes", python_.process_count,
                    "Interpreters that share the experts of --expert")
        ->needs(expert)
        ->check(CLI::Range(1, 1024));
  }

  int Run() {
    flags_.ValidateOutput("--log");
    if (!state_directory_.empty()) {
      const StateDirectory state_directory(state_directory_);
      const Scenario scenario = flags_.MakeScenario(QueryClusterConfig(state_directory));
      return RunOnCluster(state_directory, scenario, *MakeExpertHost(scenario.config), kUndefined);
    }
    Scenario scenario = flags_.MakeScenario();
    flags_.GetClusterFlags().FitDataThreadsToCpus(scenario.config);
    if (!python_.function.empty() && !flags_.WasGiven("--expert-mode")) {
      scenario.config.expert_mode = ExpertMode::kClient;
    }
    if (scenario.spec.name == kRandomWorkloadName) DrawRandomUsage(ListOpenChoices(), scenario);
    const std::unique_ptr<BenchExperts> experts = MakeExpertHost(scenario.config);
    ShowProgress(fmt::format("starting {} machines", scenario.config.GetMachineCount()));
    const Time start_time = ReadClock();
    const TemporaryCluster cluster(scenario.config);
    return RunOnCluster(cluster.GetStateDirectory(), scenario, *experts,
                        ConvertToSeconds(ReadClock() - start_time));
  }

 private:
  [[nodiscard]] OpenChoices ListOpenChoices() const {
    const auto was_given = [&](const char* flag) { return flags_.WasGiven(flag); };
    const bool allows_jobs = !was_given("--fault") && !was_given("--timeline");
    constexpr std::array kModelFlags{"--expert-mode",    "--placement",    "--replicas",
                                     "--expert",         "--min-replicas", "--rebalance-slots",
                                     "--expert-row-time"};
    return {.jobs = allows_jobs,
            .models = allows_jobs && std::ranges::none_of(kModelFlags, was_given),
            .data_threads = !was_given("--data-threads")};
  }

  [[nodiscard]] std::unique_ptr<BenchExperts> MakeExpertHost(const ClusterConfig& config) const {
    if (python_.function.empty()) return MakeBuiltinExperts(config);
    Require(config.expert_mode == ExpertMode::kClient,
            "--expert {} needs a cluster with --expert-mode client", python_.function);
    Require(config.host_indexes.empty(),
            "--expert {} needs a cluster on one host, where its outputs can be recorded",
            python_.function);
    return MakePythonExperts(config, python_);
  }

  int RunOnCluster(const StateDirectory& state_directory, const Scenario& scenario,
                   BenchExperts& experts, double start_seconds) {
    const ClusterConfig& config = scenario.config;
    ShowProgress("");
    fmt::print("{} on {}: {} machines, policy {}, link rate {}, hidden size {}\n",
               scenario.spec.name, config.topology.GetName(), config.GetMachineCount(),
               FormatPolicy(config.policy), FormatLinkRate(config.link_bytes_per_second),
               config.hidden_size);
    std::fflush(stdout);
    options_.buffer_bytes = buffer_mib_ << 20U;
    options_.on_step_completed = [&](std::uint64_t step) {
      ShowProgress(fmt::format("{} of {} steps run", step + 1, scenario.step_count));
    };
    options_.on_step_checked = [&](const StepRecord& record) {
      ShowProgress("");
      PrintStep(scenario, record);
    };
    RunReport report = RunBench(state_directory, scenario, experts, options_);
    report.SetConfigFields({{"pipelined", options_.is_pipelined},
                            {"durable", options_.is_durable},
                            {"back_to_back", options_.is_back_to_back},
                            {"expert", python_.function},
                            {"expert_load_seconds", ConvertToSeconds(options_.expert_load_time)}});
    report.SetSummaryFields({{"cluster_start_seconds", start_seconds}});
    // Hundreds of hosts that read the history at once would overload etcd, and the root resign.
    const bool reads_history =
        options_.is_durable && report.MakeSummaryJson().value("covers_all_hosts", true);
    const std::string limit = reads_history ? AddStepLimits(state_directory, report) : "";
    const int exit_code = flags_.PublishReport(report);
    fmt::print("{}", limit);
    PrintReportScope(report);
    if (!log_path_.empty()) {
      std::filesystem::copy_file(state_directory.GetLogPath(), log_path_,
                                 std::filesystem::copy_options::overwrite_existing);
    }
    return exit_code;
  }

  WorkloadFlags flags_;
  std::string state_directory_;
  std::string log_path_;
  PythonExpertOptions python_;
  BenchOptions options_;
  std::size_t buffer_mib_ = options_.buffer_bytes >> 20U;
};

CommandRunner DefineBenchCommand(CLI::App& command) {
  command.description("Run a workload on a real cluster and check every token");
  command.footer(
      "Exits with 1 on a wrong result, and on a failure, loss or refusal that no injected fault\n"
      "explains.\n\n"
      "Examples:\n"
      "  hulmesh bench --workload reference --link-rate 25Mbit --steps 20 --json run.json\n"
      "  hulmesh bench --torus 4x4x4 --fault step=3,kind=kill,machine=40");
  return [bench = std::make_shared<BenchCommand>(command)] { return bench->Run(); };
}

const CommandRegistration kRegistration("bench", DefineBenchCommand);

}  // namespace
}  // namespace hulmesh
