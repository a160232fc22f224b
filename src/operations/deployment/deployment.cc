#include "operations/deployment/deployment.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/check.h"
#include "io/files.h"

namespace hulmesh {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Deployment, host_ips, local_host_index,
                                                etcd_host_indexes, base_port, host_names, link_ips,
                                                client_group, dns_names, host_generations,
                                                etcd_generation, has_unpublished_address,
                                                has_unchecked_settings, has_copied_settings,
                                                explicit_setting_keys, successor_ip,
                                                etcd_cluster_id)

std::string Deployment::GetDnsName(int host_index) const {
  const auto found = dns_names.find(host_index);
  return found == dns_names.end() ? "" : found->second;
}

HostAddress Deployment::GetHostAddress(int host_index) const {
  const bool is_published = host_generations.contains(host_index) &&
                            (host_index != local_host_index || !has_unpublished_address);
  return {static_cast<std::uint32_t>(host_index), host_ips.at(host_index),
          is_published ? host_generations.at(host_index) : 0};
}

void Deployment::SetAddress(int host_index, const std::string& ip, const std::string& dns_name) {
  host_ips.at(host_index) = ip;
  dns_names.erase(host_index);
  if (!dns_name.empty()) dns_names.emplace(host_index, dns_name);
}

std::vector<std::string> Deployment::ListEtcdIps() const {
  std::vector<std::string> ips;
  for (const int host_index : etcd_host_indexes) ips.push_back(host_ips.at(host_index));
  std::erase(ips, "");
  return ips;
}

std::vector<int> Deployment::GetEtcdMembers(int host_index) const {
  std::vector<int> members;
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    if (etcd_host_indexes[member] == host_index) members.push_back(member);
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

std::vector<std::string> Deployment::ListLocalEtcdIps() const {
  if (GetLocalEtcdMembers().empty()) return {};
  return {GetLocalIp()};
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
    addresses[port] = {get_address(link), get_address(reverse_link),
                       !link_ips.empty() || !IsLocalMachine(config, *this, GetSender(reverse_link)),
                       !link_ips.empty()};
  }
  return addresses;
}

std::vector<TcpAddress> Deployment::ListListenAddresses(const ClusterConfig& config,
                                                        MachineId machine) const {
  // Even with a wiring file: a spare probes this one to see whether its predecessor runs.
  std::vector<TcpAddress> addresses{GetNodeAddress(config, machine)};
  for (const std::optional<LinkAddresses>& link : GetPortAddresses(config, machine)) {
    if (link && std::ranges::count(addresses, link->local) == 0) addresses.push_back(link->local);
  }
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
  const std::filesystem::path path = state_directory.GetDeploymentPath();
  const std::string staged_path = path.string() + ".staged";
  WritePrivateFile(staged_path, nlohmann::json(deployment).dump(2) + "\n");
  if (struct stat status{}; stat(path.c_str(), &status) == 0) {
    CheckSystemCall(chown(staged_path.c_str(), status.st_uid, status.st_gid), "set the owner of {}",
                    staged_path);
    CheckSystemCall(chmod(staged_path.c_str(), status.st_mode), "set the mode of {}", staged_path);
  }
  CheckSystemCall(rename(staged_path.c_str(), path.c_str()), "replace {}", path.native());
  SyncDirectory(state_directory.GetRoot());
}

Deployment UpdateDeployment(const StateDirectory& state_directory,
                            const std::function<void(Deployment&)>& update) {
  const std::filesystem::path path = GetDeploymentLockPath(state_directory);
  const FileDescriptor lock(CheckSystemCall(
      open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600), "open {}", path.native()));
  CheckSystemCall(flock(lock.Get(), LOCK_EX), "lock {}", path.native());
  const Deployment previous = LoadDeployment(state_directory);
  Deployment deployment = previous;
  update(deployment);
  if (deployment != previous) SaveDeployment(state_directory, deployment);
  return deployment;
}

std::filesystem::path GetDeploymentLockPath(const StateDirectory& state_directory) {
  return state_directory.GetRoot() / "deployment.lock";
}

void ResolveHostAddress(Deployment& deployment, int host_index) {
  const std::string dns_name = deployment.GetDnsName(host_index);
  if (dns_name.empty()) return;
  std::string& ip = deployment.host_ips.at(host_index);
  const std::string previous_ip = ip;
  try {
    ip = ResolveHost(dns_name);
  } catch (const InvalidArgument&) {
    // The name of a dead host may be gone, and the name server may be down.
  }
  deployment.has_unpublished_address |=
      host_index == deployment.local_host_index && ip != previous_ip;
}

void RequireUnreplacedHost(const Deployment& deployment) {
  Require<HostReplaced>(
      deployment.successor_ip.empty(),
      "host {} at {} has been replaced by a spare at {}. One `hulmesh up` here copies any outcomes "
      "that a recovery has missed; after that, delete this state directory with `hulmesh down "
      "--remove`. To undo the replacement instead, stop the spare, create another directory here "
      "with `hulmesh up --prepare-only`, and move machines/*/data into it",
      deployment.GetHostName(deployment.local_host_index), deployment.GetLocalIp(),
      deployment.successor_ip);
}

}  // namespace hulmesh
