#include "control/plane/control_plane.h"

#include <utility>

#include "base/text.h"
#include "control/commit/checkpoint_checks.h"
#include "control/commit/outcome_archive.h"
#include "control/commit/settings_change.h"
#include "control/membership/root_election.h"
#include "control/plane/suspects.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

constexpr std::uint64_t kFirstLeadershipRequestId = 1;
constexpr std::uint64_t kFirstLookupRequestId = std::uint64_t{1} << 62U;

EtcdCall MakeEtcdCall(ControlEnvironment& environment, std::uint64_t first_request_id) {
  return {[&environment](const EtcdRequest& request) { environment.SendEtcdRequest(request); },
          first_request_id};
}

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

bool IsAdmitted(const ClusterState& state, const EpochRecord& record) {
  return record.machines.size() > state.machine &&
         record.machines[state.machine].incarnation == state.incarnation;
}

// Requires a prepared or a retiring placement.
SubtreeReport MakePlacementReport(const PlacementTable& table, MachineId machine,
                                  const LocalFacts& facts) {
  SubtreeReport report{ReportTopic::kPlacement, table.GetChangePosition()};
  const bool is_preparing = table.FindPrepared() != nullptr;
  const PlacementVersion version = table.GetCurrent().version;
  if (is_preparing ? !facts.are_experts_loaded
                   : facts.oldest_placement_version.value_or(version) < version) {
    report.pending_machines = MachineRanges(MachineSet(std::span(&machine, 1)));
  }
  if (is_preparing && !facts.load_error.empty()) {
    report.error = fmt::format("the worker of rank={} has not loaded its experts: {}", machine,
                               TruncateText(facts.load_error, kMaxTextBytes));
  }
  return report;
}

}  // namespace

ControlPlane::ControlPlane(ClusterState& state, Transport& transport, LinkMonitor& monitor,
                           ControlEnvironment& environment, const Time& now,
                           const LogLimits& limits)
    : state_(state),
      transport_(transport),
      environment_(environment),
      now_(now),
      limits_(limits),
      flooder_(state, transport, monitor, now),
      channel_(state, limits_, transport),
      follower_(state, limits_, channel_, environment),
      lookup_(limits_, follower_.GetReplica(), MakeEtcdCall(environment, kFirstLookupRequestId),
              now),
      leadership_(state, limits_, follower_, MakeEtcdCall(environment, kFirstLeadershipRequestId),
                  *this, now),
      durability_reports_(state, channel_),
      placement_reports_(state, channel_),
      placement_coordinator_(state.config, limits_, state.registry),
      telemetry_(state, channel_, follower_.GetLatestTelemetry()),
      status_(state, follower_.GetReplica(), leadership_.GetCommitTimes(), channel_, telemetry_,
              environment),
      forwarder_(state, channel_, environment) {
  HULMESH_CHECK(limits.recent_outcome_count >= limits.archive_chunk_length,
                "recent_outcome_count={} is below archive_chunk_length={}",
                limits.recent_outcome_count, limits.archive_chunk_length);
}

bool ControlPlane::IsNeighborCutOff(Port port) const {
  const Topology& topology = state_.config.topology;
  const MachineSet component = state_.link_states.FindUnsuspectedComponent();
  return !component.Contains(topology.GetEndpoint(MakeLinkId(state_.machine, port)).machine) &&
         HasQuorum(component, state_.view.members, state_.GetExpectedMachines(),
                   state_.record.drained);
}

void ControlPlane::HandleMessage(std::optional<Port> port, MachineId sender, ByteView message) {
  if (Reader(message).Take<ControlMessageType>() != Fragment::kType) {
    HandleWholeMessage(port, sender, message);
  } else if (const std::optional<Bytes> whole_message =
                 channel_.AppendFragment(port, sender, Decode<Fragment>(message.subspan(1)))) {
    HandleWholeMessage(port, sender, *whole_message);
  }
}

void ControlPlane::HandleWholeMessage(std::optional<Port> port, MachineId sender,
                                      ByteView message) {
  const auto type = Reader(message).Take<ControlMessageType>();
  const ByteView body = message.subspan(1);
  if (port) return HandleNeighborMessage(*port, type, body);
  if (type == RootReply::kType) return forwarder_.HandleReply(Decode<RootReply>(body));
  if (type == AdminMessage::kType) {
    return admin_messages_.push_back({sender, Decode<AdminMessage>(body)});
  }
  Require<CorruptData>(type == RootRequest::kType, "unicast message has type={}",
                       static_cast<int>(type));
  HandleRootRequest(sender, Decode<RootRequest>(body));
}

void ControlPlane::HandleNeighborMessage(Port port, ControlMessageType type, ByteView body) {
  switch (type) {
    case ControlMessageType::kLinkStates:
      return flooder_.HandleLinkStates(port, body);
    case LinkProbe::kType:
      return flooder_.HandleProbe(port, Decode<LinkProbe>(body));
    case EpochAnnouncement::kType:
      return HandleAnnouncement(port, Decode<EpochAnnouncement>(body));
    case LinkStateDigest::kType:
      return flooder_.HandleDigest(port, Decode<LinkStateDigest>(body));
    case LogSubscription::kType:
      return follower_.HandleSubscription(port, Decode<LogSubscription>(body));
    case LogBatchMessage::kType:
      return follower_.HandleMessage(Decode<LogBatchMessage>(body));
    case LogSnapshotMessage::kType:
      return follower_.HandleMessage(Decode<LogSnapshotMessage>(body));
    case SubtreeReport::kType: {
      auto report = Decode<SubtreeReport>(body);
      SubtreeAggregator& aggregator =
          report.topic == ReportTopic::kPlacement ? placement_reports_ : durability_reports_;
      return aggregator.HandleReport(port, std::move(report));
    }
    case TelemetryRequest::kType:
      return telemetry_.HandleRequest(Decode<TelemetryRequest>(body));
    case TelemetryReport::kType:
      return telemetry_.HandleReport(port, Decode<TelemetryReport>(body));
    case StatusQuery::kType:
      return status_.HandleQuery(port, Decode<StatusQuery>(body));
    case StatusUpdate::kType:
      return status_.HandleUpdate(Decode<StatusUpdate>(body));
    default:
      throw CorruptData(fmt::format("control message has type={}", static_cast<int>(type)));
  }
}

// A node of a removed cluster can have the same link key. Only etcd says which cluster is current.
void ControlPlane::HandleAnnouncement(Port port, EpochAnnouncement announcement) {
  const ClusterId cluster_id =
      state_.cluster_id != 0 ? state_.cluster_id : follower_.GetCheckpoint().cluster;
  if (cluster_id != 0 && cluster_id != announcement.record.cluster_id) {
    leadership_.HandleObsoleteEpoch();
    throw CorruptData(fmt::format("the neighbor has cluster id={:016x}, and this machine {:016x}",
                                  announcement.record.cluster_id, cluster_id));
  }
  const EpochRecord* record = flooder_.HandleAnnouncement(port, std::move(announcement));
  if (record == nullptr) return;
  // An epoch that admits this process was recorded after its start, and so in the current etcd.
  if (cluster_id == 0 && !IsAdmitted(state_, *record)) return leadership_.HandleObsoleteEpoch();
  AdoptEpoch(*record);
}

void ControlPlane::HandleRootRequest(MachineId sender, const RootRequest& request) {
  const Requester requester{sender, request.request_id};
  ByteView bytes = request.client_message;
  const std::optional<ClientMessageView> message = TakeClientMessage(bytes);
  if (!message) throw CorruptData("request for the root is truncated");
  if (message->type == DrainRequest::kType) {
    HandleDrainRequest(requester, Decode<DrainRequest>(message->body));
  } else if (message->type == StoppableRequest::kType) {
    const auto change = Decode<StoppableRequest>(message->body);
    placement_coordinator_.AddConfirmation(
        requester, change.request_id, [change](std::vector<LogEntry>& entries) {
          entries.emplace_back(StoppableChanged{change.machines, change.is_stoppable});
        });
  } else if (message->type == SettingsRequest::kType) {
    auto settings = Decode<SettingsRequest>(message->body);
    placement_coordinator_.AddConfirmation(
        requester, settings.request_id,
        std::bind_front(ProposeSettings, std::cref(state_.initial_config),
                        std::cref(state_.registry), std::move(settings.changes)));
  } else {
    placement_coordinator_.AddRequest(requester, Decode<ApplyPlacementRequest>(message->body),
                                      now_);
  }
}

// A request that needs a change is repeated in the epoch that makes it, and is confirmed then. Once
// the log has its id, it changes nothing again, although an opposing request may have followed.
void ControlPlane::HandleDrainRequest(const Requester& requester, DrainRequest request) {
  request.machines = request.machines & MachineSet::MakeFull(state_.config.GetMachineCount());
  const PlacementTable& table = state_.registry.placements;
  if (!request.is_drained) request.machines = request.machines - table.stoppable_machines;
  if (table.FindResult(request.request_id) != nullptr ||
      (request.machines & state_.record.drained) ==
          (request.is_drained ? request.machines : MachineSet())) {
    placement_coordinator_.AddConfirmation(requester, request.request_id);
  } else {
    drain_changes_.push_back(std::move(request));
  }
}

// Their epoch would void the confirmations, and opposing requests would then alternate for ever.
void ControlPlane::RequestDrainChanges() {
  if (placement_coordinator_.HasUnproposedConfirmations()) return;
  for (const DrainRequest& request : std::exchange(drain_changes_, {})) {
    leadership_.SetDrained(request.machines, request.is_drained);
  }
}

bool ControlPlane::SendAdminMessage(MachineId destination, const AdminMessage& message) {
  if (!state_.is_member || !state_.view.members.Contains(destination)) return false;
  channel_.SendToMachine(destination, EncodeControlMessage(message));
  return true;
}

void ControlPlane::HandleEtcdResponse(const EtcdResponse& response) {
  leadership_.HandleEtcdResponse(response);
  lookup_.HandleEtcdResponse(response);
  status_.HandleEtcdResponse(response, now_);
}

void ControlPlane::AdoptEpoch(EpochRecord record) {
  if (record.epoch <= state_.record.epoch) return;
  const Checkpoint& seen = follower_.GetCheckpoint();
  CheckClusterId(seen, record.cluster_id);
  if (record.epoch < seen.epoch) return leadership_.HandleObsoleteEpoch();
  // An epoch that admits this process is later than everything in its checkpoint at the start.
  if (record.epoch > seen.epoch || (IsAdmitted(state_, record) && state_.registry.position == 0)) {
    CheckNotBehind(seen, record.epoch - 1, record.base);
  }
  const PathTree tree = BuildSpanningTree(state_.config.topology, record);

  environment_.HandleEpochEnd();
  channel_.HandleEpochEnd();
  follower_.HandleEpochEnd();
  durability_reports_.HandleEpochEnd();
  placement_reports_.HandleEpochEnd();
  placement_coordinator_.HandleEpochEnd();
  drain_changes_.clear();
  status_.HandleEpochEnd();
  telemetry_.HandleEpochEnd();

  const EpochRecord previous_record = std::exchange(state_.record, std::move(record));
  InstallEpoch(tree);
  // The link states may be ahead of this epoch.
  state_.confirmation_time = state_.is_member && state_.MayBeEvicted() ? kNever : Time{};
  status_.RecordSuspects(now_);
  flooder_.HandleEpochBegin(previous_record);
  flooder_.Flood();
  leadership_.HandleEpochBegin();
  environment_.HandleEpochBegin();
  follower_.HandleEpochBegin();
  forwarder_.HandleEpochBegin();
}

void ControlPlane::InstallEpoch(const PathTree& tree) {
  const EpochRecord& record = state_.record;
  state_.cluster_id = record.cluster_id;
  state_.view = state_.link_states.MakeView(record);
  state_.absent_workers = state_.link_states.FindAbsentWorkers(state_.view.members);
  state_.busy_workers = state_.link_states.FindBusyWorkers(state_.view.members);
  state_.unresponsive_workers = state_.link_states.FindUnresponsiveWorkers(state_.view.members);
  state_.failing_hosts =
      state_.link_states.SelectMachines(state_.view.members, &LinkState::has_failing_experts);
  state_.probation_workers =
      state_.link_states.SelectMachines(state_.view.members, &LinkState::has_probation_worker);
  state_.abandoned_loads =
      state_.link_states.SelectMachines(state_.view.members, &LinkState::has_abandoned_load);
  state_.failing_replicas = state_.link_states.FindFailingReplicas(state_.view.members);
  state_.compute_loads = state_.link_states.ListComputeLoads(state_.view.members);
  state_.link_losses = state_.link_states.ListLosses();
  state_.delayed_links = state_.link_states.ListDelayedLinks(record);
  state_.is_member = IsAdmitted(state_, record);
  state_.parent_port.reset();
  state_.child_ports.clear();
  UpdateCommitTree(state_);
  transport_.BeginEpoch(record, state_.is_member);
  if (!state_.is_member) return;
  if (record.root != state_.machine) state_.parent_port = tree.GetParentPort(state_.machine);
  state_.child_ports = tree.GetChildPorts(state_.machine);
  transport_.SetView(state_.view);
}

void ControlPlane::UpdateView() {
  const std::uint64_t change_count = state_.link_states.GetViewChangeCount();
  if (std::exchange(view_change_count_, change_count) == change_count || !state_.is_member) return;
  NetworkView view = state_.link_states.MakeView(state_.record);
  MachineSet absent_workers = state_.link_states.FindAbsentWorkers(view.members);
  MachineSet busy_workers = state_.link_states.FindBusyWorkers(view.members);
  MachineSet unresponsive_workers = state_.link_states.FindUnresponsiveWorkers(view.members);
  MachineSet failing_hosts =
      state_.link_states.SelectMachines(view.members, &LinkState::has_failing_experts);
  // These three affect only placements.
  state_.probation_workers =
      state_.link_states.SelectMachines(view.members, &LinkState::has_probation_worker);
  state_.abandoned_loads =
      state_.link_states.SelectMachines(view.members, &LinkState::has_abandoned_load);
  state_.failing_replicas = state_.link_states.FindFailingReplicas(view.members);
  SharedVector<ComputeLoad> compute_loads = state_.link_states.ListComputeLoads(view.members);
  SharedVector<LinkLoss> link_losses = state_.link_states.ListLosses();
  std::vector<LinkId> delayed_links = state_.link_states.ListDelayedLinks(state_.record);
  const bool has_same_suspects = view.unresponsive_links == state_.view.unresponsive_links &&
                                 delayed_links == state_.delayed_links;
  const bool has_same_capacities = view.link_capacities == state_.view.link_capacities;
  if (has_same_capacities && has_same_suspects && absent_workers == state_.absent_workers &&
      busy_workers == state_.busy_workers && unresponsive_workers == state_.unresponsive_workers &&
      failing_hosts == state_.failing_hosts && compute_loads == state_.compute_loads &&
      link_losses == state_.link_losses) {
    return;
  }
  if (state_.IsRoot()) leadership_.RecordEvents(DescribeLinkChanges(state_.view, view));
  // The machines of one worker change together, and should share an event.
  worker_event_time_ = std::min(worker_event_time_, now_ + kLinkStateDelay);
  state_.view = std::move(view);
  state_.delayed_links = std::move(delayed_links);
  state_.absent_workers = std::move(absent_workers);
  state_.busy_workers = std::move(busy_workers);
  state_.unresponsive_workers = std::move(unresponsive_workers);
  state_.failing_hosts = std::move(failing_hosts);
  state_.compute_loads = std::move(compute_loads);
  state_.link_losses = std::move(link_losses);
  if (!has_same_capacities) {
    transport_.SetView(state_.view);
    flooder_.HandleViewChanged();
  }
  if (!has_same_capacities || !has_same_suspects) flooder_.UpdateDelayedPorts();
  if (!has_same_suspects) {
    UpdateCommitTree(state_);
    follower_.UpdateSubscription();
  }
  status_.RecordSuspects(now_);
  environment_.HandleViewChanged();
}

void ControlPlane::RecordWorkerChanges() {
  worker_event_time_ = kNever;
  const MachineSet workers = state_.view.members - state_.absent_workers;
  const MachineSet previous_workers = std::exchange(recorded_workers_, workers);
  if (!state_.IsRoot() || state_.config.expert_mode != ExpertMode::kClient) return;
  leadership_.RecordEvents(DescribeWorkerChanges(previous_workers & state_.view.members, workers));
}

void ControlPlane::PublishReports(const LocalFacts& facts) {
  const Registry& registry = state_.registry;
  const PlacementTable& table = registry.placements;
  if (table.FindPrepared() != nullptr || table.FindRetiring() != nullptr) {
    const LogPosition position = table.GetChangePosition();
    if (std::exchange(placement_change_position_, position) != position)
      placement_change_time_ = now_;
    placement_reports_.PublishReport(MakePlacementReport(table, state_.machine, facts));
  }
  const LogPosition marker_position = registry.retention.GetLatestMarker().position;
  if (IsRetentionDue(limits_, registry) && facts.durable_position >= marker_position) {
    durability_reports_.PublishReport({ReportTopic::kDurability, marker_position});
  }
}

const SubtreeReport* ControlPlane::FindPlacementProgress() const {
  return placement_reports_.FindReport(state_.registry.placements.GetChangePosition());
}

std::optional<PlacementWait> ControlPlane::FindPlacementWait() const {
  const SubtreeReport* progress = FindPlacementProgress();
  if (progress == nullptr || progress->pending_machines == MachineRanges()) return std::nullopt;
  return PlacementWait{progress->pending_machines.ToSet(),
                       ConvertToSeconds(now_ - placement_change_time_)};
}

std::vector<LogEntry> ControlPlane::CollectEntries() {
  const Registry& registry = state_.registry;
  std::vector<LogEntry> entries = environment_.ProposeEntries();
  for (LogEntry& entry : entries) {
    if (auto* decision = std::get_if<CallDecided>(&entry)) {
      decision->outcome.timing.decision_time = environment_.GetUnixTime();
    }
  }
  const std::size_t job_entry_count = entries.size();
  RemoveObsoleteOverrides(state_.initial_config, state_.explicit_setting_keys, registry, entries);
  placement_coordinator_.AppendEntries(FindPlacementProgress(), now_, entries);
  if (durability_reports_.FindReport(registry.retention.GetLatestMarker().position) != nullptr) {
    entries.emplace_back(MakeRetentionEntry(limits_, registry));
  }
  // An entry that fails a check of the registry must end this process before it is recorded, or it
  // would end all of them at each start. The jobs' entries have passed those in their LogProposal.
  if (entries.size() > job_entry_count) {
    Registry next_registry = registry;
    for (const LogEntry& entry : entries) next_registry.ApplyEntry(entry);
  }
  return entries;
}

void ControlPlane::Poll() {
  state_.pause_duration = state_.HasPaused(now_) ? now_ - state_.poll_time : Duration{};
  if (state_.pause_duration > Duration{})
    state_.confirmation_time = std::max(state_.confirmation_time, now_ + kLinkStateDelay);
  state_.poll_time = now_;
  const LocalFacts facts = environment_.GetLocalFacts();
  if (state_.IsServing()) PublishReports(facts);
  if (now_ >= worker_event_time_) RecordWorkerChanges();
  RequestDrainChanges();
  leadership_.Poll(facts);
  flooder_.PublishLocalState(leadership_.HasResigned(), exit_detector_.UpdateExitedPorts(now_),
                             facts);
  telemetry_.SetComputeLoad(facts.compute_load);
  const std::uint64_t change_count = state_.link_states.GetLinkChangeCount();
  if (std::exchange(link_change_count_, change_count) != change_count) {
    leadership_.HandleLinkStatesChanged();
    if (state_.is_member && state_.MayBeEvicted()) {
      state_.confirmation_time = kNever;
    } else if (state_.confirmation_time == kNever) {
      state_.confirmation_time = now_ + StatusService::kRootTimeout;
    }
  }
  if (now_ >= flooder_.GetNextDeadline()) {
    flooder_.Flood();
    UpdateView();
  }
  for (const auto& [requester, reply] :
       placement_coordinator_.TakeReplies(FindPlacementProgress())) {
    channel_.SendReply(requester, EncodeClientMessage(reply));
  }
  status_.Poll(now_);
  lookup_.Poll();
}

Time ControlPlane::GetNextDeadline() const {
  return std::min({flooder_.GetNextDeadline(), flooder_.GetProbeDeadline(), worker_event_time_,
                   leadership_.GetNextDeadline(),
                   leadership_.CanPropose() ? placement_coordinator_.GetNextDeadline() : kNever,
                   status_.GetNextDeadline(), lookup_.GetNextDeadline()});
}

}  // namespace hulmesh
