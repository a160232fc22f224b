#include "cluster/readiness.h"

#include <fstream>
#include <thread>

#include "base/check.h"
#include "cluster/cluster_processes.h"
#include "cluster/node_probe.h"
#include "cluster/process.h"
#include "io/clock.h"
#include "runtime/deployment.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Returns the last line of a log that contains `pattern`.
std::string FindLastLine(const std::filesystem::path& path, const std::string& pattern) {
  constexpr std::size_t kMaxLength = 400;
  std::string found;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.find(pattern) != std::string::npos) found = line.substr(0, kMaxLength);
  }
  return found;
}

// Returns an empty string if the machine is ready.
std::string DescribeUnreadiness(const ClusterConfig& config, const Deployment& deployment,
                                MachineId machine, const std::optional<NodeReport>& report) {
  if (!report) return fmt::format("machine {} does not answer", machine);
  for (Port port = 0; port < kPortCount; ++port) {
    const MachineId peer = config.topology.GetEndpoint(MakeLinkId(machine, port)).machine;
    if (peer == kNoMachine || report->ports[port].is_connected) continue;
    return fmt::format("machine {} has no link to machine {} at {}", machine, peer,
                       deployment.GetNodeAddress(config, peer).ToString());
  }
  const NodeStatus& status = report->status;
  if (status.epoch == 0) return fmt::format("machine {} has no epoch; is etcd up?", machine);
  if (status.is_serving && status.has_all_links &&
      status.member_count == config.GetMachineCount()) {
    return "";
  }
  return fmt::format("machine {} is in epoch {} with {} of {} members, serving={}, all_links={}",
                     machine, status.epoch, status.member_count, config.GetMachineCount(),
                     status.is_serving, status.has_all_links);
}

void RequireLiveEtcdMembers(const StateDirectory& state_directory, const Deployment& deployment) {
  for (const int member : deployment.GetLocalEtcdMembers()) {
    if (FindProcess(state_directory.GetEtcdPidPath(member))) continue;
    throw Error(fmt::format("etcd member {} exited: {}", member,
                            FindLastLine(GetEtcdLogPath(state_directory, member), " ")));
  }
}

void RequireLiveNode(const StateDirectory& state_directory, MachineId machine) {
  if (GetNodeProcessState(state_directory, machine) != ProcessState::kDead) return;
  throw Error(fmt::format(
      "machine {} exited; see {}: {}", machine, state_directory.GetLogPath().native(),
      FindLastLine(state_directory.GetLogPath(), fmt::format("critical machine {}:", machine))));
}

}  // namespace

void WaitUntilServing(const StateDirectory& state_directory, Duration timeout) {
  const ClusterConfig config = LoadClusterConfig(state_directory);
  const Deployment deployment = LoadDeployment(state_directory);
  const std::vector<MachineId> machines = deployment.GetLocalMachines(config);
  const Time deadline = ReadClock() + timeout;
  NodeProbe probe(state_directory);
  while (true) {
    RequireLiveEtcdMembers(state_directory, deployment);
    const auto reports = probe.ReadReports(1s);
    std::string reason;
    for (const MachineId machine : machines) {
      if (!reports[machine]) RequireLiveNode(state_directory, machine);
      if (!reason.empty()) continue;
      reason = DescribeUnreadiness(config, deployment, machine, reports[machine]);
      if (reason.empty() && reports[machine]->status.epoch != reports[machines[0]]->status.epoch) {
        reason = "the epoch keeps changing";
      }
    }
    if (reason.empty()) return;
    Require<Error>(ReadClock() < deadline, "the cluster does not serve after {} s: {}; see {}",
                   timeout / 1s, reason, state_directory.GetLogPath().native());
    std::this_thread::sleep_for(10ms + machines.size() * 100us);
  }
}

}  // namespace hulmesh
