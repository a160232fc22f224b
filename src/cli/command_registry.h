#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <string>

namespace hulmesh {

// Runs a parsed command and returns the exit code of the process.
using CommandRunner = std::function<int()>;
// Adds the description, options and examples of one command to `command`.
using CommandDefinition = CommandRunner (*)(CLI::App& command);

inline std::map<std::string, CommandDefinition>& GetCommandRegistry() {
  static std::map<std::string, CommandDefinition> registry;
  return registry;
}

// Adds --state-dir to a command that requires it.
inline void AddStateDirectoryOption(CLI::App& command, std::filesystem::path& path) {
  command.add_option("--state-dir", path, "Directory of the cluster's files")->required();
}

// A namespace-scope instance adds the subcommand `name` to the program.
struct CommandRegistration {
  CommandRegistration(const char* name, CommandDefinition definition) {
    GetCommandRegistry().emplace(name, definition);
  }
};

}  // namespace hulmesh
