#include "operations/cluster/readiness.h"

#include <fstream>
#include <thread>

#include "base/check.h"
#include "client/library/status_query.h"
#include "io/files.h"
#include "io/retry.h"
#include "net/link/cable_checker.h"
#include "operations/cluster/cluster_processes.h"
#include "operations/cluster/etcd_health.h"
#include "operations/cluster/etcd_member.h"
#include "operations/cluster/host_addresses.h"
#include "operations/cluster/node_probe.h"
#include "operations/cluster/process.h"
#include "operations/deployment/deployment.h"
#include "operations/etcd/etcd_integrity.h"
#include "operations/etcd/etcd_log_header.h"
#include "operations/etcd/etcd_membership.h"
#include "operations/etcd/port_probe.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Returns the last line of a log that contains `pattern`, unless one with `start_prefix` follows.
std::string FindLastLine(const std::filesystem::path& path, const std::string& pattern,
                         std::string_view start_prefix = {}) {
  constexpr std::size_t kMaxLength = 400;
  std::string found;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.find(pattern) != std::string::npos) found = line.substr(0, kMaxLength);
    if (!start_prefix.empty() && line.starts_with(start_prefix)) found.clear();
  }
  return found;
}

// Returns an empty string if the machine is ready.
std::string DescribeUnreadiness(const ClusterConfig& config, const Deployment& deployment,
                                MachineId machine, const std::optional<NodeReport>& report) {
  if (!report) return fmt::format("machine {} does not answer", machine);
  const PortAddresses addresses = deployment.GetPortAddresses(config, machine);
  for (Port port = 0; port < kPortCount; ++port) {
    const std::optional<LinkAddresses>& link = addresses[port];
    if (!link || report->ports[port].is_connected) continue;
    const MachineId neighbor = config.topology.GetEndpoint(MakeLinkId(machine, port)).machine;
    if (config.deferred_machines.Contains(neighbor)) continue;  // The node knows if it is absent.
    return fmt::format("machine {} has no link to machine {} at {}", machine, neighbor,
                       link->remote.ToString());
  }
  const NodeStatus& status = report->status;
  if (status.epoch == 0) return fmt::format("machine {} has no epoch; is etcd up?", machine);
  if (!status.is_serving && config.deferred_machines.Contains(machine))
    return fmt::format("machine {} has not joined; a deferred host needs a link to a member",
                       machine);
  if (status.is_serving && status.has_all_links &&
      status.member_count == status.expected_member_count) {
    return "";
  }
  return fmt::format("machine {} is in epoch {} with {} of {} members, serving={}, all_links={}",
                     machine, status.epoch, status.member_count, status.expected_member_count,
                     status.is_serving, status.has_all_links);
}

// Returns whether a peer lists a successor of `member` on another host, whose address this host may
// not know. That needs no quorum, and may be outdated.
bool IsListedOnOtherHost(const StateDirectory& state_directory, const Deployment& deployment,
                         int member) {
  if (!std::filesystem::exists(GetMemberIdentityPath(state_directory, member))) return false;
  std::string own_id;  // With it, another URL is this host's previous address.
  try {
    own_id = ReadEtcdLogHeader(GetEtcdWalPath(state_directory, member)).member_id;
  } catch (const IoError&) {
    // The log is corrupt, so only the URL decides.
  }
  return std::ranges::any_of(
      ReadPeerMemberLists(state_directory, deployment, member), [&](const auto& peer_and_list) {
        const std::optional<EtcdMemberEntry> entry = FindEtcdMember(peer_and_list.second, member);
        return entry && entry->id != own_id &&
               entry->peer_url != MakePeerUrl(state_directory, deployment, member);
      });
}

std::string DescribeEtcdExit(const StateDirectory& state_directory, int member,
                             const std::filesystem::path& executable) {
  RequireUnremovedEtcdMember(state_directory, member, executable);
  const std::filesystem::path log_path = GetEtcdLogPath(state_directory, member);
  const std::string line = FindLastLine(log_path, " ", kEtcdStartPrefix);
  return line.empty() ? fmt::format("it wrote no cause to {}", log_path.native()) : line;
}

// etcd exits, and stores nothing, if the list of members changes between a join and its start.
bool HasJoinedWithOutdatedList(const StateDirectory& state_directory, int member) {
  return !HasEtcdData(state_directory, member) &&
         !FindLastLine(GetEtcdLogPath(state_directory, member), "error validating peerURLs",
                       kEtcdStartPrefix)
              .empty();
}

// A host that starts before etcd has a quorum learns only later which members have moved. One that
// has left ends when etcd removes it, and one that has come has no directory yet.
void RequireLiveEtcdMembers(const StateDirectory& state_directory, const ClusterConfig& config,
                            const std::filesystem::path& executable, Time deadline) {
  for (const int member : LoadDeployment(state_directory).GetLocalEtcdMembers()) {
    if (FindProcess(state_directory.GetEtcdPidPath(member))) continue;
    if (!std::filesystem::exists(state_directory.GetEtcdDirectory(member)) ||
        (ReadClock() < deadline && HasJoinedWithOutdatedList(state_directory, member))) {
      CreatePrivateDirectory(state_directory.GetEtcdDirectory(member));
      SpawnEtcdMember(state_directory, member, executable);
      continue;
    }
    const auto has_live_node = [&] {  // Otherwise `down` may have ended the member.
      return std::ranges::any_of(ListLocalMachines(state_directory), [&](MachineId machine) {
        return GetNodeProcessState(state_directory, machine) != ProcessState::kDead;
      });
    };
    RetryUntil(deadline, [&] {
      return AnnounceHostToQuorum(state_directory, config) ||
             !HasEtcdData(state_directory, member) || IsMarkedAsRemoved(state_directory, member) ||
             !has_live_node();
    });
    const Deployment deployment = LoadDeployment(state_directory);
    if (!deployment.IsLocalEtcdMember(member)) continue;
    // A member without data is moving here, and the peers still list its old host.
    if (deployment.GetLocalMachines(config).empty() && HasEtcdData(state_directory, member) &&
        IsListedOnOtherHost(state_directory, deployment, member)) {
      continue;
    }
    std::string message = fmt::format("etcd member {} exited: {}", member,
                                      DescribeEtcdExit(state_directory, member, executable));
    if (HasEtcdData(state_directory, member))
      message +=
          fmt::format("; if its data is corrupt: {}", DescribeEtcdRepair(deployment, member));
    throw Error(message);
  }
}

void RequireLiveNode(const StateDirectory& state_directory, MachineId machine) {
  if (GetNodeProcessState(state_directory, machine) != ProcessState::kDead) return;
  throw Error(fmt::format(
      "machine {} exited; see {}: {}", machine, state_directory.GetLogPath().native(),
      FindLastLine(state_directory.GetLogPath(), fmt::format("critical machine {}:", machine))));
}

Readiness CheckNodes(const StateDirectory& state_directory, const ClusterConfig& config,
                     const Deployment& deployment, NodeProbe& probe) {
  const std::vector<MachineId> machines = deployment.GetLocalMachines(config);
  const auto reports = probe.ReadReports(1s);
  Readiness readiness{.is_host_serving = true};
  for (const MachineId machine : machines) {
    const std::optional<NodeReport>& report = reports[machine];
    if (!report) RequireLiveNode(state_directory, machine);
    const bool is_serving = report && report->status.is_serving;
    // The first machine that does not serve explains more than one that only lacks a neighbor.
    if (readiness.deficit.empty() || (readiness.is_host_serving && !is_serving)) {
      readiness.deficit = DescribeUnreadiness(config, deployment, machine, report);
    }
    readiness.is_host_serving &= is_serving;
    if (readiness.deficit.empty() && report->status.epoch != reports[machines[0]]->status.epoch) {
      readiness.deficit = "the epoch keeps changing";
    }
  }
  for (const MachineId machine : machines) {
    const std::optional<NodeReport>& report = reports[machine];
    for (Port port = 0; report && port < kPortCount; ++port) {
      const Endpoint end = report->ports[port].miswired_end;
      if (end.machine == kNoMachine) continue;
      readiness.deficit =
          (std::exchange(readiness.has_miswired_cable, true) ? readiness.deficit + "; " : "") +
          DescribeMiswiring(config.topology, MakeLinkId(machine, port), end);
    }
  }
  return readiness;
}

std::string DescribeUnhealthyEtcd(const std::vector<EtcdMemberHealth>& members) {
  for (const EtcdMemberHealth& health : members) {
    if (!health.IsHealthy()) return fmt::format("etcd member {}: {}", health.member, health.error);
  }
  return "";
}

// A node sees only its own links, so the cluster is asked for the cause.
std::string FindRootCause(const StateDirectory& state_directory, const ClusterConfig& config,
                          const Deployment& deployment, const Readiness& readiness) {
  if (!readiness.is_host_serving) {
    const std::string rejection = FindLastLine(state_directory.GetLogPath(), "rejected a link");
    const std::string deficit =
        readiness.deficit + (rejection.empty() ? "" : fmt::format(" (logged at {})", rejection));
    const std::vector<EtcdMemberHealth> members = ReadEtcdHealth(state_directory);
    if (2 * std::ranges::count_if(members, &EtcdMemberHealth::IsHealthy) > kEtcdMemberCount) {
      return deficit;
    }
    std::string cause = DescribeUnhealthyEtcd(members);
    for (const int member : deployment.GetLocalEtcdMembers()) {
      if (HasEtcdData(state_directory, member)) continue;
      const std::string wait =
          FindLastLine(GetEtcdLogPath(state_directory, member), "has no data", kEtcdStartPrefix);
      if (!wait.empty()) cause = wait;
    }
    const bool lacks_address = std::ranges::count(deployment.host_ips, "") > 0;
    return fmt::format("{}; etcd has no quorum: {}{}", deficit, cause,
                       lacks_address
                           ? "; if members have moved to hosts that joined while this one was "
                             "down, repeat `hulmesh up` with the current --host-file"
                           : "");
  }
  try {
    const ClusterStatus status = QueryClusterStatus(state_directory.GetRoot(), 2s);
    const MachineSet missing =
        MachineSet::MakeFull(config.GetMachineCount()) - status.members - status.absent_machines;
    if (missing.IsEmpty()) return readiness.deficit;
    return fmt::format("machines {} are missing", DescribeMachines(config, deployment, missing));
  } catch (const Unavailable&) {
    return readiness.deficit;
  }
}

}  // namespace

void WaitForNewEtcdMembers(const StateDirectory& state_directory, std::span<const int> members,
                           bool expects_other_hosts) {
  if (members.empty()) return;
  const Deployment deployment = LoadDeployment(state_directory);
  std::vector<TcpAddress> peers;
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    if (!deployment.IsLocalEtcdMember(member))
      peers.push_back(deployment.GetEtcdPeerAddress(member));
  }
  if (!expects_other_hosts && !IsAnyPortOpen(peers)) return;
  const auto is_joining = [&](int member) {
    return FindProcess(state_directory.GetEtcdPidPath(member)) &&
           (IsNewEtcdMember(state_directory, member) || HasEtcdData(state_directory, member)) &&
           !ReadEtcdHealth(state_directory, std::array{member}).front().IsHealthy();
  };
  RetryUntil(ReadClock() + kRestartGracePeriod,
             [&] { return std::ranges::none_of(members, is_joining); });
}

bool WaitUntilAnyNodeServes(const StateDirectory& state_directory, Duration timeout) {
  NodeProbe probe(state_directory);
  const auto is_running = [](const std::filesystem::path& path) {
    return FindProcess(path).has_value();
  };
  bool is_serving = false;
  RetryUntil(ReadClock() + timeout, [&] {
    is_serving = std::ranges::any_of(probe.ReadReports(1s), [](const auto& report) {
      return report && report->status.is_serving;
    });
    const std::vector<MachineId> machines = ListLocalMachines(state_directory);
    const auto node_count = std::ranges::count_if(machines, [&](MachineId machine) {
      return is_running(state_directory.GetNodePidPath(machine));
    });
    const auto member_count =
        std::ranges::count_if(ListPidPaths(state_directory), is_running) - node_count;
    return is_serving || node_count == 0 || 2 * member_count < kEtcdMemberCount;
  });
  return is_serving;
}

Readiness WaitUntilServing(const StateDirectory& state_directory, Duration timeout,
                           Duration grace_period, std::vector<int> joining_members,
                           const std::filesystem::path& executable) {
  const ClusterConfig config = LoadClusterConfig(state_directory);
  const Time deadline = ReadClock() + timeout;
  Time grace_deadline = kNever;
  NodeProbe probe(state_directory);
  while (true) {
    RequireLiveEtcdMembers(state_directory, config, executable, deadline);
    const Deployment deployment = LoadDeployment(state_directory);
    const ProcessList processes = ListLocalProcesses(config, deployment);
    Readiness readiness = CheckNodes(state_directory, config, deployment, probe);
    if (readiness.has_miswired_cable && (readiness.is_host_serving || ReadClock() >= deadline)) {
      return readiness;
    }
    if (processes.machines.empty()) {
      std::erase_if(joining_members,
                    [&](int member) { return !deployment.IsLocalEtcdMember(member); });
      readiness.deficit = DescribeUnhealthyEtcd(ReadEtcdHealth(state_directory, joining_members));
      if (readiness.deficit.empty()) return readiness;
      readiness.is_host_serving = false;
    } else if (readiness.deficit.empty()) {
      readiness.deficit =
          DescribeUnhealthyEtcd(ReadEtcdHealth(state_directory, processes.etcd_members));
      if (readiness.deficit.empty()) return readiness;
      grace_deadline = kNever;  // A member that has lost its data needs several seconds.
    } else {
      grace_deadline =
          readiness.is_host_serving ? std::min(grace_deadline, ReadClock() + grace_period) : kNever;
    }
    if (ReadClock() >= std::min(deadline, grace_deadline)) {
      readiness.deficit = FindRootCause(state_directory, config, deployment, readiness);
      return readiness;
    }
    std::this_thread::sleep_for(10ms + processes.machines.size() * 100us);
  }
}

}  // namespace hulmesh
