#include "runtime/deployment.h"

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "io/files.h"

namespace hulmesh {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Deployment, host_ips, local_host_index, etcd_host_indexes,
                                   base_port)

std::vector<int> Deployment::GetLocalEtcdMembers() const {
  std::vector<int> members;
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    if (IsLocalEtcdMember(member)) members.push_back(member);
  }
  return members;
}

std::vector<MachineId> Deployment::GetLocalMachines(const ClusterConfig& config) const {
  std::vector<MachineId> machines;
  for (MachineId machine = 0; machine < config.GetMachineCount(); ++machine) {
    if (GetHostIndex(config, machine) == local_host_index) machines.push_back(machine);
  }
  return machines;
}

TcpAddress Deployment::GetNodeAddress(const ClusterConfig& config, MachineId machine) const {
  return MakeAddress(GetHostIndex(config, machine), 2 * kEtcdMemberCount + machine);
}

Deployment LoadDeployment(const StateDirectory& state_directory) {
  const std::filesystem::path path = state_directory.GetDeploymentPath();
  try {
    return nlohmann::json::parse(ReadWholeFile(path)).get<Deployment>();
  } catch (const nlohmann::json::exception& error) {
    throw CorruptData(fmt::format("{} is invalid: {}", path.native(), error.what()));
  }
}

void SaveDeployment(const StateDirectory& state_directory, const Deployment& deployment) {
  WritePrivateFile(state_directory.GetDeploymentPath(), nlohmann::json(deployment).dump(2) + "\n");
}

}  // namespace hulmesh
