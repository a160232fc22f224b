#include "operations/cluster/fault_injection.h"

#include <array>
#include <mutex>

#include "base/check.h"
#include "base/machine_set.h"
#include "client/library/status_query.h"
#include "net/link/link_fault.h"
#include "operations/cluster/cluster_processes.h"
#include "operations/cluster/etcd_member.h"
#include "operations/cluster/etcd_program.h"
#include "operations/cluster/node_probe.h"
#include "operations/cluster/process.h"
#include "operations/cluster/start_reserve.h"
#include "operations/cluster/state_changes.h"
#include "operations/deployment/deployment.h"
#include "runtime/cluster_log.h"

namespace hulmesh {
namespace {

// Returns the machines that must reload their link faults.
std::vector<MachineId> SaveLinkFault(const StateDirectory& state_directory,
                                     const ClusterConfig& config, const Fault& fault) {
  const std::vector<LinkId> links = fault.ListLinks(config.topology);
  const MachineId last_sender = GetSender(links.back());
  Require(GetHostIndex(config, fault.machine) == GetHostIndex(config, last_sender),
          "the link ends at machine {} on another host; inject a one-way fault on each host",
          last_sender);
  std::vector<MachineId> machines;
  for (const LinkId link : links) {
    SaveLinkFraction(state_directory, GetSender(link), GetPort(link), fault.GetLinkFraction());
    machines.push_back(GetSender(link));
  }
  return machines;
}

// A paused node reads the command when it resumes, and a dead one reads the file when it starts.
void ReloadLinkFaults(const StateDirectory& state_directory, const MachineSet& senders) {
  if (senders.IsEmpty()) return;
  NodeProbe(state_directory).SendCommand(AdminCommand::kReloadLinkFaults, senders.ToVector());
}

void RestartProcess(const StateDirectory& state_directory, const Fault& fault,
                    const std::filesystem::path& executable) {
  if (fault.etcd_member) {
    if (fault.wipes_disk) WipeEtcdMember(state_directory, *fault.etcd_member);
    UpdateEtcdReserves(state_directory);
    SpawnEtcdMember(state_directory, *fault.etcd_member, executable);
  } else {
    if (fault.wipes_disk) RemoveDirectoryTree(state_directory.GetDataDirectory(fault.machine));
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
  if (fault.kind == FaultKind::kRestart && fault.etcd_member) std::ignore = FindEtcdProgram();
  KillProcesses(std::array{pid_path});
  if (fault.kind == FaultKind::kRestart) RestartProcess(state_directory, fault, executable);
}

void CheckFaultIsPermitted(const StateDirectory& state_directory, const ClusterConfig& config,
                           const Deployment& deployment, const Fault& fault) {
  Require(config.allow_faults, "the cluster in {} was started without --allow-faults",
          state_directory.GetRoot().native());
  ValidateFault(fault, config);
  Require(config.emulates_links || !fault.IsLinkFault(),
          "{} needs --link-emulation=on; use tc or ip link on a real link", FormatFault(fault));
  const int host_index = fault.etcd_member ? deployment.etcd_host_indexes.at(*fault.etcd_member)
                                           : GetHostIndex(config, fault.machine);
  Require(host_index == deployment.local_host_index, "{} must be injected on host {}",
          FormatFault(fault), deployment.host_ips.at(host_index));
}

}  // namespace

std::function<void()> PrepareFaults(const StateDirectory& state_directory,
                                    const std::vector<Fault>& faults,
                                    const std::filesystem::path& executable) {
  const bool needs_link_rate = std::ranges::count(faults, FaultKind::kSlowLink, &Fault::kind) > 0;
  const ClusterConfig config =
      needs_link_rate ? QueryClusterConfig(state_directory) : LoadClusterConfig(state_directory);
  const Deployment deployment = LoadDeployment(state_directory);
  if (!faults.empty()) RequireOwner(state_directory.GetRoot());
  for (const Fault& fault : faults)
    CheckFaultIsPermitted(state_directory, config, deployment, fault);
  return [=] {
    static std::mutex mutex;
    const std::lock_guard lock(mutex);
    MachineSet senders;
    for (const Fault& fault : faults) {
      AppendToClusterLog(state_directory, "fault " + FormatFault(fault));
      if (fault.IsLinkFault()) {
        senders = senders | MachineSet(SaveLinkFault(state_directory, config, fault));
      } else {
        InjectProcessFault(state_directory, fault, executable);
      }
    }
    ReloadLinkFaults(state_directory, senders);
  };
}

void InjectFault(const StateDirectory& state_directory, const Fault& fault,
                 const std::filesystem::path& executable) {
  PrepareFaults(state_directory, {fault}, executable)();
}

void EndLinkFaults(const StateDirectory& state_directory, std::span<const MachineId> machines) {
  MachineSet senders;
  for (const MachineId machine : machines) {
    for (Port port = 0; port < kPortCount; ++port) {
      if (LoadLinkFraction(state_directory, machine, port) == 1) continue;
      SaveLinkFraction(state_directory, machine, port, 1);
      senders.Insert(machine);
    }
  }
  ReloadLinkFaults(state_directory, senders);
}

}  // namespace hulmesh
