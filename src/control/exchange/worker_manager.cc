#include "control/exchange/worker_manager.h"

namespace hulmesh {
namespace {

// A change of the placement waits this long for a paused, blocked or failing worker that it needs.
constexpr auto kFaultyWorkerTimeout = std::chrono::seconds(10);
constexpr Duration kMinReloadDelay = std::chrono::seconds(1);
constexpr Duration kMaxReloadDelay = std::chrono::minutes(1);
constexpr Duration kMinProbationDelay = std::chrono::seconds(10);
constexpr Duration kMaxProbationDelay = std::chrono::hours(1);

}  // namespace

void WorkerManager::SetWorker(ConnectionId connection) {
  if (connection == (worker_ ? worker_->connection : 0)) return;
  DetachWorker();
  if (connection == 0) return;
  const WorkerRecord& record = context_.registry.workers.GetWorker(context_.machine);
  worker_ = std::exchange(detached_worker_, std::nullopt);
  if (worker_ && worker_->connection == connection && worker_->client == record.client.id) {
    worker_->loader.RepeatRequest();
  } else {
    worker_ = Worker{connection, record.client.id};
  }
  worker_->attach_time = context_.now;
  has_had_worker_ = true;
  HandleRegistryChanged();
}

void WorkerManager::DetachWorker() {
  is_paused_ = false;
  SetWorkerHealth({});
  fault_time_ = kNever;
  if (worker_) detached_worker_ = std::exchange(worker_, std::nullopt);
}

WorkerManager::Worker* WorkerManager::FindWorker(ConnectionId connection) {
  std::optional<Worker>& worker = worker_ ? worker_ : detached_worker_;
  return worker && worker->connection == connection ? &*worker : nullptr;
}

void WorkerManager::SetWorkerPaused(bool is_paused) {
  is_paused_ = is_paused;
  UpdateFaultTime();
}

void WorkerManager::SetWorkerHealth(const WorkerHealth& health) {
  if (std::exchange(health_, health) == health) return;
  is_on_probation_ = false;
  probation_time_ = kNever;
  if (!health.is_failing) probation_delay_ = {};
}

void WorkerManager::HandleConnectionClosed(ConnectionId connection) {
  if (FindWorker(connection) == nullptr) return;
  DetachWorker();
  detached_worker_.reset();
}

void WorkerManager::HandleRegistryChanged() {
  if (!worker_) return;
  if (worker_->client != context_.registry.workers.GetWorker(context_.machine).client.id) {
    return DetachWorker();
  }
  if (worker_->loader.FollowPlacement(context_.registry.placements, context_.machine,
                                      context_.config.GetMachineCount())) {
    ++withdrawal_count_;
  }
}

void WorkerManager::HandleExpertsLoaded(ConnectionId connection, const ExpertsLoaded& reply) {
  if (Worker* worker = FindWorker(connection)) worker->loader.HandleReply(reply);
}

bool WorkerManager::IsBlocked() const {
  return worker_ && std::ranges::count(context_.shards.GetStatuses(), worker_->connection,
                                       &shard_event::ShardStatus::busy_worker) > 0;
}

bool WorkerManager::CanAnswer() const {
  return worker_ && !IsPaused() && worker_->loader.HoldsCurrentExperts() && !IsBlocked();
}

const char* WorkerManager::DescribeFault() const {
  if (is_paused_) return "silent";
  if (!health_.has_model) return "without a model";
  if (IsBlocked()) return "blocked in an expert call";
  return health_.is_failing ? "raising in each expert call" : nullptr;
}

void WorkerManager::UpdateFaultTime() {
  fault_time_ = DescribeFault() == nullptr ? kNever : std::min(fault_time_, context_.now);
}

bool WorkerManager::IsWorkerAvailable() const {
  return context_.config.expert_mode == ExpertMode::kBuiltin ||
         (CanAnswer() && !health_.is_failing);
}

bool WorkerManager::IsWorkerBusy() const { return worker_ && !IsPaused() && !IsWorkerAvailable(); }

bool WorkerManager::IsWorkerAwaited() const {
  return worker_ && IsBlocked() && !IsPaused() && worker_->loader.HoldsCurrentExperts() &&
         !health_.is_failing &&
         std::ranges::none_of(context_.shards.GetStatuses(),
                              &shard_event::ShardStatus::is_worker_abandoned);
}

std::vector<LayerExpert> WorkerManager::ListFailingExperts() const {
  if (health_.is_failing) return {};
  return health_.failing_experts;
}

ExpertLoadState WorkerManager::GetLoadState(const MachineSet& absent_hosts,
                                            const ReplicaSet& failing_replicas) const {
  // The root must know that the worker is gone when it decides on the Switch.
  if (!worker_) return {!context_.registry.workers.GetWorker(context_.machine).is_attached};
  ExpertLoadState state = worker_->loader.GetState();
  if (context_.registry.placements.FindPrepared() == nullptr) return state;
  // The probes that follow a load may end a failure.
  const bool awaits_probes = worker_->loader.IsLoading() && !IsPaused() && !IsBlocked();
  if (const std::optional<LayerExpert> expert =
          FindDependentExpert(ListFailingExperts(), absent_hosts, failing_replicas)) {
    state.is_loaded = false;
    if (awaits_probes || !state.error.empty()) return state;
    state.error = fmt::format(
        "it keeps raising for expert {} of layer {}, which would have no other host. Repair or "
        "restart it",
        expert->expert, expert->layer);
    return state;
  }
  if (IsWorkerAvailable()) {
    // That load may never return.
    const bool is_needed = !HasAbandonedLoad() || worker_->loader.GainsExperts() ||
                           !context_.registry.placements.IsPreparationComputed();
    return is_needed ? state : ExpertLoadState{};
  }
  if (FindDependentExpert(ListPreparedExperts(!failing_replicas.IsEmpty()), absent_hosts,
                          failing_replicas)) {
    state.is_loaded = false;
  } else if (!worker_->loader.GainsExperts()) {
    return {};
  } else if (IsWorkerFailing()) {
    return state;  // It can load further replicas, whose tokens may show its recovery.
  }
  if (const char* fault = DescribeFault(); fault != nullptr && !state.is_loaded && !awaits_probes &&
                                           fault_time_ <= context_.now - kFaultyWorkerTimeout)
    state.error = fmt::format("it has been {} for {} s", fault, kFaultyWorkerTimeout.count());
  return state;
}

std::vector<LayerExpert> WorkerManager::ListProbedExperts() const {
  const PlacementTable& table = context_.registry.placements;
  if (table.FindPrepared() == nullptr) return {};
  const Placement& prepared = *table.FindPrepared()->placement;
  std::vector<LayerExpert> experts = ListFailingExperts();
  std::erase_if(experts, [&](const LayerExpert& each) {
    return !Replica{each.layer, each.expert, context_.machine}.IsIn(prepared) ||
           std::ranges::includes(prepared.GetHosts(each.layer, each.expert),
                                 table.GetCurrent().placement->GetHosts(each.layer, each.expert));
  });
  return experts;
}

std::vector<LayerExpert> WorkerManager::ListPreparedExperts(bool needs_all_layers) const {
  const PlacementTable& table = context_.registry.placements;
  PlacementRows rows = ListHostedExperts(
      {{table.GetCurrent().placement.get(), table.FindPrepared()->placement.get()}},
      context_.machine, context_.config.GetMachineCount());
  if (needs_all_layers) rows.resize(context_.config.layer_count, std::vector(rows.front()));
  std::vector<LayerExpert> experts;
  for (std::size_t layer = 0; layer < rows.size(); ++layer) {
    for (const ExpertId expert : rows[layer])
      experts.push_back({static_cast<std::uint16_t>(layer), expert});
  }
  return experts;
}

std::optional<LayerExpert> WorkerManager::FindDependentExpert(
    std::span<const LayerExpert> experts, const MachineSet& absent_hosts,
    const ReplicaSet& failing_replicas) const {
  const PlacementTable& table = context_.registry.placements;
  const Placement& current = *table.GetCurrent().placement;
  const Placement& prepared = *table.FindPrepared()->placement;
  const WorkerTable& workers = context_.registry.workers;
  const auto& model_key = workers.GetWorker(context_.machine).client.GetModelKey();
  for (const LayerExpert& each : experts) {
    if (!Replica{each.layer, each.expert, context_.machine}.IsIn(prepared)) continue;
    const auto is_serving = [&](MachineId host) {
      return host != context_.machine && context_.registry.members.Contains(host) &&
             !absent_hosts.Contains(host) &&
             !failing_replicas.Contains({each.layer, each.expert, host});
    };
    const auto serves_model = [&](MachineId host) {
      return is_serving(host) && workers.GetWorker(host).client.GetModelKey() == model_key;
    };
    const auto loses_last_host = [&](const auto& predicate) {
      return std::ranges::none_of(prepared.GetHosts(each.layer, each.expert), predicate) &&
             std::ranges::any_of(current.GetHosts(each.layer, each.expert), predicate);
    };
    if (loses_last_host(is_serving) || loses_last_host(serves_model)) return each;
  }
  return std::nullopt;
}

WorkerSnapshot WorkerManager::MakeSnapshot() const {
  const WorkerRecord& record = context_.registry.workers.GetWorker(context_.machine);
  WorkerSnapshot snapshot{.is_recorded = record.is_attached,
                          .awaits_reconnection = record.is_attached && !has_had_worker_,
                          .detach_position = record.detach_position,
                          .withdrawal_count = withdrawal_count_,
                          .is_paused = IsPaused()};
  if (!worker_) return snapshot;
  snapshot.connection = worker_->connection;
  snapshot.client = worker_->client;
  snapshot.model_hash = HashModelId(record.client.GetModelKey());
  if (record.client.model_id.empty()) snapshot.change_position = record.attach_position;
  snapshot.attach_time = worker_->attach_time;
  snapshot.is_loading = worker_->loader.IsLoading();
  snapshot.holds_current_experts = worker_->loader.HoldsCurrentExperts();
  snapshot.confirmed_experts = worker_->loader.GetConfirmedExperts();
  return snapshot;
}

bool WorkerManager::UpdateSnapshot(ForwardingSnapshot& snapshot) {
  WorkerSnapshot worker = MakeSnapshot();
  if (worker == snapshot.worker) return false;
  snapshot.worker = std::move(worker);
  snapshot.worker_version = ++snapshot_version_;
  return true;
}

bool WorkerManager::HasPendingLoad() const {
  return worker_ && worker_->loader.HasRequest() &&
         std::ranges::all_of(context_.shards.GetStatuses(), [&](const auto& status) {
           return status.worker_version == snapshot_version_ &&
                  status.drained_withdrawal_count == withdrawal_count_;
         });
}

void WorkerManager::RepeatFailedLoad() {
  if (!worker_) return;
  ExpertLoader& loader = worker_->loader;
  if (loader.HoldsCurrentExperts()) worker_->reload_delay = {};
  if (loader.HoldsCurrentExperts() || !loader.HasFailed() ||
      context_.registry.placements.FindPrepared() != nullptr) {
    worker_->reload_time = kNever;
  } else if (worker_->reload_time == kNever) {
    worker_->reload_delay = std::clamp(2 * worker_->reload_delay, kMinReloadDelay, kMaxReloadDelay);
    worker_->reload_time = context_.now + worker_->reload_delay;
  } else if (context_.now >= worker_->reload_time) {
    loader.RetryRequest();
  }
}

void WorkerManager::UpdateProbation() {
  if (!health_.is_failing || is_on_probation_) return;
  if (context_.registry.placements.GetCurrent().placement->GetAllHosts().Contains(
          context_.machine)) {
    probation_time_ = kNever;
  } else if (probation_time_ == kNever) {
    probation_delay_ = std::clamp(2 * probation_delay_, kMinProbationDelay, kMaxProbationDelay);
    probation_time_ = context_.now + probation_delay_;
  } else {
    is_on_probation_ = context_.now >= probation_time_;
  }
}

void WorkerManager::Poll() {
  UpdateProbation();
  UpdateFaultTime();
  RepeatFailedLoad();
  if (!worker_ || !HasPendingLoad()) return;
  LoadExperts request = worker_->loader.TakeRequest();
  request.probed_experts = ListProbedExperts();
  context_.send_to_client(worker_->connection, EncodeClientMessage(request));
}

}  // namespace hulmesh
