#include "control/exchange/exchange.h"

#include "control/exchange/snapshot_builder.h"

namespace hulmesh {

using shard_event::ShardStatus;

Exchange::Exchange(ExchangeContext context) : context_(std::move(context)) {
  snapshot_.hosts = std::make_shared<HostSnapshot>();
  snapshot_.links = std::make_shared<LinkSnapshot>();
  HandleRegistryChanged();
}

void Exchange::PublishSnapshot() {
  worker_.UpdateSnapshot(snapshot_);
  context_.shards.BroadcastCommand(
      shard_command::InstallSnapshot{std::make_shared<ForwardingSnapshot>(snapshot_)});
}

void Exchange::PublishWorkerChange() {
  if (worker_.UpdateSnapshot(snapshot_)) PublishSnapshot();
}

void Exchange::SetServing(bool is_serving) {
  if (std::exchange(snapshot_.is_serving, is_serving) != is_serving) PublishSnapshot();
}

void Exchange::EndEpoch() {
  SetServing(false);
  context_.shards.BroadcastCommand(shard_command::EndEpoch{});
  for (auto& [call, source] : sources_) {
    source.EndEpoch();
    ActivateSource(source);
  }
}

void Exchange::BeginEpoch(const MachineSet& sources) {
  context_.shards.BroadcastCommand(shard_command::RetainSources{sources});
}

void Exchange::SetHosts(HostSnapshot hosts) {
  balancer_.SetLoads(hosts.compute_loads);
  snapshot_.hosts = std::make_shared<HostSnapshot>(std::move(hosts));
  PublishSnapshot();
}

void Exchange::SetLinks(LinkSnapshot links) {
  if (links == *snapshot_.links) return;
  snapshot_.links = std::make_shared<LinkSnapshot>(std::move(links));
  PublishSnapshot();
}

ComputeLoad Exchange::GetComputeLoad() const { return compute_meter_.GetLoad(context_.now); }

ComputeLoad Exchange::SelectPublishedComputeLoad() {
  return balancer_.SelectPublishedLoad(GetComputeLoad(), snapshot_.placement->current,
                                       context_.now);
}

ResourceCounters Exchange::ReadCounters() const {
  ResourceCounters counters = context_.read_counters();
  counters.worker = worker_time_;
  return counters;
}

void Exchange::RecordWorkerTime(Duration time) {
  worker_time_ += std::min(time, context_.now - std::exchange(worker_end_time_, context_.now));
}

void Exchange::HandleOutcome(const Outcome& outcome) {
  compute_meter_.RecordStep(std::chrono::microseconds(outcome.timing.exchange));
  if (outcome.failure && outcome.failure->code == FailureCode::kTimeout)
    HandleTimeout(outcome.call);
}

void Exchange::HandleTimeout(const CallId& call) {
  context_.shards.BroadcastCommand(shard_command::HandleTimeout{call});
}

void Exchange::HandleStepSummary(const StepSummary& summary) {
  compute_meter_.RecordStep(std::chrono::microseconds(summary.exchange_microseconds),
                            summary.step_count);
  compute_meter_.EndSteps(context_.now);
  context_.shards.BroadcastCommand(shard_command::CloseCalls{summary.first_open_calls});
}

void Exchange::HandleRegistryChanged() {
  // A job's calls are decided in order.
  for (auto entry = sources_.begin(); entry != sources_.end();) {
    const CallId call = entry->first;
    if (context_.registry.jobs.IsDecided(call)) {
      active_sources_.erase(call);
      entry = sources_.erase(entry);
    } else {
      entry = sources_.upper_bound({call.job, UINT64_MAX});
    }
  }
  worker_.HandleRegistryChanged();
  UpdateSnapshot(context_.registry, context_.machine, snapshot_);
  PublishSnapshot();
  ReceiveEvents();
  compute_meter_.EndSteps(context_.now);
}

void Exchange::OpenSource(const CallId& call, ConnectionId connection, ClientId client,
                          Submit submit) {
  if (context_.registry.jobs.IsDecided(call)) return;
  const SourceTracker* previous = FindSource(call);
  Require<CorruptData>(previous == nullptr || previous->IsDropped(),
                       "rank={} has already submitted index={} of job={}", context_.machine,
                       call.index, call.job);
  active_sources_.erase(call);
  sources_.erase(call);
  sources_.try_emplace(call, context_, SourceId{call, ++source_count_}, connection, client,
                       std::move(submit));
}

void Exchange::AppendRows(const CallId& call, ByteView rows) {
  if (SourceTracker* source = FindSource(call)) source->AppendRows(rows);
  WakeSource(call);
}

void Exchange::StartSource(const CallId& call, Time worker_deadline) {
  SourceTracker* source = FindSource(call);
  if (source == nullptr) return;
  source->Start(worker_deadline);
  ActivateSource(*source);
}

void Exchange::DropSource(const CallId& call) {
  if (SourceTracker* source = FindSource(call)) source->Drop();
  WakeSource(call);
}

void Exchange::CloseSource(const CallId& call) {
  DropSource(call);
  active_sources_.erase(call);
  sources_.erase(call);
}

void Exchange::HandleBarrier(const CallId& call) {
  if (SourceTracker* source = FindSource(call)) source->HandleBarrier();
}

void Exchange::HandleConnectionClosed(ConnectionId connection) {
  worker_.HandleConnectionClosed(connection);
  PublishWorkerChange();
  for (auto& [call, source] : sources_) source.HandleConnectionClosed(connection);
}

bool Exchange::IsStoring(const SourceId& id) const {
  const auto found = sources_.find(id.call);
  return found != sources_.end() && found->second.GetId() == id && found->second.IsStoring();
}

void Exchange::StoreResult(const SourceId& id, const TokenResult& result,
                           const BackupPaths& paths) {
  if (IsStoring(id)) context_.store.AppendResult(id.call, result, paths);
}

SourceState Exchange::GetSourceState(const CallId& call) const {
  const auto found = sources_.find(call);
  return found == sources_.end() ? SourceState{} : found->second.GetState();
}

std::vector<CallId> Exchange::TakeChangedCalls(bool is_durable) {
  CollectBackupChanges();
  std::vector<CallId> calls;
  std::erase_if(context_.changed_calls, [&](const CallId& call) {
    const SourceTracker* source = FindSource(call);
    if (source != nullptr && source->IsDurable() != is_durable) return false;
    if (source != nullptr) calls.push_back(call);
    return true;
  });
  std::ranges::sort(calls);
  calls.erase(std::unique(calls.begin(), calls.end()), calls.end());
  return calls;
}

void Exchange::RequestWait(const CallId& call, std::function<void(const CallWait&)> handle_wait) {
  InspectCall(
      call, /*needs_wait=*/true,
      [this, call, handle_wait = std::move(handle_wait)](shard_event::CallInspected result) {
        if (const SourceTracker* source = FindSource(call))
          result.wait.awaited_holders = source->GetAwaitedHolders();
        handle_wait(result.wait);
      });
}

void Exchange::RequestTelemetry(const CallId& call,
                                std::function<void(StepTelemetry)> handle_telemetry) {
  InspectCall(call, /*needs_wait=*/false,
              [handle_telemetry = std::move(handle_telemetry)](shard_event::CallInspected result) {
                handle_telemetry(std::move(result.telemetry));
              });
}

void Exchange::InspectCall(const CallId& call, bool needs_wait, InspectionHandler handle_result) {
  inspections_[++inspection_count_] = {std::move(handle_result), context_.shards.GetCount()};
  context_.shards.BroadcastCommand(shard_command::InspectCall{inspection_count_, call, needs_wait});
}

void Exchange::SetWorker(ConnectionId connection) {
  worker_.SetWorker(connection);
  PublishWorkerChange();
}

void Exchange::SetWorkerPaused(bool is_paused) {
  worker_.SetWorkerPaused(is_paused);
  PublishWorkerChange();
}

void Exchange::SetWorkerHealth(const WorkerHealth& health) {
  worker_.SetWorkerHealth(health);
  PublishWorkerChange();
}

void Exchange::HandleExpertsLoaded(ConnectionId connection, const ExpertsLoaded& reply) {
  worker_.HandleExpertsLoaded(connection, reply);
  PublishWorkerChange();
}

bool Exchange::IsWorkerUnresponsive() const {
  return std::ranges::any_of(context_.shards.GetStatuses(), &ShardStatus::is_worker_unresponsive);
}

ExpertLoadState Exchange::GetLoadState(const ReplicaSet& failing_replicas) const {
  return worker_.GetLoadState(snapshot_.hosts->avoided_hosts | snapshot_.hosts->failing_hosts,
                              failing_replicas);
}

PlacementVersion Exchange::GetOldestPlacementVersion() const {
  return std::ranges::min_element(context_.shards.GetStatuses(), {},
                                  &ShardStatus::oldest_placement_version)
      ->oldest_placement_version;
}

bool Exchange::UsesRetiringPlacement(JobId job) const {
  return std::ranges::any_of(context_.shards.GetStatuses(), [&](const ShardStatus& status) {
    return std::ranges::find(status.retiring_jobs, job) != status.retiring_jobs.end();
  });
}

bool Exchange::HasStepInFlight() const {
  return HasActiveSource() ||
         std::ranges::any_of(context_.shards.GetStatuses(), &ShardStatus::has_step_in_flight);
}

void Exchange::Poll(bool is_serving) {
  context_.memory.ExpireCredits(context_.now);
  SetServing(is_serving);
  ReceiveEvents();
  worker_.Poll();
  if (!is_serving) return;
  std::ranges::sort(woken_calls_);
  for (const CallId& call : woken_calls_) {
    const auto entry = active_sources_.find(call);
    if (entry == active_sources_.end()) continue;
    entry->second->Poll();
    if (entry->second->IsIdle()) active_sources_.erase(entry);
  }
  woken_calls_.clear();
}

bool Exchange::NeedsPoll() const {
  const auto needs_poll = [&](const CallId& call) {
    const auto entry = active_sources_.find(call);
    return entry != active_sources_.end() && entry->second->NeedsPoll();
  };
  return worker_.HasPendingLoad() ||
         (snapshot_.is_serving &&
          (!context_.changed_calls.empty() || std::ranges::any_of(woken_calls_, needs_poll)));
}

void Exchange::ReceiveEvents() {
  for (std::size_t shard_index = 0; shard_index < context_.shards.GetCount(); ++shard_index) {
    context_.shards.GetChannel(shard_index).ReceiveEvents(events_);
    for (ShardEvent& event : events_) {
      std::visit([&](auto& content) { HandleEvent(shard_index, std::move(content)); }, event);
    }
    events_.clear();
  }
}

template <typename SourceEvent>
void Exchange::HandleEvent(std::size_t shard_index, SourceEvent event) {
  SourceTracker* source = FindSource(event.source.call);
  if (source != nullptr && source->GetId() == event.source) source->HandleEvent(shard_index, event);
  WakeSource(event.source.call);
}

void Exchange::HandleEvent(std::size_t /*shard_index*/, shard_event::CallInspected event) {
  const auto found = inspections_.find(event.request_id);
  shard_event::CallInspected& total = found->second.result;
  total.wait.has_open_requests |= event.wait.has_open_requests;
  total.wait.loading_hosts = total.wait.loading_hosts | event.wait.loading_hosts;
  total.wait.machines_without_memory =
      total.wait.machines_without_memory | event.wait.machines_without_memory;
  total.wait.awaited_hosts = total.wait.awaited_hosts | event.wait.awaited_hosts;
  for (int port = 0; port < kPortCount; ++port) {
    total.telemetry.links[port].step_bytes += event.telemetry.links[port].step_bytes;
    total.telemetry.links[port].peak_queue_bytes += event.telemetry.links[port].peak_queue_bytes;
  }
  std::ranges::move(event.telemetry.experts, std::back_inserter(total.telemetry.experts));
  if (--found->second.awaited_shard_count > 0) return;
  Inspection inspection = std::move(inspections_.extract(found).mapped());
  inspection.handle_result(std::move(inspection.result));
}

void Exchange::HandleEvent(std::size_t /*shard_index*/, shard_event::RowsComputed event) {
  RecordWorkerTime(event.wait_time);
  if (event.row_count == 0) return;
  compute_meter_.RecordRows(event.row_count, event.compute_time / event.row_count, context_.now);
}

void Exchange::HandleEvent(std::size_t shard_index, ShardStatus status) {
  context_.shards.SetStatus(shard_index, std::move(status));
}

SourceTracker* Exchange::FindSource(const CallId& call) {
  const auto found = sources_.find(call);
  return found == sources_.end() ? nullptr : &found->second;
}

void Exchange::ActivateSource(SourceTracker& source) {
  if (!source.IsIdle()) active_sources_.emplace(source.GetId().call, &source);
  WakeSource(source.GetId().call);
}

void Exchange::WakeSource(const CallId& call) {
  if (active_sources_.contains(call) && (woken_calls_.empty() || woken_calls_.back() != call))
    woken_calls_.push_back(call);
}

void Exchange::CollectBackupChanges() {
  for (const CallId& call : context_.store.TakeChangedCalls()) {
    SourceTracker* source = FindSource(call);
    if (source == nullptr) continue;
    context_.changed_calls.push_back(call);
    if (std::optional<Failure> failure = context_.store.GetBackupState(call).failure) {
      source->Fail(std::move(*failure));
      WakeSource(call);
    }
  }
}

}  // namespace hulmesh
