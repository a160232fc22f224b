#include "tools/simulator/simulated_network.h"

#include <algorithm>
#include <utility>

#include "protocol/wire_sizes.h"
#include "tools/simulator/simulated_cluster.h"

namespace hulmesh {
namespace {

constexpr Duration kMinHandshakeDelay = std::chrono::microseconds(300);
constexpr Duration kMaxHandshakeDelay = std::chrono::milliseconds(100);

}  // namespace

SimulatedNetwork::SimulatedNetwork(SimulatedCluster& cluster)
    : cluster_(cluster),
      scheduler_(cluster.GetScheduler()),
      topology_(cluster.GetConfig().topology),
      wires_(topology_.GetLinkIdCount(),
             Wire{std::vector<OrderedChannel>(1 + cluster.GetConfig().GetPlaneCount())}) {}

void SimulatedNetwork::SendFrame(LinkId link, int connection, std::uint32_t session, Bytes bytes,
                                 Time departure_time) {
  Wire& wire = wires_[link];
  if (session != wire.session) return;
  wire.has_lost_bytes |= wire.fraction == 0;
  const Endpoint end = topology_.GetEndpoint(link);
  SimulatedProcess* receiver = cluster_.FindProcess(end.machine);
  if (wire.has_lost_bytes || receiver == nullptr) return;

  if (cluster_.edit_frame) cluster_.edit_frame(bytes);
  if (std::exchange(wire.corrupts_next_frame, false)) {
    const std::size_t size = scheduler_.DrawBool(0.5) ? kFrameHeaderBytes : bytes.size();
    bytes[scheduler_.DrawIndex(size)] ^= 1U << scheduler_.DrawIndex(8);
  }
  if (scheduler_.DrawBool(cluster_.GetOptions().split_probability)) {
    const auto middle = bytes.begin() + static_cast<int>(scheduler_.DrawIndex(bytes.size()));
    receiver->DeliverLinkBytes(DrawArrivalTime(link, connection, departure_time), end.port,
                               connection, session, {bytes.begin(), middle});
    bytes.erase(bytes.begin(), middle);
  }
  receiver->DeliverLinkBytes(DrawArrivalTime(link, connection, departure_time), end.port,
                             connection, session, std::move(bytes));
}

void SimulatedNetwork::CloseConnection(LinkId link, std::uint32_t session) {
  if (session != wires_[link].session) return;
  wires_[link].is_open = false;
  SendClose(link);
  ScheduleHandshake(link);
}

void SimulatedNetwork::HandleProcessReady(MachineId machine) {
  for (int port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(machine, port);
    if (!topology_.HasLink(link)) continue;
    ApplyRate(link);
    ScheduleHandshake(link);
  }
}

void SimulatedNetwork::HandleProcessEnded(MachineId machine, bool is_silent) {
  for (int port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(machine, port);
    if (!topology_.HasLink(link)) continue;
    wires_[link].is_open = false;
    if (!is_silent) SendClose(link);
  }
}

void SimulatedNetwork::SetFraction(LinkId link, double fraction) {
  Wire& wire = wires_[link];
  const bool was_cut = std::exchange(wire.fraction, fraction) == 0;
  ApplyRate(link);
  if (!was_cut || fraction == 0) return;
  if (!wire.is_open) SendClose(link);
  if (wire.has_lost_bytes) ResetConnection(link);
  ScheduleHandshake(link);
}

void SimulatedNetwork::ResetConnection(LinkId link) {
  if (SimulatedProcess* process = cluster_.FindProcess(GetSender(link))) {
    if (wires_[link].session == 0) return;
    process->DeliverLinkDown(scheduler_.GetTime(), GetPort(link), wires_[link].session);
  }
}

void SimulatedNetwork::StallLink(LinkId link, Duration duration) {
  DelayConnections(link, scheduler_.GetTime() + duration);
}

void SimulatedNetwork::DelayConnections(LinkId link, Time time) {
  for (OrderedChannel& channel : wires_[link].channels) channel.ReserveArrivalTime(time);
}

Time SimulatedNetwork::DrawArrivalTime(LinkId link, int connection, Time departure_time) {
  const SimulationOptions& options = cluster_.GetOptions();
  const Duration shard_delay =
      connection > 0 ? DrawShardDelay(scheduler_, options.max_shard_delay) : Duration{};
  return wires_[link].channels[connection].ReserveArrivalTime(
      std::max(scheduler_.GetTime(), departure_time) + shard_delay + options.link_latency +
      cluster_.GetConfig().link_latency + scheduler_.DrawDuration(options.link_jitter));
}

void SimulatedNetwork::SendClose(LinkId link) {
  const Endpoint end = topology_.GetEndpoint(link);
  SimulatedProcess* receiver = cluster_.FindProcess(end.machine);
  if (receiver == nullptr || wires_[link].fraction == 0 || wires_[link].session == 0) return;
  receiver->DeliverLinkDown(DrawArrivalTime(link), end.port, wires_[link].session);
}

void SimulatedNetwork::ScheduleHandshake(LinkId link) {
  link = std::min(link, topology_.GetReverseLink(link));
  if (std::exchange(wires_[link].is_connecting, true)) return;
  scheduler_.ScheduleAfter(scheduler_.DrawLogUniform(kMinHandshakeDelay, kMaxHandshakeDelay),
                           [this, link] { AttemptHandshake(link); });
}

// A failed attempt is repeated when its cause ends.
void SimulatedNetwork::AttemptHandshake(LinkId link) {
  wires_[link].is_connecting = false;
  const std::array directions{link, topology_.GetReverseLink(link)};
  if (wires_[directions[0]].is_open && wires_[directions[1]].is_open) return;
  for (const LinkId direction : directions) {
    const SimulatedProcess* process = cluster_.FindProcess(GetSender(direction));
    if (process == nullptr || process->IsPaused() || wires_[direction].fraction == 0) return;
  }
  const std::uint32_t session = ++session_count_;
  for (const LinkId direction : directions) {
    Wire& wire = wires_[direction];
    wire.session = session;
    wire.is_open = true;
    wire.has_lost_bytes = false;
    const Endpoint end = topology_.GetEndpoint(direction);
    const Time time = DrawArrivalTime(direction);
    DelayConnections(direction, time);
    cluster_.FindProcess(end.machine)->DeliverLinkUp(time, end.port, session);
  }
}

void SimulatedNetwork::ApplyRate(LinkId link) {
  const double rate = cluster_.GetConfig().link_bytes_per_second * wires_[link].fraction;
  SimulatedProcess* process = cluster_.FindProcess(GetSender(link));
  if (process != nullptr && rate > 0) process->SetLinkRate(GetPort(link), rate);
}

}  // namespace hulmesh
