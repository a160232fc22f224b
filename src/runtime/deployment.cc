#include "runtime/deployment.h"

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "io/files.h"

namespace hulmesh {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Deployment, host_ips, local_host_index, etcd_host_indexes,
                                   base_port)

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
