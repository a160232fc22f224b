#include "tools/simulator/simulated_process.h"

#include <algorithm>
#include <utility>

#include "protocol/client_messages.h"
#include "protocol/link_records.h"
#include "tools/simulator/simulated_cluster.h"

namespace hulmesh {
namespace {

// Lets virtual time advance while a node has ready work.
constexpr Duration kMinRoundInterval = std::chrono::microseconds(5);
constexpr Duration kSlowSyncDelay = std::chrono::milliseconds(1200);

// Passes `unconsumed` followed by `bytes` to `consume`, and returns what that leaves.
template <typename Consumer>
Bytes ConsumeBytes(Bytes unconsumed, ByteView bytes, Consumer consume) {
  if (!unconsumed.empty()) {
    unconsumed.insert(unconsumed.end(), bytes.begin(), bytes.end());
    bytes = unconsumed;
  }
  const ByteView rest = bytes.subspan(consume(bytes));
  return {rest.begin(), rest.end()};
}

int CountRecords(ByteView frame) {
  int count = 0;
  for (ByteView records = frame.subspan(sizeof(FrameHeader)); !records.empty(); ++count) {
    std::ignore = TakeRecord(records);
  }
  return count;
}

// An interface queues what keeps it busy while the node fills the frames of the other ports.
Duration ComputeMaxRefillDelay(const SimulationOptions& options) {
  constexpr int kRecordsPerRound = 2 * kPortCount * 32;  // Two rounds of full frames.
  return options.max_scheduling_delay + 2 * kMinRoundInterval +
         kRecordsPerRound * options.record_time;
}

}  // namespace

SimulatedProcess::SimulatedProcess(SimulatedCluster& cluster, MachineId machine, Disk& disk)
    : cluster_(cluster),
      scheduler_(cluster.GetScheduler()),
      machine_(machine),
      links_(kPortCount, Link{SimulatedWire(cluster.GetConfig().link_bytes_per_second,
                                            ComputeMaxRefillDelay(cluster.GetOptions()))}),
      node_(cluster.GetConfig(),
            {.machine = machine,
             .incarnation = scheduler_.GetRandom()() | 1U,
             .log_limits = cluster.GetOptions().log_limits,
             .max_inline_batch_bytes = cluster.GetOptions().max_inline_batch_bytes,
             .min_overlapped_bytes = cluster.GetOptions().min_overlapped_bytes,
             .min_buffer_bytes = cluster.GetOptions().min_buffer_bytes,
             .buffer_margin_bytes = cluster.GetOptions().buffer_margin_bytes},
            *this, disk, scheduler_.GetTime()) {
  for (int index = 0; index < cluster.GetConfig().GetPlaneCount(); ++index) {
    planes_.emplace_back(cluster.GetConfig(), machine, index, node_, scheduler_,
                         cluster.GetOptions().max_shard_delay);
  }
  for (Link& link : links_) link.counters.resize(1 + planes_.size());
}

LinkByteCounts SimulatedProcess::GetLinkByteCounts(Port port) const {
  LinkByteCounts counts = node_.GetLinkByteCounts(port);
  for (const SimulatedPlane& plane : planes_) counts += plane.GetPlane().GetLinkByteCounts(port);
  return counts;
}

std::size_t SimulatedProcess::GetOpenTokenCount() const {
  std::size_t count = node_.GetInlineTokenCount();
  for (const SimulatedPlane& plane : planes_) count += plane.GetPlane().GetOpenTokenCount();
  return count;
}

void SimulatedProcess::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  WakeAt(scheduler_.GetTime());
}

void SimulatedProcess::WakeAt(Time time) {
  time = std::max(time, busy_end_time_);
  if (time >= wake_time_ || is_paused_) return;
  wake_time_ = time;
  scheduler_.ScheduleAt(time + cluster_.DrawSchedulingDelay(), [weak = weak_from_this(), time] {
    const std::shared_ptr<SimulatedProcess> process = weak.lock();
    if (process && process->wake_time_ == time) process->RunRound();
  });
}

void SimulatedProcess::DeliverLinkUp(Time time, Port port, std::uint32_t session) {
  DeliverInput(time, [this, port, session] {
    links_[port].session = session;
    links_[port].unconsumed_bytes.clear();
    node_.HandleLinkUp(port, session, scheduler_.GetTime());
  });
}

void SimulatedProcess::DeliverLinkBytes(Time time, Port port, int connection, std::uint32_t session,
                                        Bytes bytes) {
  DeliverInput(time, [this, port, connection, session, bytes = std::move(bytes)] {
    Link& link = links_[port];
    if (link.session != session) return;
    if (connection > 0) return planes_[connection - 1].AddLinkBytes(port, session, bytes);
    link.unconsumed_bytes = ConsumeBytes(
        std::move(link.unconsumed_bytes), bytes,
        [&](ByteView input) { return node_.HandleLinkBytes(port, input, scheduler_.GetTime()); });
  });
}

void SimulatedProcess::DeliverLinkDown(Time time, Port port, std::uint32_t session) {
  DeliverInput(time, [this, port, session] {
    if (links_[port].session != session) return;
    // Any of the connections may be the one that fails.
    if (!planes_.empty() && scheduler_.DrawBool(0.5)) {
      ShardPlane& plane = planes_[scheduler_.DrawIndex(planes_.size())].GetPlane();
      if (plane.GetSession(port) == session)
        return plane.HandleLinkDown(port, scheduler_.GetTime());
    }
    ResetLink(port);
    node_.HandleLinkDown(port, scheduler_.GetTime());
  });
}

void SimulatedProcess::DeliverClientBytes(Time time, ConnectionId client, Bytes bytes) {
  DeliverInput(time, [this, client, bytes = std::move(bytes)] {
    if (!clients_.contains(client)) return;
    Bytes rest =
        ConsumeBytes(std::move(clients_.at(client).unconsumed_bytes), bytes, [&](ByteView input) {
          return node_.HandleClientBytes(client, input, scheduler_.GetTime());
        });
    if (clients_.contains(client)) clients_.at(client).unconsumed_bytes = std::move(rest);
  });
}

void SimulatedProcess::DeliverClientClose(Time time, ConnectionId client) {
  DeliverInput(time, [this, client] {
    if (clients_.erase(client) > 0) node_.HandleClientClosed(client, scheduler_.GetTime());
  });
}

void SimulatedProcess::DeliverDirectRequest(Time time, std::uint64_t request_id, Bytes message) {
  DeliverInput(time, [this, request_id, message = std::move(message)] {
    node_.HandleDirectRequest(request_id, message, scheduler_.GetTime());
  });
}

void SimulatedProcess::DeliverDirectResponse(Time time, std::uint64_t request_id, Bytes message) {
  DeliverInput(time, [this, request_id, message = std::move(message)] {
    node_.HandleDirectResponse(request_id, message, scheduler_.GetTime());
  });
}

void SimulatedProcess::SetLinkRate(Port port, double bytes_per_second) {
  links_[port].wire.SetRate(bytes_per_second);
  WakeAt(scheduler_.GetTime());
}

void SimulatedProcess::AcceptClient(const std::shared_ptr<SimulatedSocket>& socket) {
  clients_.emplace(socket->id, Client{socket});
}

void SimulatedProcess::CloseAllClients() {
  while (!clients_.empty()) CloseClient(clients_.begin()->first);
}

void SimulatedProcess::SendToClient(ConnectionId client, ByteView bytes, ByteView row) {
  const auto found = clients_.find(client);
  if (found == clients_.end()) return;
  const std::shared_ptr<SimulatedSocket>& socket = found->second.socket;
  Bytes output = ConcatenateBytes({{bytes, row}});
  cluster_.TraceMessages(*socket, output, /*is_from_node=*/true);
  scheduler_.ScheduleAt(cluster_.DrawClientArrivalTime(socket->to_client),
                        [socket, messages = std::move(output)] {
                          if (!socket->is_closed_by_client) socket->on_bytes(messages);
                        });
}

void SimulatedProcess::CloseClient(ConnectionId client) {
  const auto entry = clients_.extract(client);
  if (entry.empty()) return;
  const std::shared_ptr<SimulatedSocket>& socket = entry.mapped().socket;
  socket->is_closed_by_node = true;
  scheduler_.ScheduleAt(cluster_.DrawClientArrivalTime(socket->to_client), [socket] {
    if (!socket->is_closed_by_client) socket->on_close();
  });
}

void SimulatedProcess::ResetLink(Port port) {
  cluster_.GetNetwork().CloseConnection(MakeLinkId(machine_, port),
                                        std::exchange(links_[port].session, 0));
}

void SimulatedProcess::SendEtcdRequest(const EtcdRequest& request) {
  cluster_.GetEtcd().SendRequest(machine_, request,
                                 [weak = weak_from_this(), this](const EtcdResponse& response) {
                                   if (weak.expired()) return;
                                   DeliverInput(scheduler_.GetTime(), [this, response] {
                                     node_.HandleEtcdResponse(response, scheduler_.GetTime());
                                   });
                                 });
  const LogBatch batch = FindProposedBatch(request).value_or(LogBatch());
  for (const LogEntry& entry : batch.entries) {
    if (std::holds_alternative<CallDecided>(entry)) {
      cluster_.ReachPoint(ProtocolPoint::kOutcomeProposed, machine_);
    } else if (std::holds_alternative<EpochRecord>(entry)) {
      cluster_.ReachPoint(ProtocolPoint::kEpochProposed, machine_);
    } else if (!std::holds_alternative<ServingTimeAdvanced>(entry)) {
      cluster_.ReachPoint(ProtocolPoint::kJobEntryProposed, machine_);
    }
  }
}

void SimulatedProcess::SendDirectRequest(std::uint64_t request_id, MachineId destination,
                                         ByteView message) {
  cluster_.GetManagementNetwork().SendRequest(*this, request_id, destination, message);
}

void SimulatedProcess::SendDirectResponse(std::uint64_t request_id, ByteView message) {
  cluster_.GetManagementNetwork().SendResponse(request_id, message);
}

void SimulatedProcess::Log(LogLevel /*level*/, std::string_view message) {
  scheduler_.Trace("machine {}: {}", machine_, message);
}

std::uint64_t SimulatedProcess::GetAvailableMemory() {
  return cluster_.machines_without_memory.Contains(machine_)
             ? 0
             : cluster_.GetOptions().available_memory_bytes;
}

bool SimulatedProcess::HasLocalNodeExited(MachineId machine) {
  const auto& hosts = cluster_.GetConfig().host_indexes;
  return (hosts.empty() || hosts[machine] == hosts[machine_]) &&
         cluster_.FindProcess(machine) == nullptr;
}

Duration SimulatedProcess::GetWallClockTime() { return scheduler_.GetTime(); }

void SimulatedProcess::DeliverInput(Time time, Scheduler::Action input) {
  scheduler_.ScheduleAt(time, [weak = weak_from_this(), input = std::move(input)]() mutable {
    const std::shared_ptr<SimulatedProcess> process = weak.lock();
    if (!process) return;
    process->inputs_.push_back(std::move(input));
    process->WakeAt(process->scheduler_.GetTime());
  });
}

void SimulatedProcess::RunRound() {
  wake_time_ = kNever;
  if (is_paused_) return;
  const Time now = scheduler_.GetTime();
  const NodeStatus previous_status = node_.GetStatus();
  MemoryDisk& disk = cluster_.GetDisk(machine_);
  const std::uint64_t previous_sync_count = disk.GetSyncCount();
  const SimulationOptions& options = cluster_.GetOptions();
  disk.SetSyncDelay(options.min_sync_delay +
                    scheduler_.DrawDuration(options.max_sync_delay - options.min_sync_delay));
  if (cluster_.slow_disks.Contains(machine_)) disk.SetSyncDelay(kSlowSyncDelay);
  Time next_time = kNever;
  try {
    for (const Scheduler::Action& input : std::exchange(inputs_, {})) input();
    if (now >= disk.GetNextCompletionTime()) node_.HandleDiskEvent();
    for (SimulatedPlane& plane : planes_) plane.DeliverOutput();
    node_.Poll(now);
    for (SimulatedPlane& plane : planes_) plane.RunRound();
    busy_end_time_ = now;
    // A node that needs time for its records reads its input between two frames of a port.
    for (bool has_sent = true; std::exchange(has_sent, false) && busy_end_time_ == now;) {
      for (Port port = 0; port < kPortCount; ++port) has_sent |= TransmitFrame(port);
    }
  } catch (const Error& error) {
    cluster_.HandleProcessError(machine_, error);
    return;
  }
  for (Port port = 0; port < kPortCount; ++port) {
    if (!FindSendingConnection(port)) continue;
    next_time = std::min(next_time, links_[port].wire.GetRefillTime());
  }
  for (const SimulatedPlane& plane : planes_)
    next_time = std::min(next_time, plane.GetNextDeadline());
  next_time = std::min({next_time, node_.GetNextDeadline(), disk.GetNextCompletionTime()});
  WakeAt(std::max(now + kMinRoundInterval, next_time));

  const NodeStatus status = node_.GetStatus();
  if (status.epoch != previous_status.epoch) {
    cluster_.ReachPoint(ProtocolPoint::kEpochAdopted, machine_);
  }
  if (status.decided_step_count != previous_status.decided_step_count) {
    cluster_.ReachPoint(ProtocolPoint::kOutcomeAdopted, machine_);
  }
  if (GetOpenTokenCount() > 0) cluster_.ReachPoint(ProtocolPoint::kRelaying, machine_);
  if (status.root == machine_ &&
      (!status.result_counts || status.result_counts->under_replicated_count > 0)) {
    cluster_.ReachPoint(ProtocolPoint::kRepairing, machine_);
  }
  if (disk.GetSyncCount() != previous_sync_count) {
    cluster_.ReachPoint(ProtocolPoint::kSyncStarted, machine_);
  }
}

LinkEndpoint& SimulatedProcess::GetEndpoint(int connection) {
  if (connection == 0) return node_;
  return planes_[connection - 1].GetPlane();
}

std::optional<int> SimulatedProcess::FindSendingConnection(Port port) {
  const int count = static_cast<int>(1 + planes_.size());
  for (int offset = 0; offset < count; ++offset) {
    const int connection = (links_[port].next_connection + offset) % count;
    const std::size_t queued_bytes = GetEndpoint(connection).GetQueuedBytes(port);
    Require<Error>(queued_bytes <= cluster_.GetOptions().max_queue_bytes,
                   "machine={} port={} has queued_bytes={}; max_queue_bytes={}", machine_, port,
                   queued_bytes, cluster_.GetOptions().max_queue_bytes);
    if (queued_bytes > 0) return connection;
  }
  return std::nullopt;
}

bool SimulatedProcess::TransmitFrame(Port port) {
  const Time now = scheduler_.GetTime();
  Link& link = links_[port];
  if (link.wire.GetRefillTime() > now) return false;
  const std::optional<int> connection = FindSendingConnection(port);
  if (!connection) return false;
  link.next_connection = *connection + 1;
  LinkEndpoint& endpoint = GetEndpoint(*connection);
  const Frame frame = endpoint.FillFrame(port, link.wire.GetFrameBudget(), now);
  if (frame.size == 0) return false;
  Bytes bytes = ConcatenateBytes(frame.parts);
  if (const Duration record_time = cluster_.GetOptions().record_time; record_time > Duration()) {
    busy_end_time_ += record_time * CountRecords(bytes);
  }
  const Duration previous_busy_time = link.wire.GetCounters().busy_time;
  const Time departure_time = link.wire.QueueFrame(frame.size, busy_end_time_);
  const std::uint32_t session =
      *connection == 0 ? link.session : planes_[*connection - 1].GetPlane().GetSession(port);
  cluster_.GetNetwork().SendFrame(MakeLinkId(machine_, port), *connection, session,
                                  std::move(bytes), departure_time);
  InterfaceCounters& counters = link.counters[*connection];
  counters.transmitted_bytes += frame.size;
  counters.busy_time += link.wire.GetCounters().busy_time - previous_busy_time;
  if (link.wire.IsUnlimited()) return true;
  counters.nominal_time = ConvertToDuration(static_cast<double>(counters.transmitted_bytes) /
                                            node_.GetConfig().link_bytes_per_second);
  endpoint.HandleInterfaceCounters(port, counters);
  return true;
}

}  // namespace hulmesh
