#include "operations/cluster/host_checks.h"

#include "base/check.h"
#include "io/memory_usage.h"
#include "operations/cluster/etcd_program.h"
#include "operations/cluster/start_reserve.h"
#include "operations/deployment/credentials.h"
#include "runtime/daemon.h"
#include "runtime/disk_budget.h"

namespace hulmesh {
namespace {

constexpr std::uint64_t kNodeMemoryBytes = 4 << 20;
constexpr std::uint64_t kEtcdMemoryBytes = 64 << 20;
constexpr std::uint64_t kNodeDiskBytes = 256 << 10;

// Linux binds no IPv6 address, and selects none as a source, until its interface has had a carrier.
bool IsTentativeIp(const std::string& ip) {
  if (!IsIpv6(ip) || FindInterface(ip).empty()) return false;
  try {
    std::ignore = BindUdpSocket({ip});
    return false;
  } catch (const IoError&) {
    return true;
  }
}

// If two cables share a subnet, the kernel sends the traffic of both through one interface.
void CheckCableRoutes(const PortAddresses& addresses, const std::vector<std::string>& link_ips) {
  for (const std::optional<LinkAddresses>& link : addresses) {
    if (!link || !FindInterface(link->remote.ip).empty() || IsTentativeIp(link->local.ip)) continue;
    const std::string source_ip = FindSourceIp(link->remote.ip);
    if (source_ip.empty() || std::ranges::count(link_ips, source_ip) == 0) continue;
    const std::string expected_interface = FindInterface(link->local.ip);
    const std::string interface = FindInterface(source_ip);
    Require(interface == expected_interface,
            "the route to {0} uses interface {1}, but its cable is on {2}; give each cable its own "
            "subnet, or run `ip route add {0} dev {2} src {3}`",
            link->remote.ip, interface, expected_interface, link->local.ip);
  }
}

}  // namespace

FreeResources MeasureFreeResources(const StateDirectory& state_directory) {
  return {
      MeasureAvailableMemory(), std::filesystem::space(state_directory.GetRoot()).available,
      DiskBudget(state_directory.GetRoot(), state_directory.GetEtcdRoot()).QueryHeadroomBytes()};
}

void CheckHostResources(const StateDirectory& state_directory, const ProcessList& processes,
                        const FreeResources& resources) {
  const std::size_t node_count = processes.machines.size();
  const std::size_t member_count = processes.etcd_members.size();
  if (member_count > 0) std::ignore = FindEtcdProgram();
  RaiseDescriptorLimit(std::max(static_cast<int>(node_count) + 64, kDaemonDescriptorCount));

  const std::uint64_t memory_bytes =
      node_count * kNodeMemoryBytes + member_count * kEtcdMemoryBytes;
  Require<Error>(memory_bytes <= resources.memory_bytes,
                 "too little memory: {} idle machines need {} MiB, and {} MiB are available",
                 node_count, memory_bytes >> 20U, resources.memory_bytes >> 20U);

  if (std::filesystem::exists(state_directory.GetConfigPath())) return;  // The space is in use.
  const std::uint64_t disk_bytes = node_count * kNodeDiskBytes +
                                   member_count * (kEtcdPeakBytes + kEtcdReserveBytes) +
                                   resources.disk_headroom_bytes;
  Require<Error>(
      disk_bytes <= resources.disk_bytes,
      "too little disk space in {}: {} machines and etcd need {} MiB before any results, "
      "and {} MiB are free",
      state_directory.GetRoot().native(), node_count, disk_bytes >> 20U,
      resources.disk_bytes >> 20U);
}

void CheckPorts(const ClusterConfig& config, const Deployment& deployment,
                const ProcessList& processes, AddressCheck cable_check) {
  const int end_port = deployment.base_port + 2 * kEtcdMemberCount + config.GetMachineCount();
  Require(deployment.base_port > 0 && end_port <= 65536,
          "--base-port={} puts the ports of {} machines outside [1, 65535]", deployment.base_port,
          config.GetMachineCount());
  for (const int member : processes.etcd_members) {
    std::ignore = ListenOnTcpSocket(deployment.GetEtcdClientAddress(member));
    std::ignore = ListenOnTcpSocket(deployment.GetEtcdPeerAddress(member));
  }
  const AddressCheck check = deployment.link_ips.empty() ? AddressCheck::kRequired : cable_check;
  for (const MachineId machine : processes.machines) {
    for (const TcpAddress& address : deployment.ListListenAddresses(config, machine)) {
      const AddressCheck address_check =
          !deployment.link_ips.empty() && IsTentativeIp(address.ip) ? AddressCheck::kNone : check;
      std::ignore = ListenOnTcpSocket(address, address_check);
      std::ignore = BindUdpSocket(address, address_check);
    }
    if (!deployment.link_ips.empty() && check == AddressCheck::kRequired)
      CheckCableRoutes(deployment.GetPortAddresses(config, machine), deployment.link_ips);
  }
}

Deployment MakeLoopbackDeployment(const ClusterConfig& config) {
  constexpr int kAttemptCount = 20;
  constexpr int kBasePortCount = 16000;  // With 4,096 machines, all ports stay below 32,768.
  for (int attempt = 1;; ++attempt) {
    const std::uint64_t bits = DrawRandomBits();
    Deployment deployment{
        .host_ips = {fmt::format("127.{}.{}.{}", 1 + bits % 254, (bits >> 16U) % 256,
                                 1 + (bits >> 24U) % 254)},
        .base_port = kDefaultBasePort + static_cast<int>((bits >> 40U) % kBasePortCount)};
    try {
      CheckPorts(config, deployment, ListLocalProcesses(config, deployment));
      return deployment;
    } catch (const IoError&) {
      if (attempt == kAttemptCount) throw;  // A listener on 0.0.0.0 holds one of the ports.
    }
  }
}

}  // namespace hulmesh
