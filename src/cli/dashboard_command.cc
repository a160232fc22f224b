#include <fmt/core.h>

#include <memory>

#include "cli/command_registry.h"
#include "monitor/dashboard_server.h"

namespace hulmesh {
namespace {

struct DashboardOptions {
  std::filesystem::path state_directory;
  int port = 9465;
};

int RunDashboard(const DashboardOptions& options) {
  const StateDirectory state_directory(options.state_directory);
  ServeDashboard(state_directory, options.port, [&](const auto& origin, const auto& token) {
    fmt::print("Dashboard: {0}/#{1}\nMetrics:   {0}/metrics, with the bearer token in {2}\n",
               origin, token, GetDashboardTokenPath(state_directory).string());
    std::fflush(stdout);
  });
  return 0;
}

CommandRunner DefineDashboard(CLI::App& command) {
  auto options = std::make_shared<DashboardOptions>();
  command.description("Serve a live page and Prometheus metrics of a cluster on loopback");
  AddStateDirectoryOption(command, options->state_directory);
  command.add_option("--port", options->port, "TCP port on 127.0.0.1; 0 selects a free one")
      ->check(CLI::Range(0, 65535));
  command.footer(
      "Prints a URL that contains the access token, and runs until interrupted.\n\n"
      "Example:\n"
      "  hulmesh dashboard --state-dir /tmp/cluster");
  return [options] { return RunDashboard(*options); };
}

const CommandRegistration kRegistration("dashboard", DefineDashboard);

}  // namespace
}  // namespace hulmesh
