#include <fmt/core.h>
#include <unistd.h>

#include <memory>
#include <thread>

#include "cli/command_registry.h"
#include "operations/monitor/prometheus_metrics.h"
#include "operations/monitor/status_json.h"
#include "operations/monitor/status_text.h"

namespace hulmesh {
namespace {

constexpr int kNotServingExitCode = 3;  // As `systemctl status` for a service that does not run.
constexpr int kCriticalProblemExitCode = 4;
constexpr char kClearScreen[] = "\x1b[H\x1b[2J";

struct StatusOptions {
  std::filesystem::path state_directory;
  bool use_json = false;
  bool use_prometheus = false;
  bool watch = false;
  bool checks_health = false;
  double interval_seconds = 1;
  double timeout_seconds = 5;
};

std::string FormatDocument(const nlohmann::json& document, const StatusOptions& options) {
  if (options.use_prometheus) return FormatPrometheusMetrics(document);
  if (options.use_json) {
    return document.dump(options.watch ? -1 : 2, ' ', false,
                         nlohmann::json::error_handler_t::replace) +
           "\n";
  }
  if (!options.watch) return FormatStatusText(document);
  return (isatty(STDOUT_FILENO) != 0 ? kClearScreen : "\n") + FormatStatusText(document);
}

int SelectExitCode(const nlohmann::json& document, const StatusOptions& options) {
  const nlohmann::json& problems = document["problems"];
  const bool is_critical = !problems.empty() && problems.front()["is_critical"];
  if (document["state"] == "etcd_only") return is_critical ? kNotServingExitCode : 0;
  if (document["state"] != "serving") return kNotServingExitCode;
  return options.checks_health && is_critical ? kCriticalProblemExitCode : 0;
}

int RunStatus(const StatusOptions& options) {
  while (true) {
    const nlohmann::json document = ConvertSnapshotToJson(
        TakeSnapshot(options.state_directory, Timeout(options.timeout_seconds)),
        /*includes_details=*/options.use_prometheus);
    fmt::print("{}", FormatDocument(document, options));
    if (!options.watch) return SelectExitCode(document, options);
    if (std::fflush(stdout) != 0) return 1;
    std::this_thread::sleep_for(Timeout(options.interval_seconds));
  }
}

CommandRunner DefineStatus(CLI::App& command) {
  auto options = std::make_shared<StatusOptions>();
  command.description("Show the members, step times, degraded links and hot experts of a cluster");
  AddStateDirectoryOption(command, options->state_directory);
  auto* json = command.add_flag("--json", options->use_json,
                                "Print JSON; with --watch, one document per line");
  auto* watch = command.add_flag("--watch", options->watch, "Repeat until interrupted");
  command.add_flag("--prometheus", options->use_prometheus, "Print Prometheus metrics")
      ->excludes(json, watch);
  command
      .add_flag("--check", options->checks_health,
                "Exit with 4 during a critical problem, such as an expert without a host or a "
                "result that lacks a copy")
      ->excludes(watch);
  command.add_option("--interval", options->interval_seconds, "Seconds between updates of --watch")
      ->check(CLI::Range(0.05, 3600.0));
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait for the root")
      ->check(CLI::Range(0.05, 3600.0));
  command.footer(
      "The exit code is 0 if the cluster serves, and 3 if it is stopped or has no root.\n\n"
      "Examples:\n"
      "  hulmesh status --state-dir /tmp/cluster --watch\n"
      "  hulmesh status --state-dir /tmp/cluster --json | jq .degraded_links");
  return [options] { return RunStatus(*options); };
}

const CommandRegistration kRegistration("status", DefineStatus);

}  // namespace
}  // namespace hulmesh
