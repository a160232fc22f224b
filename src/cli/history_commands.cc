#include <fmt/core.h>

#include <csignal>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command_registry.h"
#include "io/clock.h"
#include "operations/monitor/history.h"

namespace hulmesh {
namespace {

struct HistoryOptions {
  std::filesystem::path state_directory;
  std::optional<std::string> since;
  std::optional<std::string> slower_than;
  std::size_t limit = 1000;
  bool use_json = false;
  double timeout_seconds = 10;
};

using HistoryRead = nlohmann::json (*)(const std::filesystem::path&, const HistoryFilter&,
                                       Duration);
using HistoryFormat = std::string (*)(const nlohmann::json&);

int PrintHistory(const HistoryOptions& options, HistoryRead read, HistoryFormat format) {
  // One more than the limit shows whether any are left out.
  HistoryFilter filter{.max_count = options.limit + 1};
  if (options.since) {
    filter.begin_time =
        (ReadWallClock() - ParseDuration("--since", *options.since)) / std::chrono::milliseconds(1);
  }
  if (options.slower_than) {
    filter.minimum_step_time = ParseDuration("--slower-than", *options.slower_than);
  }
  std::ignore = std::signal(SIGPIPE, SIG_IGN);  // For the connection to etcd.
  nlohmann::json records =
      read(options.state_directory, filter,
           std::chrono::ceil<Duration>(std::chrono::duration<double>(options.timeout_seconds)));
  if (records.size() > options.limit) {
    records.erase(0);
    fmt::print(stderr, "These are the latest {}; --limit shows more.\n", options.limit);
  }
  fmt::print("{}",
             options.use_json
                 ? records.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"
                 : format(records));
  return 0;
}

std::shared_ptr<HistoryOptions> AddHistoryOptions(CLI::App& command) {
  auto options = std::make_shared<HistoryOptions>();
  AddStateDirectoryOption(command, options->state_directory);
  command.add_option("--since", options->since, "Only those of this recent period, such as 2h");
  command.add_option("--limit", options->limit, "At most this many, and the latest")
      ->check(CLI::Range(1, 10'000'000));
  command.add_flag("--json", options->use_json, "Print a JSON list");
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait for etcd")
      ->check(CLI::Range(0.05, 3600.0));
  return options;
}

CommandRunner DefineSteps(CLI::App& command) {
  command.description("List past steps with their time, their phases and what they waited for");
  command.footer("Example:\n  hulmesh steps --state-dir /tmp/mesh --since 2h --slower-than 500ms");
  const std::shared_ptr<HistoryOptions> options = AddHistoryOptions(command);
  command.add_option("--slower-than", options->slower_than,
                     "Only steps that took at least this long, such as 500ms");
  return [options] { return PrintHistory(*options, ReadStepHistory, FormatStepHistory); };
}

CommandRunner DefineEvents(CLI::App& command) {
  command.description("List past epochs, evictions, placement changes and failed steps");
  command.footer("Example:\n  hulmesh events --state-dir /tmp/mesh --since 1d");
  const std::shared_ptr<HistoryOptions> options = AddHistoryOptions(command);
  return [options] { return PrintHistory(*options, ReadEventHistory, FormatEventHistory); };
}

const CommandRegistration kStepsRegistration("steps", DefineSteps);
const CommandRegistration kEventsRegistration("events", DefineEvents);

}  // namespace
}  // namespace hulmesh
