#include "io/state_directory.h"

#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "io/files.h"

namespace hulmesh {

StateDirectory::StateDirectory(const Path& root) {
  Require(!root.empty(), "the state directory is an empty path");
  root_ = std::filesystem::absolute(root);
}

ClusterConfig LoadClusterConfig(const StateDirectory& state_directory) {
  const std::filesystem::path path = state_directory.GetConfigPath();
  Require(access(path.c_str(), F_OK) == 0 || errno == EACCES,
          "state directory {} holds no cluster; start one with `hulmesh up`",
          state_directory.GetRoot().native());
  return LoadConfigFile(path);
}

ClusterConfig LoadConfigFile(const std::filesystem::path& path) {
  try {
    return ParseClusterConfig(nlohmann::json::parse(ReadWholeFile(path)));
  } catch (const nlohmann::json::exception& error) {
    throw CorruptData(fmt::format("{} is invalid: {}", path.native(), error.what()));
  }
}

void SaveClusterConfig(const StateDirectory& state_directory, const ClusterConfig& config) {
  WritePrivateFile(state_directory.GetConfigPath(), ConvertConfigToJson(config).dump() + "\n");
}

std::vector<MachineId> ListLocalMachines(const StateDirectory& state_directory) {
  std::vector<MachineId> machines;
  std::error_code ignored;
  for (const auto& entry :
       std::filesystem::directory_iterator(state_directory.GetMachinesRoot(), ignored)) {
    const std::string name = entry.path().filename();
    MachineId machine = 0;
    const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), machine);
    if (error == std::errc() && *end == '\0') machines.push_back(machine);
  }
  std::ranges::sort(machines);
  return machines;
}

}  // namespace hulmesh
