#include <fmt/core.h>

#include <exception>
#include <sstream>

#include "base/text.h"
#include "cli/command_registry.h"

namespace hulmesh {
namespace {

bool IsInteger(const CLI::Option& option) {
  const std::string type = option.get_type_name();
  return type.starts_with("INT") || type.starts_with("UINT");
}

// CLI11 reads an integer with a leading zero as octal, so `--step 010` would mean step 8.
void ReadIntegersAsDecimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!IsInteger(*option)) continue;
    option->transform([](std::string text) {
      while (text.size() > 1 && text[0] == '0' && text[1] >= '0' && text[1] <= '9')
        text.erase(0, 1);
      return text;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) ReadIntegersAsDecimal(*subcommand);
}

// CLI11 reads an empty number as 0, so `--retain-steps "$UNSET"` would delete results.
void RejectEmptyNumbers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!IsInteger(*option) && !option->get_type_name().starts_with("FLOAT")) continue;
    option->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) RejectEmptyNumbers(*subcommand);
}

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
  ReadIntegersAsDecimal(app);
  RejectEmptyNumbers(app);
  CLI11_PARSE(app, argc, argv);
  return runners.at(app.get_subcommands().front())();
}

// A message may have several lines, and may quote a worker's exception.
void PrintError(const std::string& message) {
  std::istringstream lines("hulmesh: " + message);
  for (std::string line; std::getline(lines, line);) fmt::print(stderr, "{}\n", EscapeText(line));
}

}  // namespace
}  // namespace hulmesh

int main(int argc, char** argv) {
  try {
    return hulmesh::RunProgram(argc, argv);
  } catch (const std::exception& error) {
    hulmesh::PrintError(error.what());
    return 1;
  }
}
