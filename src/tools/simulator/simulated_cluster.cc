#include "tools/simulator/simulated_cluster.h"

#include <algorithm>
#include <utility>

#include "tools/simulator/event_text.h"

namespace hulmesh {

SimulatedCluster::SimulatedCluster(Scheduler& scheduler, ClusterConfig config,
                                   const SimulationOptions& options)
    : scheduler_(scheduler),
      config_(std::move(config)),
      options_(options),
      etcd_(scheduler, options.commit_latency),
      network_(*this),
      disks_(config_.GetMachineCount()),
      processes_(config_.GetMachineCount()),
      ended_process_counts_(config_.topology.GetLinkIdCount()) {
  for (int machine = 0; machine < config_.GetMachineCount(); ++machine) {
    SetDisk(machine, MemoryDisk());
    StartMachine(machine);
  }
}

LinkByteCounts SimulatedCluster::GetLinkByteCounts(LinkId link) const {
  LinkByteCounts total = ended_process_counts_[link];
  if (const SimulatedProcess* process = FindProcess(GetSender(link)))
    total += process->GetLinkByteCounts(GetPort(link));
  return total;
}

bool SimulatedCluster::IsHealthy() const {
  if (!processes_[0]) return false;
  const Epoch epoch = processes_[0]->GetNode().GetStatus().epoch;
  return std::ranges::all_of(processes_, [&](const std::shared_ptr<SimulatedProcess>& process) {
    if (!process || process->IsPaused()) return false;
    const NodeStatus status = process->GetNode().GetStatus();
    return status.epoch == epoch && status.is_serving && status.has_all_links &&
           (status.root != process->GetMachine() ||
            (status.result_counts && status.result_counts->under_replicated_count == 0));
  });
}

void SimulatedCluster::StartMachine(MachineId machine) {
  if (processes_[machine]) return;
  try {
    processes_[machine] = std::make_shared<SimulatedProcess>(*this, machine, disks_[machine]);
  } catch (const IoError& error) {
    HandleProcessError(machine, error);
    return;
  }
  processes_[machine]->WakeAt(scheduler_.GetTime());
  network_.HandleProcessReady(machine);
}

void SimulatedCluster::KillMachine(MachineId machine, bool is_silent) {
  for (int port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(machine, port);
    ended_process_counts_[link] = GetLinkByteCounts(link);
  }
  const std::shared_ptr<SimulatedProcess> process = std::move(processes_[machine]);
  if (!process) return;
  disks_[machine].EndProcess();
  process->CloseAllClients();
  network_.HandleProcessEnded(machine, is_silent);
}

void SimulatedCluster::SetPaused(MachineId machine, bool is_paused) {
  if (!processes_[machine]) return;
  processes_[machine]->SetPaused(is_paused);
  if (!is_paused) network_.HandleProcessReady(machine);
}

void SimulatedCluster::SetDisk(MachineId machine, MemoryDisk disk) {
  disks_[machine] = std::move(disk);
  disks_[machine].SetSyncsDurable(config_.fsync);
}

std::shared_ptr<SimulatedSocket> SimulatedCluster::ConnectClient(MachineId machine) {
  if (!processes_[machine]) return nullptr;
  auto socket = std::make_shared<SimulatedSocket>();
  socket->id = ++client_count_;
  socket->machine = machine;
  processes_[machine]->AcceptClient(socket);
  return socket;
}

void SimulatedCluster::SendToNode(SimulatedSocket& socket, Bytes bytes) {
  SimulatedProcess* process = FindProcess(socket.machine);
  if (process == nullptr) return;
  TraceMessages(socket, bytes, /*is_from_node=*/false);
  if (edit_client_bytes) edit_client_bytes(bytes);
  if (scheduler_.DrawBool(options_.split_probability)) {
    const auto middle = bytes.begin() + static_cast<int>(scheduler_.DrawIndex(bytes.size()));
    process->DeliverClientBytes(DrawClientArrivalTime(socket.to_node), socket.id,
                                {bytes.begin(), middle});
    bytes.erase(bytes.begin(), middle);
  }
  process->DeliverClientBytes(DrawClientArrivalTime(socket.to_node), socket.id, std::move(bytes));
}

void SimulatedCluster::CloseSocket(SimulatedSocket& socket) {
  socket.is_closed_by_client = true;
  if (SimulatedProcess* process = FindProcess(socket.machine)) {
    process->DeliverClientClose(DrawClientArrivalTime(socket.to_node), socket.id);
  }
}

Duration SimulatedCluster::DrawSchedulingDelay() {
  return scheduler_.DrawDuration(options_.max_scheduling_delay);
}

Time SimulatedCluster::DrawClientArrivalTime(OrderedChannel& channel) {
  return channel.ReserveArrivalTime(scheduler_.GetTime() +
                                    scheduler_.DrawDuration(options_.max_client_latency));
}

void SimulatedCluster::TraceMessages(const SimulatedSocket& socket, ByteView bytes,
                                     bool is_from_node) {
  if (!scheduler_.IsTracing()) return;
  while (const std::optional<ClientMessageView> message = TakeClientMessage(bytes)) {
    const std::string text = DescribeMessage(*message);
    if (text.empty() || socket.client_name.empty()) continue;
    scheduler_.Trace("  {} {} machine {}: {}", socket.client_name, is_from_node ? "<-" : "->",
                     socket.machine, text);
  }
}

void SimulatedCluster::HandleProcessError(MachineId machine, const Error& error) {
  const std::string message = fmt::format("machine {} stopped: {}", machine, error.what());
  scheduler_.Trace("{}", message);
  KillMachine(machine);
  if (!on_process_error) throw Error(message);
  on_process_error(machine, error);
}

}  // namespace hulmesh
