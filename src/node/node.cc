#include "node/node.h"

#include <utility>

#include "node/components.h"
#include "node/router_polling.h"

namespace hulmesh {
namespace {

constexpr Duration kMaxPollInterval = std::chrono::milliseconds(250);

// Fills a packet of any network, so that it stalls on a path that drops large packets.
constexpr std::size_t kMtuProbeBytes = 16 << 10;

bool IsOmittedByHoldDown(const ClusterState& state, Port port) {
  const LinkId link = MakeLinkId(state.machine, port);
  return state.is_member && !state.record.IsLive(link) &&
         state.link_states.GetLiveSession(link) != 0 && state.link_states.IsHeldDown(link);
}

}  // namespace

Node::Node(const ClusterConfig& config, const NodeOptions& options, NodeEnvironment& environment,
           Disk& disk, Time now)
    : parts_(std::make_unique<NodeComponents>(config, options, environment, disk, now)),
      poll_time_(now) {}

Node::~Node() = default;

void Node::SetHostAddresses(std::vector<HostAddress> addresses, Time now) {
  parts_->now = now;
  parts_->has_control_input = true;
  const ClusterState& state = parts_->state;
  for (Port port = 0; port < kPortCount; ++port) {
    if (parts_->monitor.GetSession(port) == 0) continue;
    const MachineId neighbor =
        state.config.topology.GetEndpoint(MakeLinkId(state.machine, port)).machine;
    if (state.link_states.GetHostAddress(neighbor).IsReplacedBy(addresses.at(neighbor)))
      ResetLink(port, LogLevel::kInfo, "the neighbor's host has been replaced");
  }
  parts_->control.SetHostAddresses(std::move(addresses));
}

void Node::CloseLink(Port port) {
  parts_->has_control_input = true;
  parts_->monitor.HandleLinkDown(port);
  parts_->transport.HandleLinkDown(port);
  parts_->shards.BroadcastInput(plane_input::SetLinkSession{port, 0});
}

void Node::ResetLink(Port port, LogLevel level, std::string_view reason) {
  parts_->environment.Log(level,
                          fmt::format("link {} is reset: {}", FormatDirection(port), reason));
  CloseLink(port);
  parts_->environment.ResetLink(port);
}

void Node::HandleLinkUp(Port port, std::uint32_t session, Time now) {
  parts_->now = now;
  CloseLink(port);
  parts_->monitor.HandleLinkUp(port, session, now);
  parts_->transport.HandleLinkUp(port);
  parts_->shards.BroadcastInput(plane_input::SetLinkSession{port, session});
  // The link is not live until the control plane's first message has followed this.
  if (parts_->state.IsBetweenHosts(port)) SendPadding(port, kMtuProbeBytes);
  parts_->control.HandleLinkUp(port);
}

void Node::HandleLinkDown(Port port, Time now) {
  parts_->now = now;
  CloseLink(port);
}

std::size_t Node::HandleLinkBytes(Port port, ByteView bytes, Time now) {
  parts_->now = now;
  if (parts_->monitor.GetSession(port) == 0) return bytes.size();
  parts_->monitor.RecordReceive(port, now);
  try {
    return parts_->transport.HandleLinkBytes(port, bytes);
  } catch (const CorruptData& error) {
    ResetLink(port, LogLevel::kWarning, error.what());
    return bytes.size();
  }
}

std::size_t Node::GetQueuedBytes(Port port) const { return parts_->transport.GetQueuedBytes(port); }

bool Node::HasUrgentRecord(Port port) const { return parts_->transport.HasUrgentRecord(port); }

int Node::GetWireWeight(Port port) const {
  return parts_->shards.HasPlanes() ? parts_->transport.GetQueue(port).GetTurnWeight() : 0;
}

Frame Node::FillFrame(Port port, std::size_t budget_bytes, Time now) {
  const Frame frame = parts_->transport.FillFrame(port, budget_bytes);
  if (frame.size > 0) parts_->monitor.RecordSend(port, now);
  return frame;
}

void Node::SetCacheBypass(Port port, bool bypasses_cache) {
  parts_->transport.SetCacheBypass(port, bypasses_cache);
}

bool Node::HasWireMemory(std::size_t byte_count) { return parts_->wire_limit.HasSpace(byte_count); }

void Node::SendPadding(Port port, std::size_t size) { parts_->transport.SendPadding(port, size); }

void Node::HandleInterfaceCounters(Port port, const InterfaceCounters& counters) {
  interfaces_[port] = counters;
  UpdateLinkCapacity(port);
}

void Node::HandleUnlimitedLinkEstimate(Port port, float fraction,
                                       std::optional<double> backlog_rate, bool is_backlog_steady) {
  const bool has_become_steady =
      backlog_rate && is_backlog_steady && parts_->monitor.RecordSteadyBacklog(port, parts_->now);
  if (parts_->monitor.RecordUnlimitedLinkEstimate(port, fraction, backlog_rate, parts_->now) ||
      has_become_steady)
    poll_time_ = control_deadline_ = parts_->now;
}

void Node::UpdateLinkCapacity(Port port) {
  LinkMonitor& monitor = parts_->monitor;
  const float capacity = monitor.GetCapacity(port);
  const InterfaceCounters counters = parts_->shards.AddInterfaceCounters(port, interfaces_[port]);
  monitor.RecordCounters(port, counters);
  parts_->link_busy_times[port] = counters.busy_time;
  if (monitor.GetCapacity(port) != capacity) poll_time_ = control_deadline_ = parts_->now;
}

std::vector<PlaneInput> Node::TakePlaneInput(int shard_index) {
  return parts_->shards.TakeInput(shard_index);
}

MemoryAdmission& Node::GetMemoryAdmission() { return parts_->memory; }

void Node::HandlePlaneOutput(int shard_index, PlaneOutput output, Time now) {
  parts_->now = now;
  std::visit([&](auto& content) { HandleOutput(shard_index, std::move(content)); }, output);
}

void Node::HandleOutput(int shard_index, ShardEvent event) {
  parts_->has_control_input = true;
  parts_->shards.AddEvent(shard_index, std::move(event));
}

void Node::HandleOutput(int /*shard_index*/, const plane_output::ClientMessages& output) {
  parts_->clients.SendToClient(output.connection, output.messages);
}

void Node::HandleOutput(int /*shard_index*/, const plane_output::ClientRefused& output) {
  if (parts_->jobs.GetSessions().IsOpen(output.connection))
    parts_->gateway.RefuseConnection(output.connection, {output.reason, false});
}

void Node::HandleOutput(int /*shard_index*/, plane_output::EncodedResults output) {
  if (!parts_->exchange.IsStoring(output.source)) return;
  parts_->store->AppendResultBlock(output.source.call, std::move(output.block));
}

void Node::HandleOutput(int /*shard_index*/, const plane_output::BackupReceived& output) {
  parts_->has_control_input = true;
  try {
    parts_->store->HandleBackupBlock(output.epoch, output.sender, output.block);
  } catch (const CorruptData& error) {
    // As for such bytes on the node's own connection. The reset of any link begins an epoch, in
    // which the source sends the rows again.
    const ClusterState& state = parts_->state;
    for (Port port = 0; port < kPortCount; ++port) {
      if (!state.record.IsLive(MakeLinkId(state.machine, port))) continue;
      return ResetLink(
          port, LogLevel::kWarning,
          fmt::format("a backup of machine {} is invalid: {}", output.sender, error.what()));
    }
  }
}

void Node::HandleOutput(int /*shard_index*/, const plane_output::BackupDropped& output) {
  parts_->has_control_input = true;
  parts_->store->HandleBackupDrop(output.epoch, output.sender, output.drop);
}

void Node::HandleOutput(int shard_index, const plane_output::LinkFailed& output) {
  if (parts_->monitor.GetSession(output.port) != output.session) return;
  ResetLink(output.port, output.level, fmt::format("in shard {}, {}", shard_index, output.reason));
}

void Node::HandleOutput(int shard_index, plane_output::Counters counters) {
  parts_->transport.AddAwaitedPorts(counters.awaited_ports);
  parts_->shards.SetCounters(shard_index, std::move(counters));
  for (Port port = 0; port < kPortCount; ++port) UpdateLinkCapacity(port);
}

void Node::HandleOutput(int shard_index, const plane_output::ClientCheckRequested& output) {
  parts_->shards.SendInput(shard_index, plane_input::ClientsChecked{output.number});
}

std::size_t Node::HandleClientBytes(ConnectionId connection, ByteView bytes, Time now) {
  parts_->now = now;
  return parts_->gateway.HandleBytes(connection, bytes);
}

void Node::HandleClientClosed(ConnectionId connection, Time now) {
  parts_->now = now;
  parts_->gateway.HandleClosed(connection);
}

void Node::HandleEtcdResponse(const EtcdResponse& response, Time now) {
  parts_->now = now;
  parts_->has_control_input = true;
  if (response.request_id >= kFirstArchiveRequestId) {
    parts_->store->HandleArchiveResponse(response);
  } else {
    parts_->control.HandleEtcdResponse(response);
  }
}

void Node::HandleDirectRequest(std::uint64_t request_id, ByteView message, Time now) {
  parts_->now = now;
  parts_->has_control_input = true;
  parts_->store->HandleDirectRequest(request_id, message);
}

void Node::HandleDirectResponse(std::uint64_t request_id, ByteView message, Time now) {
  parts_->now = now;
  parts_->has_control_input = true;
  parts_->store->HandleDirectResponse(request_id, message);
}

void Node::HandleDiskEvent() { parts_->has_control_input = true; }

bool Node::SendAdminMessage(MachineId destination, const AdminMessage& message) {
  parts_->has_control_input = true;
  return parts_->control.SendAdminMessage(destination, message);
}

std::vector<ReceivedAdminMessage> Node::TakeAdminMessages() {
  return parts_->control.TakeAdminMessages();
}

// The failure of one link has all others probed, since the links of a host may share a faulty port.
void Node::PollLinks() {
  LinkMonitor& monitor = parts_->monitor;
  const ClusterState& state = parts_->state;
  if (std::exchange(polled_epoch_, state.record.epoch) != state.record.epoch &&
      std::exchange(polled_members_, state.view.members) == state.view.members) {
    due_mtu_probes_.set();
  }
  for (Port port = 0; port < kPortCount; ++port) {
    if (monitor.DetectSilence(port, parts_->now) ||
        (monitor.ConfirmSuspicion(port, parts_->now) && parts_->control.IsNeighborCutOff(port))) {
      parts_->control.HandleLinkSilent(port);
      ResetLink(port, LogLevel::kDebug, "the neighbor is silent");
    }
    if (monitor.TakeRateProbe(port)) SendPadding(port, LinkMonitor::kSampleBytes);
    if (monitor.TakeHeartbeat(port, parts_->now) && GetQueuedBytes(port) == 0) {
      if (due_mtu_probes_[port] && state.IsBetweenHosts(port)) {
        due_mtu_probes_.reset(port);
        SendPadding(port, kMtuProbeBytes);
      } else {
        SendPadding(port, monitor.GetCapacity(port) < 1 ? LinkMonitor::kSampleBytes : 0);
      }
    }
  }
}

// Most rounds of a small step only pass tokens on. Every other part would be cold, and find nothing
// to do. Measurements: journal/small-step-scheduling.md.
bool Node::PollOnlyShard() {
  NodeComponents& parts = *parts_;
  const Time deadline = std::min(control_deadline_, control_poll_time_ + kMaxBusyPollInterval);
  if (parts.has_control_input || parts.now >= deadline) return false;
  bool has_tokens = HasStepInFlight();
  for (Port port = 0; port < kPortCount && !has_tokens; ++port)
    has_tokens = GetQueuedBytes(port) > 0;
  if (!has_tokens) return false;
  parts.shards.Poll();
  poll_time_ = std::max(parts.now, std::min(deadline, parts.shards.GetNextDeadline()));
  return !parts.shards.HasUrgentEvents();
}

void Node::Poll(Time now) {
  NodeComponents& parts = *parts_;
  parts.now = now;
  parts.has_control_input |= parts.gateway.TakeControlFlag();
  if (PollOnlyShard()) return;
  PollLinks();
  const Duration scheduling_allowance = parts.monitor.GetSchedulingAllowance();
  do {
    parts.transport.DeliverLocalMessages();
    parts.jobs.Poll(scheduling_allowance);         // Starts the sources of new calls.
    parts.exchange.Poll(parts.state.IsServing());  // Gives them to the shard.
    parts.shards.Poll();
    if (parts.shards.HasUrgentEvents()) parts.exchange.Poll(parts.state.IsServing());
    parts.store->Poll(now);
    parts.jobs.Poll(scheduling_allowance);  // Reports the finished ones.
    parts.gateway.ReleaseClosedConnections();
    parts.control.Poll();
    parts.rebalancer.Poll(now);
    parts.placement_monitor.Poll(now);
    parts.placement_admission.Poll();
    parts.jobs.SendMessages();
  } while (parts.transport.HasLocalMessages());
  const Time router_deadline =
      parts.state.is_member ? PollRouter(*parts.router, parts.transport, now) : kNever;
  parts.has_control_input = false;
  control_poll_time_ = now;
  control_deadline_ = std::min({now + kMaxPollInterval, parts.monitor.GetNextDeadline(),
                                parts.control.GetNextDeadline(), parts.store->GetNextDeadline(),
                                parts.jobs.GetNextDeadline(), parts.rebalancer.GetNextDeadline(),
                                parts.placement_monitor.GetNextDeadline(), router_deadline,
                                parts.exchange.NeedsPoll() ? now : kNever});
  poll_time_ = std::max(now, std::min(control_deadline_, parts.shards.GetNextDeadline()));
}

StepProgress Node::GetStepProgress() const { return parts_->shards.GetInlineShard().GetProgress(); }

bool Node::HasStepInFlight() const {
  return parts_->exchange.HasActiveSource() || parts_->shards.GetInlineShard().HasStepInFlight();
}

bool Node::HasUrgentTraffic() const { return parts_->transport.HasUrgentTraffic(); }

std::size_t Node::GetInlineTokenCount() const {
  return parts_->shards.GetInlineShard().GetOpenTokenCount();
}

bool Node::HasBusyPlanes() const { return parts_->shards.GetPlaneTokenCount() > 0; }

std::uint64_t Node::GetSentStepBytes() const {
  std::uint64_t byte_count = 0;
  for (Port port = 0; port < kPortCount; ++port) {
    const LinkByteCounts& counts = parts_->transport.GetByteCounts(port);
    byte_count += counts.dispatch_bytes + counts.combine_bytes;
  }
  return byte_count;
}

std::uint64_t Node::GetEndedStepCount() const { return parts_->state.GetEndedStepCount(); }

const ClusterConfig& Node::GetConfig() const { return parts_->config; }

NodeStatus Node::GetStatus() const {
  const ClusterState& state = parts_->state;
  const MachineSet absent_machines = state.GetAbsentMachines();
  bool has_all_links = state.is_member;
  for (int port = 0; has_all_links && port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(state.machine, port);
    has_all_links = state.record.IsLive(link) == state.config.topology.HasLink(link) ||
                    IsOmittedByHoldDown(state, port) ||
                    absent_machines.Contains(state.config.topology.GetEndpoint(link).machine);
  }
  return {.epoch = state.record.epoch,
          .root = state.record.root,
          .member_count = state.view.members.GetCount(),
          .is_serving = state.IsServing(),
          .has_all_links = has_all_links,
          .expected_member_count = state.config.GetMachineCount() - absent_machines.GetCount(),
          .decided_step_count = parts_->state.registry.decided_step_count,
          .open_token_count = GetInlineTokenCount() + parts_->shards.GetPlaneTokenCount(),
          .result_counts = state.IsRoot() ? parts_->store->GetClusterCounts() : std::nullopt,
          .latest_call_times = parts_->jobs.GetCalls().GetLatestTimes()};
}

bool Node::MayBeEvicted() const { return parts_->state.MayBeEvicted(); }

LinkMonitor& Node::GetLinkMonitor() { return parts_->monitor; }
const LinkMonitor& Node::GetLinkMonitor() const { return parts_->monitor; }

LinkByteCounts Node::GetLinkByteCounts(Port port) const {
  return parts_->transport.GetByteCounts(port);
}

}  // namespace hulmesh
