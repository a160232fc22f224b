#include "deployment/deployment.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/check.h"
#include "io/files.h"

namespace hulmesh {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Deployment, host_ips, local_host_index,
                                                etcd_host_indexes, base_port, host_names, link_ips,
                                                client_group)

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

PortAddresses Deployment::GetPortAddresses(const ClusterConfig& config, MachineId machine) const {
  const auto get_address = [&](LinkId link) {
    TcpAddress address = GetNodeAddress(config, GetSender(link));
    if (!link_ips.empty()) address.ip = link_ips.at(link);
    return address;
  };
  PortAddresses addresses;
  for (Port port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(machine, port);
    if (!config.topology.HasLink(link)) continue;
    const LinkId reverse_link = config.topology.GetReverseLink(link);
    addresses[port] = {
        get_address(link), get_address(reverse_link),
        !link_ips.empty() || !IsLocalMachine(config, *this, GetSender(reverse_link))};
  }
  return addresses;
}

std::vector<TcpAddress> Deployment::ListListenAddresses(const ClusterConfig& config,
                                                        MachineId machine) const {
  std::vector<TcpAddress> addresses;
  for (const std::optional<LinkAddresses>& link : GetPortAddresses(config, machine)) {
    if (link && std::ranges::count(addresses, link->local) == 0) addresses.push_back(link->local);
  }
  if (addresses.empty()) addresses.push_back(GetNodeAddress(config, machine));
  return addresses;
}

std::string DescribeMachines(const ClusterConfig& config, const Deployment& deployment,
                             const MachineSet& machines) {
  constexpr std::size_t kMaxNameCount = 8;
  if (deployment.host_ips.size() == 1) return machines.ToString();
  std::set<int> host_indexes;
  for (const MachineId machine : machines.ToVector()) {
    host_indexes.insert(GetHostIndex(config, machine));
  }
  std::vector<std::string> names;
  for (const int index : host_indexes) {
    if (names.size() < kMaxNameCount) names.push_back(deployment.GetHostName(index));
  }
  const std::size_t omitted_count = host_indexes.size() - names.size();
  return fmt::format("{} of host{} {}{}", machines.ToString(), names.size() == 1 ? "" : "s",
                     fmt::join(names, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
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
