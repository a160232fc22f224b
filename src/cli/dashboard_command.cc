#include <fmt/core.h>

#include <memory>

#include "cli/command_registry.h"
#include "io/tcp_socket.h"
#include "operations/monitor/dashboard_server.h"

namespace hulmesh {
namespace {

struct DashboardArguments {
  std::filesystem::path state_directory;
  DashboardOptions options;
};

int RunDashboard(const DashboardArguments& arguments) {
  const StateDirectory state_directory(arguments.state_directory);
  const DashboardOptions& options = arguments.options;
  if (options.certificate_path.empty() && !IsLoopbackIp(ResolveHost(options.address))) {
    fmt::print(stderr, "hulmesh: warning: without --tls-cert, the network can read the token\n");
  }
  ServeDashboard(state_directory, options, [&](const auto& origin, const auto& token) {
    fmt::print("Dashboard: {0}/#{1}\nMetrics:   {0}/metrics, with the bearer token in {2}\n",
               origin, token, GetDashboardTokenPath(state_directory).string());
    std::fflush(stdout);
  });
  return 0;
}

CommandRunner DefineDashboard(CLI::App& command) {
  auto arguments = std::make_shared<DashboardArguments>();
  DashboardOptions& options = arguments->options;
  command.description("Serve a live page and Prometheus metrics of a cluster");
  AddStateDirectoryOption(command, arguments->state_directory);
  command.add_option("--address", options.address, "IP address or name; 0.0.0.0 selects all");
  command.add_option("--port", options.port, "TCP port; 0 selects a free one")
      ->check(CLI::Range(0, 65535));
  CLI::Option* certificate =
      command.add_option("--tls-cert", options.certificate_path, "Serve HTTPS with this PEM chain")
          ->check(CLI::ExistingFile);
  certificate->needs(command.add_option("--tls-key", options.key_path, "Its PEM key")
                         ->check(CLI::ExistingFile)
                         ->needs(certificate));
  command.footer(
      "Prints a URL that contains the access token, and runs until interrupted.\n\n"
      "Example:\n"
      "  hulmesh dashboard --state-dir /tmp/cluster");
  return [arguments] { return RunDashboard(*arguments); };
}

const CommandRegistration kRegistration("dashboard", DefineDashboard);

}  // namespace
}  // namespace hulmesh
