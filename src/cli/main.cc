#include <fmt/core.h>

#include <exception>

#include "cli/command_registry.h"

namespace hulmesh {
namespace {

int RunProgram(int argc, char** argv) {
  CLI::App app("Hulmesh routes Mixture-of-Experts traffic on a torus with no switch.", "hulmesh");
  app.set_version_flag("--version", HULMESH_VERSION);
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  std::map<const CLI::App*, CommandRunner> runners;
  for (const auto& [name, definition] : GetCommandRegistry()) {
    CLI::App* command = app.add_subcommand(name);
    runners[command] = definition(*command);
  }
  CLI11_PARSE(app, argc, argv);
  return runners.at(app.get_subcommands().front())();
}

}  // namespace
}  // namespace hulmesh

int main(int argc, char** argv) {
  try {
    return hulmesh::RunProgram(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "hulmesh: {}\n", error.what());
    return 1;
  }
}
