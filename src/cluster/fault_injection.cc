#include <array>
#include <mutex>

#include "base/check.h"
#include "cluster/cluster_processes.h"
#include "cluster/etcd_member.h"
#include "cluster/fault.h"
#include "cluster/node_probe.h"
#include "cluster/process.h"
#include "runtime/cluster_log.h"
#include "runtime/deployment.h"
#include "runtime/link_fault.h"

namespace hulmesh {
namespace {

void InjectLinkFault(const StateDirectory& state_directory, const ClusterConfig& config,
                     const Fault& fault) {
  std::vector<Endpoint> senders = {{fault.machine, fault.port}};
  if (!fault.is_one_way) {
    senders.push_back(config.topology.GetEndpoint(MakeLinkId(fault.machine, fault.port)));
    Require(GetHostIndex(config, senders[0].machine) == GetHostIndex(config, senders[1].machine),
            "the link ends at machine {} on another host; inject a one-way fault on each host",
            senders[1].machine);
  }
  double fraction = fault.fraction;
  if (fault.kind != FaultKind::kSlowLink) fraction = fault.kind == FaultKind::kCutLink ? 0 : 1;
  std::vector<MachineId> machines;
  for (const Endpoint& sender : senders) {
    SaveLinkFraction(state_directory, sender.machine, sender.port, fraction);
    machines.push_back(sender.machine);
  }
  // A paused node reads the command when it resumes, and a dead one reads the file when it starts.
  NodeProbe(state_directory).SendCommand(AdminCommand::kReloadLinkFaults, machines);
}

void RestartProcess(const StateDirectory& state_directory, const Fault& fault,
                    const std::filesystem::path& executable) {
  if (fault.etcd_member) {
    if (fault.wipes_disk) WipeEtcdMember(state_directory, *fault.etcd_member);
    SpawnEtcdMember(state_directory, *fault.etcd_member, executable);
  } else {
    if (fault.wipes_disk)
      std::filesystem::remove_all(state_directory.GetDataDirectory(fault.machine));
    SpawnNode(state_directory, fault.machine, executable);
  }
}

void InjectProcessFault(const StateDirectory& state_directory, const Fault& fault,
                        const std::filesystem::path& executable) {
  const std::filesystem::path pid_path = fault.etcd_member
                                             ? state_directory.GetEtcdPidPath(*fault.etcd_member)
                                             : state_directory.GetNodePidPath(fault.machine);
  if (fault.kind == FaultKind::kPause || fault.kind == FaultKind::kResume) {
    Require<Error>(SetProcessPaused(pid_path, fault.kind == FaultKind::kPause),
                   "cannot inject {}: the process is not running", FormatFault(fault));
    return;
  }
  KillProcesses(std::array{pid_path});
  if (fault.kind == FaultKind::kRestart) RestartProcess(state_directory, fault, executable);
}

}  // namespace

std::function<void()> PrepareFault(const StateDirectory& state_directory, const Fault& fault,
                                   const std::filesystem::path& executable) {
  const ClusterConfig config = LoadClusterConfig(state_directory);
  Require(config.allow_faults, "the cluster in {} was started without --allow-faults",
          state_directory.GetRoot().native());
  ValidateFault(fault, config);
  const Deployment deployment = LoadDeployment(state_directory);
  const int host_index = fault.etcd_member ? deployment.etcd_host_indexes.at(*fault.etcd_member)
                                           : GetHostIndex(config, fault.machine);
  Require(host_index == deployment.local_host_index, "{} must be injected on host {}",
          FormatFault(fault), deployment.host_ips.at(host_index));
  return [=] {
    static std::mutex mutex;
    const std::lock_guard lock(mutex);
    AppendToClusterLog(state_directory, "fault " + FormatFault(fault));
    if (fault.IsLinkFault()) {
      InjectLinkFault(state_directory, config, fault);
    } else {
      InjectProcessFault(state_directory, fault, executable);
    }
  };
}

void InjectFault(const StateDirectory& state_directory, const Fault& fault,
                 const std::filesystem::path& executable) {
  PrepareFault(state_directory, fault, executable)();
}

}  // namespace hulmesh
