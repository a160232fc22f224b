#include "control/plane/link_state_flooder.h"

#include "control/plane/suspects.h"
#include "control/plane/uplink_congestion.h"

namespace hulmesh {
namespace {

// The least time between two floods.
constexpr Duration kFloodInterval = std::chrono::milliseconds(2);
// Each version of a state reaches all machines. So a starting machine waits for its other links,
// after each one for this time per machine of the cluster. Measurements: journal/scale-4096.md.
constexpr Duration kLinkWaitPerMachine = std::chrono::microseconds(500);
// It floods up to twice this often in that time. With equal intervals, the messages of all machines
// would be in flight at once.
constexpr int kMinStartFloodCount = 31;

}  // namespace

void LinkStateFlooder::SetHostAddresses(std::vector<HostAddress> addresses) {
  state_.link_states.SetHostAddresses(std::move(addresses));
  ScheduleFlood();
}

void LinkStateFlooder::HandleLinkUp(Port port) {
  silent_ports_.reset(port);
  if (!connected_ports_[port])
    link_wait_end_ = now_ + kLinkWaitPerMachine * state_.config.GetMachineCount();
  connected_ports_.set(port);
  prober_.HandleLinkUp(port);
  announcer_.HandleLinkUp(port);
  ports_without_digest_.set(port);
  proven_ports_.reset(port);
  const LinkStateDigest digest{state_.link_states.ComputeHashes(), announcer_.GetHash()};
  transport_.SendToNeighbor(port, EncodeControlMessage(digest), /*outlives_epoch=*/true);
}

void LinkStateFlooder::HandleDigest(Port port, const LinkStateDigest& digest) {
  proven_ports_.set(port);
  SendDifferences(port, digest);
}

void LinkStateFlooder::SendDifferences(Port port, const LinkStateDigest& digest) {
  if (!ports_without_digest_[port]) return;
  ports_without_digest_.reset(port);
  state_.link_states.QueueDifferences(port, digest.state_hashes);
  announcer_.HandleNeighborHash(port, digest.epoch_hash);
  ScheduleFlood();
}

void LinkStateFlooder::HandleEpochBegin(const EpochRecord& previous_record) {
  announcer_.HandleEpochBegin(previous_record);
  // The epoch's records may follow at once, so a neighbor whose digest is late gets everything.
  for (Port port = 0; port < kPortCount; ++port) SendDifferences(port, {});
  damper_.HandleEpochBegin(state_.record, state_.link_states.GetState(state_.machine));
  losses_.HandleEpochBegin();
  UpdateDelayedPorts();
}

void LinkStateFlooder::UpdateDelayedPorts() {
  const std::bitset<kPortCount> ports = FindDelayedPorts(state_, transport_);
  LinkState local = state_.link_states.GetState(state_.machine);
  local.delayed_ports = static_cast<std::uint8_t>(ports.to_ulong());
  if (state_.link_states.SetLocalState(local)) ScheduleFlood();
}

void LinkStateFlooder::HandleLinkStates(Port port, ByteView encoded_states) {
  LinkState state;
  for (Reader reader(encoded_states); !reader.GetRemainingBytes().empty();) {
    if (reader.Take<bool>()) {
      reader.Read(state.machine);
      reader.Read(state.incarnation);
      reader.Read(state.version);
      reader.Read(state.sessions);
    } else {
      reader.Read(state);
    }
    if (state_.link_states.MergeState(port, state)) ScheduleFlood();
  }
}

void LinkStateFlooder::PublishLocalState(bool has_resigned, std::uint8_t exited_ports,
                                         const LocalFacts& facts) {
  losses_.RecordClosedLinks();
  // A member that awaits the log of its epoch takes no backup meanwhile.
  prober_.Poll(facts.has_step_in_flight || facts.has_undecided_call || !state_.IsServing(),
               facts.call_event_count);
  const bool may_report_worker =
      prober_.CanReport() || state_.link_states.GetState(state_.machine).has_unresponsive_worker;
  LinkState local{.has_resigned = has_resigned,
                  .has_available_worker = facts.has_available_worker,
                  .has_busy_worker = facts.has_busy_worker,
                  .has_awaited_worker = facts.has_awaited_worker,
                  .has_unresponsive_worker = facts.has_unresponsive_worker && may_report_worker,
                  .has_failing_experts = facts.has_failing_experts,
                  .has_probation_worker = facts.has_probation_worker,
                  .has_abandoned_load = facts.has_abandoned_load,
                  .has_full_disk = facts.has_full_disk,
                  .has_stalled_disk = facts.has_stalled_disk,
                  .silent_ports = static_cast<std::uint8_t>(silent_ports_.to_ulong()),
                  .exited_ports = exited_ports,
                  .unresponsive_ports = prober_.GetUnresponsivePorts(),
                  .delayed_ports = state_.link_states.GetState(state_.machine).delayed_ports,
                  .forwarding_capacity = monitor_.GetForwardingCapacity(),
                  .compute_load = facts.published_compute_load,
                  .loss_epochs = losses_.GetLossEpochs(),
                  .failing_experts = facts.failing_experts,
                  .backlog_rates = monitor_.ListBacklogRates(now_)};
  for (Port port = 0; port < kPortCount; ++port) {
    local.sessions[port] = proven_ports_[port] ? monitor_.GetSession(port) : 0;
    local.capacities[port] = monitor_.GetCapacity(port);
    if (monitor_.TakeStall(port)) damper_.RecordStall(port, now_);
    if (monitor_.IsSuspected(port)) local.suspected_ports |= 1U << port;
    if (monitor_.HasSlowBacklog(port, now_)) local.slow_backlog_ports |= 1U << port;
    if (monitor_.HasSteadyBacklog(port, now_)) local.steady_backlog_ports |= 1U << port;
  }
  local.unresponsive_ports |= local.suspected_ports;  // Whatever the budget of reports.
  damper_.UpdateState(local, now_);
  // The evidence of congestion may follow a stall, so it counts until an epoch has omitted the
  // link.
  for (Port port = 0; port < kPortCount; ++port) {
    if (((local.held_down_ports >> port) & 1U) == 0 || !monitor_.IsCongested(port)) continue;
    damper_.ClearHoldDown(port);
    local.held_down_ports ^= 1U << port;
  }
  const auto& capacities = state_.link_states.GetState(state_.machine).capacities;
  const bool has_new_slow_link = !std::ranges::equal(
      capacities, local.capacities, [](float old, float next) { return old < 1 || next == 1; });
  if (state_.link_states.SetLocalState(local)) ScheduleFlood();
  // Its detours begin with the flood, and until then it takes tokens.
  if (has_new_slow_link && state_.is_member) flood_time_ = now_;
  for (Port port = 0; port < kPortCount; ++port) monitor_.SetRole(port, SelectRole(local, port));
}

LinkRole LinkStateFlooder::SelectRole(const LinkState& local, Port port) const {
  const bool is_damped = (((local.held_down_ports | local.probation_ports) >> port) & 1U) != 0;
  if (is_damped && state_.view.members.GetCount() <= 2) return LinkRole::kIrreplaceable;
  const Endpoint neighbor = state_.config.topology.GetEndpoint(MakeLinkId(state_.machine, port));
  // A replaced root stays suspected until it is heard or evicted.
  return neighbor.machine == state_.record.root || monitor_.IsSuspected(port) ? LinkRole::kToRoot
                                                                              : LinkRole::kNormal;
}

void LinkStateFlooder::ScheduleFlood() {
  flood_time_ = last_flood_time_ + kFloodInterval;
  if (state_.record.epoch != 0) return;
  const Topology& topology = state_.config.topology;
  const int flood_count = kMinStartFloodCount + state_.machine % kMinStartFloodCount;
  const Duration link_wait = kLinkWaitPerMachine * topology.GetMachineCount();
  flood_time_ = std::max(flood_time_, last_flood_time_ + link_wait / flood_count);
  for (Port port = 0; port < kPortCount; ++port) {
    if (topology.HasLink(MakeLinkId(state_.machine, port)) && !proven_ports_[port])
      flood_time_ = std::max(flood_time_, link_wait_end_);
  }
}

void LinkStateFlooder::Flood() {
  flood_time_ = kNever;
  last_flood_time_ = now_;
  const std::bitset<kPortCount> congested_ports =
      FindCongestedPorts(state_.config, state_.link_states, state_.record, state_.machine);
  for (Port port = 0; port < kPortCount; ++port) {
    monitor_.SetCongested(port, congested_ports[port]);
    monitor_.SetPeerRates(port, FindPeerRates(state_.config, state_.link_states, state_.record,
                                              MakeLinkId(state_.machine, port)));
    if (monitor_.GetSession(port) == 0 || ports_without_digest_[port]) continue;
    const Endpoint neighbor = state_.config.topology.GetEndpoint(MakeLinkId(state_.machine, port));
    monitor_.SetInboundCapacity(
        port, state_.link_states.GetState(neighbor.machine).GetUsableCapacity(neighbor.port));
    const auto send_message = [&](ByteView message) {
      transport_.SendToNeighbor(port, message, /*outlives_epoch=*/true);
    };
    // A neighbor that had the epoch without the link states behind it would evict live members.
    state_.link_states.SendUpdates(port, send_message);
    if (const Bytes message = announcer_.TakeAnnouncement(port); !message.empty())
      send_message(message);
  }
}

}  // namespace hulmesh
