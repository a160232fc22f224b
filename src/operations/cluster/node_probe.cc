#include "operations/cluster/node_probe.h"

#include <sys/socket.h>

#include "base/check.h"
#include "io/clock.h"
#include "io/memory_usage.h"
#include "io/poll_set.h"
#include "io/unix_socket.h"
#include "operations/cluster/process.h"

namespace hulmesh {
namespace {

// After this much silence, the probe checks whether the nodes that it waits for are paused.
constexpr Duration kPauseCheckInterval = std::chrono::milliseconds(10);

// Returns the answer to `request_id`, if it has arrived, and skips answers to earlier requests.
// Closes the connection if it has ended.
std::optional<NodeReport> ReceiveReport(FileDescriptor& connection, std::uint64_t request_id) {
  NodeReport report;
  ssize_t size = 0;
  while ((size = recv(connection.Get(), &report, sizeof(report), 0)) > 0) {
    Require<Error>(report.protocol_version == kProtocolVersion,
                   "a node of this host runs another version of hulmesh; stop all processes first, "
                   "through their service manager if they have one");
    if (size != sizeof(report)) break;
    if (report.request_id == request_id) return report;
  }
  if (size >= 0 || errno != EAGAIN) connection.Close();
  return std::nullopt;
}

}  // namespace

ProcessState GetNodeProcessState(const StateDirectory& state_directory, MachineId machine) {
  const std::optional<ProcessInfo> process = FindProcess(state_directory.GetNodePidPath(machine));
  if (!process) return ProcessState::kDead;
  return process->is_paused ? ProcessState::kPaused : ProcessState::kRunning;
}

std::uint64_t MeasureNodeMemoryBytes(const StateDirectory& state_directory) {
  std::uint64_t bytes = 0;
  for (const MachineId machine : ListLocalMachines(state_directory)) {
    if (const auto process = FindProcess(state_directory.GetNodePidPath(machine));
        process && process->IsVisible()) {
      bytes += ReadMemoryField(fmt::format("/proc/{}/smaps_rollup", process->pid), "Pss:");
    }
  }
  return bytes;
}

double MeasureNodeCpuSeconds(const StateDirectory& state_directory) {
  double seconds = 0;
  for (const MachineId machine : ListLocalMachines(state_directory)) {
    if (const auto process = FindProcess(state_directory.GetNodePidPath(machine))) {
      seconds += process->cpu_seconds;
    }
  }
  return seconds;
}

NodeProbe::NodeProbe(const StateDirectory& state_directory)
    : state_directory_(state_directory),
      local_machines_(ListLocalMachines(state_directory)),
      connections_(LoadClusterConfig(state_directory).GetMachineCount()) {
  RaiseDescriptorLimit(static_cast<int>(local_machines_.size()));
}

std::vector<std::optional<NodeReport>> NodeProbe::ReadReports(Duration timeout) {
  return SendCommand(AdminCommand::kReport, local_machines_, timeout);
}

std::vector<std::optional<NodeReport>> NodeProbe::ExchangeMessages(
    AdminRequest request, std::span<const MachineId> machines, Duration timeout) {
  request.request_id = ++request_count_;
  std::vector<MachineId> pending;
  for (const MachineId machine : machines) {
    // The first attempt fails if the connection led to an earlier process.
    for (int attempt = 0; attempt < 2; ++attempt) {
      if (!SendRequest(machine, request)) continue;
      pending.push_back(machine);
      break;
    }
  }
  std::vector<std::optional<NodeReport>> reports(connections_.size());
  const Time deadline = ReadClock() + timeout;
  Time pause_check_time = ReadClock() + kPauseCheckInterval;
  PollSet poll_set;
  while (!pending.empty() && ReadClock() < deadline) {
    poll_set.Clear();
    for (const MachineId machine : pending) poll_set.Add(connections_[machine]);
    poll_set.WaitUntil(std::min(deadline, pause_check_time));
    const bool checks_pause = ReadClock() >= pause_check_time;
    std::erase_if(pending, [&](MachineId machine) {
      if (!poll_set.IsReadable(connections_[machine])) {
        return checks_pause &&
               GetNodeProcessState(state_directory_, machine) == ProcessState::kPaused;
      }
      reports[machine] = ReceiveReport(connections_[machine], request.request_id);
      return reports[machine] || !connections_[machine].IsOpen();
    });
    // A check reads two files for each machine.
    if (checks_pause)
      pause_check_time = ReadClock() + kPauseCheckInterval * (1 + pending.size() / 64);
  }
  return reports;
}

bool NodeProbe::SendRequest(MachineId machine, const AdminRequest& request) {
  FileDescriptor& connection = connections_.at(machine);
  if (!connection.IsOpen()) {
    connection = ConnectToUnixSocket(state_directory_.GetAdminSocketPath(machine));
  }
  if (send(connection.Get(), &request, sizeof(request), MSG_NOSIGNAL) == sizeof(request))
    return true;
  connection.Close();
  return false;
}

}  // namespace hulmesh
