// The methods of ControlPlane that adopt recorded epochs and outcomes and pass them on.
#include "control/control_plane.h"

namespace hulmesh {
namespace {

// Throws CorruptData unless the live links are symmetric and connect all members to the root.
PathTree BuildSpanningTree(const Topology& topology, const EpochRecord& record) {
  bool is_valid = std::cmp_equal(record.machines.size(), topology.GetMachineCount()) &&
                  record.root < record.machines.size();
  for (int link = 0; is_valid && link < topology.GetLinkIdCount(); ++link) {
    is_valid = !record.IsLive(link) ||
               (topology.HasLink(link) && record.IsLive(topology.GetReverseLink(link)));
  }
  Require<CorruptData>(is_valid, "epoch={} does not fit the topology", record.epoch);
  PathTree tree(topology, GetControlLinkCosts(topology, record), record.root);
  Require<CorruptData>(tree.GetSubtree(record.root) == record.GetMembers(),
                       "the members of epoch={} are not connected", record.epoch);
  return tree;
}

}  // namespace

void ControlPlane::AdoptEpoch(const EpochAnnouncement& announcement) {
  const EpochRecord& record = announcement.record;
  Checkpoint& checkpoint = state_.checkpoint;
  if (record.epoch <= state_.record.epoch) return;
  if (record.epoch < checkpoint.epoch) {
    leadership_.HandleObsoleteEpoch();
    return;
  }
  Require<Error>(
      record.epoch == checkpoint.epoch || record.base_step_count >= checkpoint.decided_step_count,
      "epoch={} follows {} decided steps, but this machine has seen {}: etcd was restored "
      "from an old disk",
      record.epoch, record.base_step_count, checkpoint.decided_step_count);
  InstallEpoch(announcement);
  checkpoint.epoch = record.epoch;
  host_.SaveCheckpoint(checkpoint);

  // A neighbor that had the epoch without the link states behind it would evict live members.
  FloodLinkStates();
  for (Port port = 0; port < kPortCount; ++port) {
    neighbors_[port].next_step.reset();
    AnnounceEpoch(port);
  }
  if (state_.parent_port) {
    const OutcomeSubscription subscription{state_.history.GetDecidedStepCount()};
    transport_.SendToNeighbor(*state_.parent_port, EncodeControlMessage(subscription), false);
  }
  for (const auto& [request_id, request] : forwarded_requests_)
    SendForwardedRequest(request_id, request);
  host_.HandleEpochBegin();
  next_history_round_ = record.base_step_count / kHistoryReportInterval;
  SendHistoryReports();
}

void ControlPlane::InstallEpoch(const EpochAnnouncement& announcement) {
  const EpochRecord& record = announcement.record;
  const ClusterConfig& config = state_.config;
  const PathTree tree = BuildSpanningTree(config.topology, record);
  std::shared_ptr<const Placement> placement = state_.placement;
  if (record.placement_version != state_.record.placement_version) {
    if (!announcement.placement)
      throw CorruptData(fmt::format("epoch={} lacks its placement", record.epoch));
    placement = std::make_shared<Placement>(*announcement.placement, config.GetMachineCount(),
                                            config.expert_count, config.layer_count);
  }

  host_.HandleEpochEnd();
  leadership_.HandleEpochEnd(now_);
  aggregator_.Clear();
  steps_with_telemetry_.clear();

  state_.record = record;
  state_.placement = std::move(placement);
  state_.view = state_.link_states.MakeView(record);
  state_.is_member = record.machines[state_.machine].incarnation == state_.incarnation;
  state_.parent_port.reset();
  state_.child_ports.clear();
  transport_.BeginEpoch(record, state_.is_member);
  if (!state_.is_member) {
    state_.link_states.SetDeferringPorts({});
    return;
  }
  if (record.root != state_.machine) state_.parent_port = tree.GetParentPort(state_.machine);
  state_.child_ports = tree.GetChildPorts(state_.machine);
  // The spanning tree suffices to bring the counts to the root.
  std::bitset<kPortCount> deferring_ports = record.machines[state_.machine].slow_ports;
  if (state_.parent_port) deferring_ports.reset(*state_.parent_port);
  for (const Port port : state_.child_ports) deferring_ports.reset(port);
  state_.link_states.SetDeferringPorts(deferring_ports);
  state_.subtree = tree.GetSubtree(state_.machine);
  transport_.SetView(state_.view);
}

void ControlPlane::AnnounceEpoch(Port port) {
  Neighbor& neighbor = neighbors_[port];
  const EpochRecord& record = state_.record;
  if (neighbor.epoch >= record.epoch || monitor_.GetSession(port) == 0) return;
  EpochAnnouncement announcement{record};
  if (neighbor.placement_version != record.placement_version)
    announcement.placement = state_.placement->GetRows();
  neighbor.epoch = record.epoch;
  // A neighbor outside the epoch may ignore it as older than its checkpoint, placement included.
  if (state_.is_member && record.IsLive(MakeLinkId(state_.machine, port))) {
    neighbor.placement_version = record.placement_version;
  }
  transport_.SendToNeighbor(port, EncodeControlMessage(announcement), true);
}

void ControlPlane::AdoptOutcome(const OutcomeAnnouncement& announcement) {
  const ByteView encoded_outcome = announcement.outcome;
  auto decoded = Decode<Outcome>(encoded_outcome);
  OutcomeHistory& history = state_.history;
  if (decoded.step < history.GetDecidedStepCount()) return;
  Checkpoint& checkpoint = state_.checkpoint;
  const std::uint64_t hash = HashBytes(encoded_outcome);
  Require<Error>(
      decoded.step + 1 != checkpoint.decided_step_count || hash == checkpoint.last_outcome_hash,
      "the outcome of step={} differs from the one that this machine has seen: etcd was "
      "restored from an old disk",
      decoded.step);
  const bool follows_gap = decoded.step > history.GetDecidedStepCount();
  const Outcome& outcome = history.Append(std::move(decoded), announcement.expired_calls);
  if (follows_gap) host_.HandleHistoryGap();

  std::optional<Bytes> message;
  for (const Port port : state_.child_ports) {
    std::optional<StepId>& next_step = neighbors_[port].next_step;
    if (!next_step || *next_step > outcome.step) continue;
    if (!message) message.emplace(EncodeControlMessage(announcement));
    transport_.SendToNeighbor(port, *message, false);
    next_step = outcome.step + 1;
  }
  if (outcome.step >= checkpoint.decided_step_count) {
    checkpoint = {std::max(checkpoint.epoch, outcome.epoch), outcome.step + 1, hash};
    host_.SaveCheckpoint(checkpoint);
  }
  aggregator_.CloseStep(outcome.key);
  if (RootService* service = leadership_.GetService()) service->HandleOutcome(outcome, now_);
  const bool needs_telemetry = steps_with_telemetry_.erase(outcome.key) > 0 && outcome.is_committed;
  host_.HandleOutcome(outcome, encoded_outcome, needs_telemetry);
  SendHistoryReports();
}

void ControlPlane::SendHistoryReports() {
  while (state_.IsServing() &&
         next_history_round_ <= state_.history.GetDecidedStepCount() / kHistoryReportInterval) {
    SendMemberReport({.kind = ReportKind::kHistory, .round = next_history_round_++}, {}, {});
  }
}

void ControlPlane::SendOutcomes(Port port) {
  const OutcomeHistory& history = state_.history;
  std::optional<StepId>& next_step = neighbors_[port].next_step;
  StepId step = std::max(next_step.value_or(0), history.GetFirstStep());
  for (; step < history.GetDecidedStepCount(); ++step) {
    const Bytes outcome = Encode(*history.Find(step));
    OutcomeAnnouncement announcement{outcome};
    if (step == history.GetFirstStep()) announcement.expired_calls = history.GetExpiredCalls();
    transport_.SendToNeighbor(port, EncodeControlMessage(announcement), false);
  }
  next_step = step;
}

}  // namespace hulmesh
