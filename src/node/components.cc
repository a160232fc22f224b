#include "node/components.h"

#include "control/plane/expert_hosts.h"
#include "control/plane/suspects.h"
#include "storage/replication/disk_health.h"

namespace hulmesh {
namespace {

constexpr ConnectionId kRebalancerConnection = 0;  // No client has it.
// A copy's entries in the store, the catalog and the tracker.
constexpr std::size_t kCopyStateBytes = 1 << 10;

void UpdateRoutedPlacement(NodeComponents& node) {
  const VersionedPlacement& current = node.state.registry.placements.GetCurrent();
  if (std::exchange(node.routed_placement_version, current.version) != current.version) {
    node.environment.LogPlacement(current.version, *current.placement, node.now);
    node.router->SetPlacement(current.placement);
    node.shards.BroadcastInput(plane_input::SetPlacement{current.placement});
  }
}

void RecordStepDuration(NodeComponents& node, const StepTiming& timing) {
  if (timing.total > 0) node.state.step_duration = std::chrono::microseconds(timing.total);
}

void RecordDemand(NodeComponents& node, const Outcome& outcome) {
  node.demand_recorder.HandleOutcome(outcome);
  node.rebalancer.HandleOutcome(outcome);
  node.placement_monitor.HandleOutcome(outcome);
}

// To the placement's components, each layer of `summary` is one step of no job.
void HandleStepSummary(NodeComponents& node, const StepSummary& summary) {
  node.state.non_durable_step_count += summary.step_count;
  RecordStepDuration(node, summary.slowest);
  node.exchange.HandleStepSummary(summary);
  if (summary.has_model_mismatch)
    RecordDemand(node, {.failure = Failure{FailureCode::kModelMismatch}});
  for (std::size_t layer = 0; layer < summary.layer_token_counts.size(); ++layer) {
    const std::uint32_t count =
        std::min<std::uint64_t>(summary.layer_token_counts[layer], UINT32_MAX);
    if (count == 0) continue;
    RecordDemand(node, {.layer = static_cast<std::uint16_t>(layer),
                        .totals{count, summary.has_refusals ? 1U : 0U}});
  }
  if (summary.outcomes.failed_step_count > 0) RecordDemand(node, {.failure = Failure{}});
}

ControlMessageType GetControlMessageType(ByteView message) {
  return Reader(message).Take<ControlMessageType>();
}

}  // namespace

NodeComponents::NodeComponents(const ClusterConfig& initial_config, const NodeOptions& options,
                               NodeEnvironment& node_environment, Disk& disk, Time start_time)
    : environment(node_environment),
      now(start_time),
      state(initial_config, options.machine, options.incarnation),
      monitor(config.link_bytes_per_second),
      transport(config, options.machine, transport_adapter),
      router(MakeRouter(config, options.machine)),
      control(state, transport, monitor, control_adapter, now, options.log_limits),
      store(OpenResultStore(config, options.machine, options.incarnation, disk, state.registry,
                            control, storage_adapter)),
      memory(std::bind_front(&NodeEnvironment::GetAvailableMemory, &environment), options.machine,
             CountHostNodes(config, options.machine), options.min_buffer_bytes,
             std::bind_front(&NodeEnvironment::GetSharedMemory, &environment),
             options.buffer_margin_bytes),
      shards({config, options.machine, config.GetPlaneCount(), *router, transport, memory,
              shard_adapter, now},
             std::bind_front(&NodeEnvironment::RetainClientBytes, &environment)),
      exchange({config, options.machine, state.registry,
                ShardSet(shards.ListChannels(),
                         {{options.max_inline_batch_bytes / config.GetResultRowBytes(),
                           std::bind_front(&NodeEnvironment::IsPolling, &environment),
                           options.is_second_plane_shared}}),
                *store, memory, std::bind_front(&ClientAdapter::SendToClient, &clients), now,
                options.min_overlapped_bytes.value_or(kMinOverlappedBytes),
                [this, &disk] {
                  return ResourceCounters{.links = link_busy_times,
                                          .cpu = environment.ReadRunnableTime(),
                                          .disk = disk.GetBusyTime()};
                }}),
      jobs(state, options.log_limits, transport, exchange, store->GetOutcomeFinder(), clients,
           std::bind_front(&ResultStore::RequestSync, store.get()),
           std::bind_front(&HandleStepSummary, std::ref(*this)), now),
      demand_recorder(config, options.machine),
      demand_collector(state, transport, demand_recorder),
      rebalancer(state, demand_collector, rebalancer_adapter),
      gateway(state, clients, control, jobs, exchange, shards, *store, demand_recorder,
              demand_collector, memory, placement_admission) {
  state.explicit_setting_keys = options.explicit_setting_keys;
  control.SetCheckpoint(store->LoadCheckpoint());
  UpdateRoutedPlacement(*this);
}

void TransportAdapter::HandleNeighborMessage(Port port, ByteView message) {
  node_.has_control_input = true;
  const ControlMessageType type = GetControlMessageType(message);
  if (type == ControlMessageType::kJobs) {
    const LinkId link = MakeLinkId(node_.state.machine, port);
    node_.jobs.HandleMessages(port, node_.state.config.topology.GetEndpoint(link).machine,
                              message.subspan(1));
  } else if (type == ControlMessageType::kDemand) {
    node_.demand_collector.HandleMessage(kNoMachine, message.subspan(1));
  } else if (type == ControlMessageType::kRouting) {
    if (node_.state.is_member) node_.router->HandleMessage(port, message.subspan(1), node_.now);
  } else {
    node_.control.HandleMessage(port, kNoMachine, message);
  }
}

void TransportAdapter::HandleUnicast(Channel channel, MachineId sender, ByteView message) {
  node_.has_control_input = true;
  if (channel != Channel::kControl) {
    node_.store->HandleMessage(sender, message);
  } else if (GetControlMessageType(message) == ControlMessageType::kJobs) {
    node_.jobs.HandleMessages(std::nullopt, sender, message.subspan(1));
  } else if (GetControlMessageType(message) == ControlMessageType::kDemand) {
    node_.demand_collector.HandleMessage(sender, message.subspan(1));
  } else if (GetControlMessageType(message) == ControlMessageType::kPlacementMemory) {
    node_.placement_admission.HandleMessage(sender, message.subspan(1));
  } else {
    node_.control.HandleMessage(std::nullopt, sender, message);
  }
}

void ControlAdapter::HandleEpochEnd() {
  node_.exchange.EndEpoch();
  node_.jobs.HandleEpochEnd();
}

void ControlAdapter::HandleEpochBegin() {
  const ClusterState& state = node_.state;
  const TreePosition position{state.parent_port, state.child_ports};
  const NetworkView view = MakeRoutingView(state);
  if (node_.shards.HasPlanes()) {
    node_.shards.BroadcastInput(
        plane_input::BeginEpoch{state.record, state.is_member, view, position});
  }
  node_.demand_collector.HandleEpochBegin();
  node_.placement_admission.HandleEpochBegin();
  node_.exchange.BeginEpoch(state.is_member ? state.view.members : MachineSet());
  if (!state.is_member) return node_.store->LeaveEpoch();
  if (node_.transport.GetAdmissionEpoch() == state.record.epoch)
    node_.exchange.SetAdmissionPosition(state.record.base.position + 1);
  node_.router->BeginEpoch(view, position);
  node_.exchange.SetHosts(MakeHostSnapshot(state));
  node_.exchange.SetLinks(MakeLinkSnapshot(state));
  node_.store->BeginEpoch(state.cluster_id, state.record.epoch, state.record.root,
                          state.view.members);
  node_.store->AvoidHolders(FindDelayedMachines(state), ListSuspectedLinks(state));
}

void ControlAdapter::HandleViewChanged() {
  const ClusterState& state = node_.state;
  const NetworkView view = MakeRoutingView(state);
  node_.router->SetView(view);
  if (node_.shards.HasPlanes()) node_.shards.BroadcastInput(plane_input::SetView{view});
  node_.exchange.SetHosts(MakeHostSnapshot(state));
  node_.exchange.SetLinks(MakeLinkSnapshot(state));
  node_.store->AvoidHolders(FindDelayedMachines(state), ListSuspectedLinks(state));
}

void ControlAdapter::HandleOutcome(const Outcome& outcome) {
  RecordStepDuration(node_, outcome.timing);
  node_.store->HandleOutcome(outcome);
  node_.exchange.HandleOutcome(outcome);
  node_.jobs.HandleOutcome(outcome);
  RecordDemand(node_, outcome);
}

void ControlAdapter::HandleRegistryChanged() {
  if (const double rate = node_.config.link_bytes_per_second; node_.monitor.SetNominalRate(rate))
    node_.shards.BroadcastInput(plane_input::SetLinkRate{rate});
  UpdateRoutedPlacement(node_);
  node_.exchange.HandleRegistryChanged();
  node_.jobs.HandleRegistryChanged();
  node_.store->HandleRegistryChanged();
  node_.demand_recorder.DropDecidedCalls(node_.state.registry.jobs);
  node_.placement_monitor.HandleRegistryChanged();
  node_.placement_admission.HandleRegistryChanged();
}

bool ControlAdapter::HasLocalNodeExited(MachineId machine) {
  return node_.environment.HasLocalNodeExited(machine);
}

LocalFacts ControlAdapter::GetLocalFacts() const {
  Exchange& exchange = node_.exchange;
  ExpertLoadState load_state = exchange.GetLoadState(node_.state.failing_replicas);
  return {.has_available_worker = exchange.IsWorkerAvailable(),
          .has_busy_worker = exchange.IsWorkerBusy(),
          .has_awaited_worker = exchange.IsWorkerAwaited(),
          .has_unresponsive_worker = exchange.IsWorkerUnresponsive(),
          .has_failing_experts =
              exchange.IsWorkerFailing() || node_.jobs.GetSessions().HasClientWithoutModel(),
          .has_probation_worker = exchange.IsWorkerOnProbation(),
          .has_abandoned_load = exchange.HasAbandonedLoad(),
          .failing_experts = exchange.ListFailingExperts(),
          .has_full_disk = node_.store->GetDiskHealth().IsFull(),
          .has_stalled_disk = node_.store->GetDiskHealth().IsHung(),
          .durable_position = node_.store->GetDurablePosition(),
          .are_experts_loaded = load_state.is_loaded,
          .load_error = std::move(load_state.error),
          .oldest_placement_version = exchange.GetOldestPlacementVersion(),
          .has_step_in_flight = exchange.HasStepInFlight(),
          .has_undecided_call = exchange.HasSource() || node_.jobs.IsRelayingCall(),
          .call_event_count = exchange.GetSourceCount() + node_.jobs.GetMessageCount(),
          .is_etcd_short_of_space = node_.store->IsEtcdShortOfSpace(),
          .compute_load = exchange.GetComputeLoad(),
          .published_compute_load = exchange.SelectPublishedComputeLoad()};
}

void ControlAdapter::RequestTelemetry(const CallId& call,
                                      std::function<void(StepTelemetry)> handle_telemetry) {
  node_.exchange.RequestTelemetry(call, std::move(handle_telemetry));
}

void ControlAdapter::AddStatus(ClusterStatus& status) const {
  node_.jobs.AddStatus(status);
  if (node_.state.IsRoot()) {
    status.result_counts = node_.store->GetClusterCounts();
    status.sole_holders = node_.store->FindSoleHolders();
    status.slow_disks = node_.store->GetSlowDisks();
    status.placement_wait = node_.control.FindPlacementWait();
    node_.placement_monitor.AddStatus(node_.now, status);
  }
  std::vector<float> weights = node_.shards.GetLinkWeights();
  if (weights.empty()) weights = node_.router->GetLinkWeights();
  for (LinkStatus& link : status.links) link.weight = weights.at(link.link);
}

std::vector<LogEntry> ControlAdapter::ProposeEntries() {
  std::vector<LogEntry> entries;
  node_.store->ProposeEntries(entries);
  node_.jobs.ProposeEntries(entries);
  return entries;
}

void ControlAdapter::SaveCheckpoint(const Checkpoint& checkpoint) {
  node_.store->SaveCheckpoint(checkpoint);
}

void ControlAdapter::SendToClient(ConnectionId connection, ByteView messages) {
  if (connection == kRebalancerConnection) {
    return node_.rebalancer.HandleReply(
        Decode<RequestReply>(TakeClientMessage(messages).value().body), node_.now);
  }
  node_.clients.SendToClient(connection, messages);
}

void ControlAdapter::SendEtcdRequest(const EtcdRequest& request) {
  node_.environment.SendEtcdRequest(request);
}

UnixMilliseconds ControlAdapter::GetUnixTime() const {
  return node_.environment.GetWallClockTime() / std::chrono::milliseconds(1);
}

void ControlAdapter::Log(LogLevel level, std::string_view message) {
  node_.environment.Log(level, message);
}

void RebalancerAdapter::RunInBackground(std::function<void()> task) {
  // A control group would kill the process instead of failing the task's allocation.
  if (node_.placement_admission.AdmitComputation()) throw std::bad_alloc();
  node_.environment.RunInBackground(std::move(task));
}

void RebalancerAdapter::RequestPlacement(const ApplyPlacementRequest& request) {
  node_.placement_admission.AddRequest(kRebalancerConnection, request);
}

std::optional<PlacementWait> RebalancerAdapter::FindPlacementWait() const {
  return node_.control.FindPlacementWait();
}

std::vector<HostGroup> RebalancerAdapter::ListTwoCallRanks() const {
  std::vector<HostGroup> groups;
  for (const Job& job : node_.state.registry.jobs.GetJobs()) {
    const MachineSet ranks = node_.state.registry.jobs.GetTwoCallRanks(job);
    if (!ranks.IsEmpty()) groups.push_back({job.GetWorld(), ranks - node_.state.failing_hosts});
  }
  return groups;
}

void RebalancerAdapter::Log(LogLevel level, std::string_view message) {
  node_.environment.Log(level, message);
}

void ShardAdapter::SendToClient(ConnectionId connection, ByteView messages, ByteView row) {
  node_.clients.SendWithRow(connection, messages, row);
}

void ShardAdapter::StoreResult(const SourceId& source, const TokenResult& result,
                               const BackupPaths& paths) {
  node_.exchange.StoreResult(source, result, paths);
}

void StorageAdapter::SendStorageMessage(MachineId destination, StoragePriority priority,
                                        ByteView message) {
  constexpr std::array kChannels{Channel::kStorageControl, Channel::kFetch, Channel::kBulk};
  node_.transport.SendUnicast(kChannels.at(static_cast<std::size_t>(priority)), destination,
                              message);
}

void StorageAdapter::SendBackup(JobId job, MachineId destination, std::span<const Port> path,
                                ByteView message) {
  node_.transport.SendBackup(job, destination, message, path);
}

void StorageAdapter::SendBackupBlock(int shard_index, MachineId destination,
                                     std::span<const Port> path, const BackupBlock& block) {
  node_.shards.SendInput(shard_index,
                         plane_input::SendBackup{destination, {path.begin(), path.end()}, block});
}

void StorageAdapter::SendToClient(ConnectionId connection, ByteView messages) {
  node_.clients.SendToClient(connection, messages);
}

std::size_t StorageAdapter::GetUnreadBytes(ConnectionId connection) const {
  return node_.environment.GetUnreadBytes(connection);
}

std::size_t StorageAdapter::GetBufferedBytes(ConnectionId connection) const {
  return node_.environment.GetBufferedBytes(connection);
}

// The reservations of this machine's steps do not count, since a copy may be one of theirs.
std::optional<Failure> StorageAdapter::AdmitCopy(std::uint32_t row_count) {
  return MemoryReservation(node_.memory)
      .UseBytes(kCopyStateBytes + row_count * sizeof(RecordLocation),
                "the index of a further stored result");
}

bool StorageAdapter::HasBacklogMemory(std::size_t byte_count) {
  return node_.backlog_limit.HasSpace(byte_count);
}

bool StorageAdapter::HasReadMemory(std::size_t byte_count) {
  return node_.read_limit.HasSpace(byte_count);
}

void StorageAdapter::SendEtcdRequest(const EtcdRequest& request) {
  node_.environment.SendEtcdRequest(request);
}

void StorageAdapter::SendDirectRequest(std::uint64_t request_id, MachineId destination,
                                       ByteView message) {
  node_.environment.SendDirectRequest(request_id, destination, message);
}

void StorageAdapter::SendDirectResponse(std::uint64_t request_id, ByteView message) {
  node_.environment.SendDirectResponse(request_id, message);
}

void StorageAdapter::SortBackupHolders(int layer, std::span<MachineId> candidates) {
  node_.router->SortBackupHolders(layer, candidates);
}

void StorageAdapter::LogWarning(const std::string& message) {
  node_.environment.Log(LogLevel::kWarning, message);
}

}  // namespace hulmesh
