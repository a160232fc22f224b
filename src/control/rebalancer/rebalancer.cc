#include "control/rebalancer/rebalancer.h"

#include <cmath>

#include "control/commit/placement_coordinator.h"
#include "control/plane/compute_speeds.h"
#include "control/plane/expert_hosts.h"
#include "control/rebalancer/blocked_change.h"
#include "control/registry/attached_hosts.h"
#include "placer/host_lists.h"

// journal/rebalancing.md has the measurements behind the constants.
namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A layer's counts are collected after this share of a half-life.
constexpr double kCheckedHalfLives = 0.25;
constexpr Duration kCollectionInterval = 100ms;
constexpr Duration kComputationPollInterval = 10ms;
constexpr std::chrono::milliseconds kLoadTimeout = 10min;
constexpr Duration kRetryDelay = 5s;  // After a change that was abandoned.
constexpr Duration kMinRetryDelay = 100ms;
// A command that computes a placement sends its next request within this time.
constexpr Duration kYieldDelay = 2s;
constexpr Duration kMinBackoffDelay = 10s;
constexpr Duration kMaxBackoffDelay = 1h;
// A host is in a crash loop if it stops serving again within this time, plus its latest backoff.
constexpr Duration kCrashLoopInterval = 1min;
// A repair waits this long for another change, and for a load that would end as many refusals.
constexpr Duration kOverlapDelay = 1s;
constexpr Duration kMinOverdueLoadTime = 30s;
// The workers notice the beginning and the end of a common fault within both of these.
constexpr Duration kOutageSkew = 1s;
constexpr int kOutageSkewStepCount = 2;
constexpr double kUnlimitedBytesPerSecond = 1e9;  // About what a socket carries.

// Returns LayerDemand::row_costs. Only a slow host has a cost of its own, since the time of any
// other may be that of calls with few rows.
std::vector<double> ComputeRowCosts(const ClusterConfig& config, std::span<const ComputeLoad> loads,
                                    const MachineSet& slow_hosts) {
  const ComputeSpeeds speeds = EstimateComputeSpeeds(loads);
  if (!speeds.is_bound) return {};
  const double rate =
      config.link_bytes_per_second > 0 ? config.link_bytes_per_second : kUnlimitedBytesPerSecond;
  const double token_nanoseconds =
      1e9 * static_cast<double>(config.GetDispatchRowBytes() + config.GetResultRowBytes()) / rate;
  std::vector<double> costs(loads.size(), speeds.median_row_nanoseconds / token_nanoseconds);
  for (const MachineId host : (speeds.slow_hosts & slow_hosts).ToVector())
    costs[host] = loads[host].row_nanoseconds / token_nanoseconds;
  return costs;
}

}  // namespace

Rebalancer::Rebalancer(const ClusterState& state, DemandSource& collector,
                       RebalancerEnvironment& environment)
    : state_(state),
      collector_(collector),
      environment_(environment),
      random_(state.incarnation),
      layers_(state.config.layer_count, LayerSchedule(state.config)) {}

Rebalancer::~Rebalancer() {
  if (computation_) computation_->stop.request_stop();
}

void Rebalancer::HandleOutcome(const Outcome& outcome) {
  if (state_.config.rebalance_slot_count == 0) return;
  if (outcome.failure && outcome.failure->code == FailureCode::kModelMismatch && state_.IsRoot()) {
    // A token fails its step, and is not refused, if only another model has its expert.
    UpdateHosts();
    needs_repair_ = true;
  }
  busy_workers_after_failure_.reset();
  awaited_step_count_ = std::max(0, awaited_step_count_ - 1);
  if (outcome.failure) busy_workers_after_failure_.emplace();
  if (!outcome.IsCommitted() || outcome.layer >= layers_.size()) return;
  layers_[outcome.layer].AddStep(outcome.totals.token_count);
  // Every machine counts the crashes, so that a new root knows them.
  if (state_.IsServing()) live_hosts_ = GetLiveHosts();
  if (!state_.IsRoot()) return;
  UpdateHosts();
  if (speeds_.AddStep(EstimateComputeSpeeds(state_.compute_loads))) {
    for (LayerSchedule& layer : layers_) layer.RequestSearch();
  }
  if (outcome.totals.refused_count > 0) needs_repair_ = true;
}

void Rebalancer::UpdateHosts() {
  may_have_work_ = true;
  live_hosts_ = GetLiveHosts();
  const PlacementVersion version = state_.registry.placements.GetCurrent().version;
  bool has_changed = std::exchange(placement_version_, version) != version;
  if (GetServingHosts() != serving_hosts_ || state_.record.drained != drained_machines_) {
    for (LayerSchedule& layer : layers_) layer.RequestSearch();
    serving_hosts_ = GetServingHosts();
    drained_machines_ = state_.record.drained;
    has_changed = true;
  }
  if (std::exchange(probation_workers_, state_.probation_workers) != state_.probation_workers) {
    for (LayerSchedule& layer : layers_) layer.RequestSearch();
    has_changed = true;
  }
  if (failing_replicas_ != state_.failing_replicas) {
    // Such a worker may fail its next expert too, which only tokens can show.
    for (const Replica& replica : state_.failing_replicas.replicas) {
      if (!failing_replicas_.Contains(replica)) failed_hosts_.Insert(replica.machine);
    }
    failing_replicas_ = state_.failing_replicas;
    has_changed = true;
  }
  if (has_changed && !ListDeficientLayers(1).empty()) needs_repair_ = true;
}

void Rebalancer::Poll(Time now) {
  deadline_ = resume_time_;
  if (now < resume_time_) return;
  try {
    AdvanceWork(now);
  } catch (const std::bad_alloc&) {
    DeferWork("memory", now);
  } catch (const std::system_error&) {
    DeferWork("a thread", now);
  }
}

void Rebalancer::DeferWork(std::string_view resource, Time now) {
  DiscardTargets();
  next_search_.reset();
  deadline_ = resume_time_ = now + kRetryDelay;
  environment_.Log(
      LogLevel::kWarning,
      fmt::format("rebalancing: cannot get {} to place {} experts in {} layers; "
                  "trying again in {} s",
                  resource, state_.config.expert_count, layers_.size(), kRetryDelay / 1s));
}

void Rebalancer::AdvanceWork(Time now) {
  deadline_ = kNever;
  if (std::exchange(slot_count_, state_.config.rebalance_slot_count) !=
      state_.config.rebalance_slot_count) {
    // The results for the previous number of slots are obsolete.
    if (computation_) computation_->stop.request_stop();
    DiscardTargets();
    for (LayerSchedule& layer : layers_) layer.RequestSearch();
  }
  if (slot_count_ == 0) return request_id_ ? FinishChange(now) : void();
  if (computation_ && computation_->is_done) {
    const std::shared_ptr<Computation> done = std::move(computation_);
    may_have_work_ = true;
    if (done->error) std::rethrow_exception(done->error);
    if (!done->effort) {
      FinishRepair(*done);
    } else if (!done->stop.stop_requested()) {
      FinishSearch(*done->effort, *done);
    }
  }
  YieldToOtherRequesters(now);
  if (request_id_) FinishChange(now);
  EndBackoffs(now);
  if (now >= budget_repair_time_) {
    budget_repair_time_ = kNever;
    needs_repair_ = true;
  }
  if (!state_.IsRoot()) {
    targets_.clear();
    next_search_.reset();
    serving_hosts_ = {};
    needs_repair_ = false;
  }
  UpdateCrashBackoffs(now);
  if (!state_.IsRoot() || !state_.IsServing()) return;

  if (busy_workers_after_failure_ && !state_.busy_workers.IsSubsetOf(std::exchange(
                                         *busy_workers_after_failure_, state_.busy_workers))) {
    UpdateHosts();
  }
  const PlacementTable& table = state_.registry.placements;
  const bool is_changing =
      request_id_ || table.FindPrepared() != nullptr || table.FindRetiring() != nullptr;
  if (std::exchange(abandoned_loads_, state_.abandoned_loads) != state_.abandoned_loads)
    needs_repair_ = true;
  const bool are_hosts_known = !AwaitsFailingWorkers(now) && GetServingHosts() == serving_hosts_;
  if (needs_repair_ && are_hosts_known) is_changing ? StartOverlappingRepair(now) : StartRepair();
  if (next_search_ && !computation_ && are_hosts_known && !needs_repair_) {
    StartSearch(next_search_->first, std::move(next_search_->second));
    next_search_.reset();
  }
  if (!targets_.empty() && !is_changing) {
    // After the loss of a host, the next change is a repair, and no repetition of the abandoned
    // one.
    const Time change_time = request_hosts_.IsSubsetOf(GetServingHosts())
                                 ? std::max(next_change_time_, retry_time_)
                                 : next_change_time_;
    if (now >= change_time) {
      RequestNextChange(now);
    } else {
      deadline_ = std::min(deadline_, change_time);
    }
  }
  if (may_have_work_ && !is_collecting_ && !next_search_) {
    if (now >= next_collection_time_) {
      CollectNextStatistics(now);
    } else {
      deadline_ = std::min(deadline_, next_collection_time_);
    }
  }
  if (computation_) deadline_ = std::min(deadline_, now + kComputationPollInterval);
  deadline_ = std::min(deadline_, budget_repair_time_);
}

bool Rebalancer::AwaitsFailingWorkers(Time now) {
  const MachineSet& failing_hosts = state_.failing_hosts;
  const MachineSet new_hosts = failing_hosts - polled_failing_hosts_;
  const bool is_outage = !failing_hosts.IsEmpty() && GetServingHosts().IsEmpty();
  // After an outage of all workers, the wait begins with the first recovery.
  polled_failing_hosts_ = is_outage ? MachineSet() : failing_hosts;
  is_repair_overdue_ &= needs_repair_ && !is_outage;
  if (is_outage || is_repair_overdue_) {
    awaited_hosts_ = {};
    return is_outage;
  }
  if (awaited_hosts_.IsEmpty()) {
    awaited_end_time_ = now + kOutageSkew;
    awaited_step_count_ = kOutageSkewStepCount;
  }
  awaited_hosts_ = (awaited_hosts_ | new_hosts) & failing_hosts;
  if (awaited_hosts_.IsEmpty()) return false;
  if (now < awaited_end_time_) deadline_ = std::min(deadline_, awaited_end_time_);
  is_repair_overdue_ = now >= awaited_end_time_ && awaited_step_count_ == 0;
  if (is_repair_overdue_) awaited_hosts_ = {};
  return !is_repair_overdue_;
}

void Rebalancer::YieldToOtherRequesters(Time now) {
  const PlacementTable& table = state_.registry.placements;
  const std::vector<PlacementResult>& results = table.GetResults();
  for (auto result = results.rbegin();
       result != results.rend() && result->request_id != polled_result_id_; ++result) {
    if (result->error == kOutdatedBasisError)
      next_change_time_ = std::max(next_change_time_, now + kYieldDelay);
  }
  if (!results.empty()) polled_result_id_ = results.back().request_id;
  if (std::exchange(polled_version_, table.GetCurrent().version) == table.GetCurrent().version)
    return;
  const PlacementResult* result = request_id_ ? table.FindResult(*request_id_) : nullptr;
  if (result != nullptr && result->error.empty()) return;
  next_change_time_ = std::max(next_change_time_, now + kYieldDelay);
  if (!targets_.empty()) DiscardTargets();
}

void Rebalancer::HandleReply(const RequestReply& reply, Time now) {
  for (const MachineId machine : reply.failed_hosts.ToVector()) {
    LoadBackoff& backoff = backoffs_[machine];
    backoff.delay = std::clamp(2 * backoff.delay, kMinBackoffDelay, kMaxBackoffDelay);
    backoff.end_time = now + backoff.delay;
    DiscardTargets();
  }
}

void Rebalancer::EndBackoffs(Time now) {
  for (auto& [machine, backoff] : backoffs_) {
    if (!backoff.end_time || now < *backoff.end_time) continue;
    backoff.end_time.reset();
    for (LayerSchedule& layer : layers_) layer.RequestSearch();
    needs_repair_ = may_have_work_ = true;
  }
}

void Rebalancer::UpdateCrashBackoffs(Time now) {
  if (polled_hosts_ != live_hosts_ || !failed_hosts_.IsEmpty()) {
    for (const MachineId host :
         ((polled_hosts_ - live_hosts_) | std::exchange(failed_hosts_, {})).ToVector()) {
      const auto [entry, is_first_crash] = crash_backoffs_.try_emplace(host);
      CrashBackoff& backoff = entry->second;
      const Duration interval = now - std::exchange(backoff.crash_time, now);
      if (is_first_crash || interval > kCrashLoopInterval + backoff.delay) {
        backoff.delay = {};
        continue;
      }
      backoff.delay = std::clamp(backoff.delay + 2 * interval, kMinBackoffDelay, kMaxBackoffDelay);
      backoff.end_time = now + backoff.delay;
    }
    is_repair_overdue_ |= !polled_hosts_.IsSubsetOf(live_hosts_);
    polled_hosts_ = live_hosts_;
  }
  for (auto& [host, backoff] : crash_backoffs_) {
    if (!backoff.end_time || now < *backoff.end_time) continue;
    backoff.end_time.reset();
    for (LayerSchedule& layer : layers_) layer.RequestSearch();
  }
}

void Rebalancer::DiscardTargets() {
  for (const auto& [layer, target] : std::exchange(targets_, {})) layers_[layer].RequestSearch();
  needs_repair_ = may_have_work_ = true;
}

MachineSet Rebalancer::GetServingHosts() const { return FindWorkingHosts(state_); }

MachineSet Rebalancer::GetLiveHosts() const {
  return (state_.view.members - state_.absent_workers) | state_.busy_workers;
}

bool Rebalancer::ExceedsBudget(int layer) const {
  const HostLists hosts = state_.registry.placements.GetCurrent().placement->ListLiveHosts(
      layer, MachineSet::MakeFull(state_.config.GetMachineCount()) - probation_workers_);
  return CountReplicas(RemoveReplicas(hosts, failing_replicas_.ListHosts(layer))) >
         state_.config.rebalance_slot_count;
}

HostLists Rebalancer::GetHosts(int layer) const {
  return state_.registry.placements.GetCurrent().placement->ListLiveHosts(
      layer, MachineSet::MakeFull(state_.config.GetMachineCount()));
}

std::vector<HostGroup> Rebalancer::ListHostGroups() const {
  std::vector<HostGroup> groups = environment_.ListTwoCallRanks();
  std::ranges::copy(ListModelGroups(state_), std::back_inserter(groups));
  // Their workers may be restarting, and no replica of another model replaces theirs.
  std::ranges::copy(ListDetachedModels(state_.registry), std::back_inserter(groups));
  return groups;
}

HostConstraints Rebalancer::MakeConstraints(const MachineSet& trial_hosts) const {
  const ClusterConfig& config = state_.config;
  HostConstraints constraints{(GetServingHosts() | trial_hosts) - state_.record.drained,
                              std::vector<int>(config.GetMachineCount()),
                              config.rebalance_slot_count};
  std::vector<HostGroup> groups = ListHostGroups();
  for (HostGroup& group : groups) {
    group.serving_hosts =
        (group.serving_hosts | (group.machines & trial_hosts)) - state_.record.drained;
  }
  constraints.redundancy = RedundancyRule(config, constraints.available_hosts, std::move(groups));
  constraints.row_costs = ComputeRowCosts(config, state_.compute_loads, speeds_.GetSlowHosts());
  for (const MachineId machine : constraints.available_hosts.ToVector()) {
    const WorkerRecord& worker = state_.registry.workers.GetWorker(machine);
    const int worker_limit = worker.client.LoadsOnRequest() ? worker.client.expert_slot_count : 0;
    constraints.slot_limits[machine] =
        config.expert_mode == ExpertMode::kBuiltin ? INT_MAX : worker_limit;
  }
  for (const auto& [machine, backoff] : backoffs_) {
    if (backoff.end_time) constraints.slot_limits[machine] = 0;
  }
  for (const MachineId machine : state_.abandoned_loads.ToVector())
    constraints.slot_limits[machine] = 0;
  return constraints;
}

HostConstraints Rebalancer::MakeSearchConstraints() const {
  // RequestNextChange keeps the serving replicas that a search replaces with theirs.
  HostConstraints constraints = MakeConstraints(probation_workers_);
  // A two-call job cannot use a replica outside its ranks.
  MachineSet targets = constraints.available_hosts;
  for (const HostGroup& job : environment_.ListTwoCallRanks())
    targets = targets & job.serving_hosts;
  if (targets.IsEmpty()) targets = constraints.available_hosts;
  MachineSet stable_targets = targets;
  for (const auto& [host, backoff] : crash_backoffs_) {
    if (backoff.end_time) stable_targets.Erase(host);
  }
  // After restarts of most hosts, only a search spreads the experts that repairs have concentrated.
  if (2 * stable_targets.GetCount() >= targets.GetCount()) targets = stable_targets;
  for (const MachineId machine : (constraints.available_hosts - targets).ToVector())
    constraints.slot_limits[machine] = 0;
  return constraints;
}

std::optional<Rebalancer::DueSearch> Rebalancer::FindDueSearch() const {
  std::optional<DueSearch> most_urgent;
  for (int layer = 0; layer < std::ssize(layers_); ++layer) {
    const std::optional<SearchEffort> effort = layers_[layer].GetDueSearch();
    if (!effort || targets_.contains(layer)) continue;
    if (!most_urgent || *effort < most_urgent->effort) most_urgent = {*effort, layer};
  }
  return most_urgent;
}

void Rebalancer::StopFullSearch() {
  if (computation_ && computation_->effort == SearchEffort::kFull)
    computation_->stop.request_stop();
}

// The experts of a drained machine are left to `hulmesh drain`.
std::vector<int> Rebalancer::ListDeficientLayers(int max_count) const {
  const Placement& placement = *state_.registry.placements.GetCurrent().placement;
  const std::vector<HostGroup> groups = ListHostGroups();
  const RedundancyRule rule(state_.config, GetServingHosts() - state_.record.drained, groups);
  const auto lacks_group = [&](const std::vector<MachineId>& hosts,
                               const MachineSet& failing_hosts) {
    return std::ranges::any_of(groups, [&](HostGroup group) {
      group.serving_hosts = group.serving_hosts - failing_hosts;
      return NeedsHostIn(group, hosts, serving_hosts_ - failing_hosts);
    });
  };
  std::vector<int> layers;
  for (int layer = 0; layer < std::ssize(layers_) && std::ssize(layers) < max_count; ++layer) {
    const HostLists all_hosts = GetHosts(layer);
    HostLists failing_hosts = failing_replicas_.ListHosts(layer);
    failing_hosts.resize(all_hosts.size());
    const HostLists hosts =
        RemoveReplicas(placement.ListLiveHosts(layer, serving_hosts_), failing_hosts);
    bool is_deficient = !targets_.contains(layer) && ExceedsBudget(layer);
    for (std::size_t expert = 0; expert < hosts.size() && !is_deficient; ++expert) {
      is_deficient =
          !rule.IsSatisfiedBy(hosts[expert]) ||
          (!groups.empty() && lacks_group(all_hosts[expert], MachineSet(failing_hosts[expert])));
    }
    if (is_deficient) layers.push_back(layer);
  }
  return layers;
}

int Rebalancer::CountUnservedExperts(const Placement& placement) const {
  return hulmesh::CountUnservedExperts(placement, state_.config.layer_count, GetServingHosts(),
                                       ListHostGroups(), state_.failing_replicas);
}

void Rebalancer::StartOverlappingRepair(Time now) {
  const bool is_due = now >= std::max(next_overlap_time_, retry_time_);
  if (is_due) next_overlap_time_ = now + kOverlapDelay / 4;
  deadline_ = std::min(deadline_, std::max(next_overlap_time_, retry_time_));
  const PlacementTable& table = state_.registry.placements;
  const VersionedPlacement* prepared = table.FindPrepared();
  if (!is_due || (computation_ && !computation_->effort) ||
      (prepared != nullptr && !table.IsPreparationComputed()) ||
      (request_id_ && (prepared == nullptr || request_id_ != table.GetPreparation().request_id))) {
    return;
  }
  const std::optional<PlacementWait> wait = environment_.FindPlacementWait();
  if (!wait || wait->seconds < ConvertToSeconds(kOverlapDelay)) return;
  if (!computation_) next_overlap_time_ = now + kOverlapDelay;
  const bool is_overdue =
      prepared != nullptr &&
      wait->seconds >= std::ldexp(ConvertToSeconds(kMinOverdueLoadTime), overdue_load_count_);
  const int expert_count = CountUnservedExperts(
      *(prepared == nullptr || is_overdue ? table.GetCurrent() : *prepared).placement);
  if (expert_count == 0) return;
  std::vector<int> limits = MakeConstraints().slot_limits;
  if (prepared != nullptr) {
    for (const MachineId machine : wait->ranks.ToVector()) limits[machine] = 0;
  }
  StartRepair(BlockedChange{table.GetChangePosition(),
                            ListFreeSlotLimits(table, limits, state_.config.layer_count),
                            expert_count, is_overdue});
}

void Rebalancer::FinishOverlappingRepair(Computation& computation,
                                         const BlockedChange& blocked_change) {
  const ClusterConfig& config = state_.config;
  const PlacementTable& table = state_.registry.placements;
  if (blocked_change.position != table.GetChangePosition() || !state_.IsRoot()) return;
  ApplyPlacementRequest request{
      .rows = PlanNextRows(computation.repaired_hosts, blocked_change.limits), .is_repair = true};
  if (CountUnservedExperts(Placement(request.rows, config.GetMachineCount(), config.expert_count,
                                     config.layer_count)) >= blocked_change.unserved_expert_count) {
    return;
  }
  if (table.FindPrepared() != nullptr)
    request.preempted_request_id = table.GetPreparation().request_id;
  overdue_load_count_ += blocked_change.is_overdue ? 1 : 0;
  environment_.Log(LogLevel::kInfo, "rebalancing: a repair overtakes a change that is blocked");
  DiscardTargets();
  SendRequest(std::move(request));
}

void Rebalancer::StartRepair(std::optional<BlockedChange> blocked_change) {
  if (computation_ && computation_->stop.stop_requested()) return;
  const HostConstraints constraints = MakeConstraints();
  const std::vector<int> layers = ListDeficientLayers(kMaxLayerCount);
  needs_repair_ = !layers.empty() && std::ranges::max(constraints.slot_limits) > 0;
  if (!needs_repair_) return;
  if (computation_) {
    computation_->stop.request_stop();
    return;
  }
  needs_repair_ = blocked_change.has_value();
  is_repair_overdue_ = false;
  auto computation = std::make_shared<Computation>();
  computation->blocked_change = std::move(blocked_change);
  std::map<int, std::vector<double>> pick_rates;
  for (const int layer : layers) pick_rates[layer] = layers_[layer].GetPickRates();
  const VersionedPlacement& current = state_.registry.placements.GetCurrent();
  computation->placement_version = current.version;
  StartComputation(std::move(computation),
                   [constraints, pick_rates = std::move(pick_rates), placement = current.placement,
                    failing_replicas = state_.failing_replicas,
                    machines = MachineSet::MakeFull(state_.config.GetMachineCount())](
                       const MachineGraph& graph, Computation& result) {
                     for (const auto& [layer, rates] : pick_rates) {
                       const HostLists hosts = placement->ListLiveHosts(layer, machines);
                       HostConstraints layer_constraints = constraints;
                       if (result.blocked_change)
                         layer_constraints.slot_limits = result.blocked_change->limits[layer];
                       const HostLists repaired =
                           ReplaceLostHosts(graph, hosts, rates, layer_constraints,
                                            failing_replicas.ListHosts(layer));
                       if (repaired == hosts) continue;
                       result.repair_move_count += CountMoves(hosts, repaired);
                       result.repaired_hosts[layer] = PackedHosts(repaired);
                     }
                   });
}

// Counts, which may show a new peak, take turns with the full searches.
void Rebalancer::CollectNextStatistics(Time now) {
  const auto least_known =
      std::ranges::max_element(layers_, {}, &LayerSchedule::GetUncheckedHalfLives);
  const bool needs_counts = least_known->GetUncheckedHalfLives() >= kCheckedHalfLives;
  const std::optional<DueSearch> due = computation_ ? std::nullopt : FindDueSearch();
  if (due && (due->effort == SearchEffort::kReplicaCounts || !needs_counts || has_new_counts_)) {
    has_new_counts_ = false;
    collector_.CollectDemand(due->layer, true, [this, due = *due](DemandStatistics statistics) {
      is_collecting_ = false;
      next_search_ = {due, std::move(statistics)};
    });
  } else if (needs_counts) {
    const auto layer = static_cast<int>(least_known - layers_.begin());
    collector_.CollectDemand(layer, false, [this, layer](const DemandStatistics& statistics) {
      is_collecting_ = false;
      has_new_counts_ = true;
      const auto target = targets_.find(layer);
      layers_[layer].SetCounts(
          statistics, target == targets_.end() ? GetHosts(layer) : target->second.Unpack());
      if (layers_[layer].GetDueSearch() != SearchEffort::kReplicaCounts) return;
      StopFullSearch();
      next_collection_time_ = {};
    });
  } else {
    may_have_work_ = false;
    return;
  }
  is_collecting_ = true;
  next_collection_time_ = now + kCollectionInterval;
}

void Rebalancer::StartSearch(const DueSearch& due, DemandStatistics statistics) {
  if (layers_[due.layer].GetDueSearch() != due.effort || targets_.contains(due.layer)) return;
  auto computation = std::make_shared<Computation>();
  computation->effort = due.effort;
  computation->layer = due.layer;
  computation->initial_hosts = GetHosts(due.layer);
  StartComputation(
      std::move(computation), [config = state_.config, due, statistics = std::move(statistics),
                               constraints = MakeSearchConstraints(), seed = random_.DrawBits()](
                                  const MachineGraph& graph, Computation& result) {
        result.proposal = ProposeHosts(config, graph, result.initial_hosts, statistics, constraints,
                                       due.effort, seed, result.stop.get_token());
      });
}

void Rebalancer::StartComputation(std::shared_ptr<Computation> computation,
                                  ComputeFunction compute) {
  environment_.RunInBackground([&topology = state_.config.topology, members = state_.view.members,
                                computation, compute = std::move(compute)] {
    try {
      compute(MachineGraph(topology, members), *computation);
    } catch (const std::bad_alloc&) {
      computation->error = std::current_exception();
    }
    computation->is_done = true;
  });
  computation_ = std::move(computation);
}

void Rebalancer::FinishRepair(Computation& computation) {
  if (computation.blocked_change)
    return FinishOverlappingRepair(computation, *computation.blocked_change);
  if (computation.placement_version != state_.registry.placements.GetCurrent().version) {
    needs_repair_ = true;
    return;
  }
  for (auto& [layer, hosts] : computation.repaired_hosts) targets_[layer] = std::move(hosts);
  if (const int move_count = computation.repair_move_count; move_count > 0) {
    environment_.Log(
        LogLevel::kInfo,
        fmt::format("rebalancing: {} new replicas replace unavailable ones", move_count));
  }
}

void Rebalancer::FinishSearch(SearchEffort effort, Computation& computation) {
  const int layer = computation.layer;
  const HostLists& hosts = computation.initial_hosts;
  // An operator may have applied another placement meanwhile.
  if (GetHosts(layer) != hosts) return;
  if (!layers_[layer].FinishSearch(effort, hosts, computation.proposal)) return;
  LayerProposal& proposal = computation.proposal.value();
  environment_.Log(
      LogLevel::kInfo,
      fmt::format("rebalancing: {} moves in layer {}, for a predicted {:.0f}% fewer bytes on "
                  "the busiest link",
                  proposal.move_count, layer, 100 * proposal.GetGain()));
  targets_[layer] = PackedHosts(proposal.hosts);
}

PlacementRows Rebalancer::PlanNextRows(std::map<int, PackedHosts>& targets,
                                       const LayerLimits& limits) const {
  const HostConstraints serving = MakeConstraints();
  const HostConstraints constraints = MakeConstraints(state_.probation_workers);
  const auto is_available = [&](MachineId host) {
    return constraints.available_hosts.Contains(host);
  };
  const std::vector<HostGroup> groups = ListHostGroups();
  const int machine_count = state_.config.GetMachineCount();
  PlacementRows rows;
  for (const auto& row : state_.registry.placements.GetCurrent().placement->GetRows())
    rows.push_back(RemoveEmptySlots(row, machine_count));
  rows.resize(layers_.size(), std::vector(rows.front()));
  for (auto entry = targets.begin(); entry != targets.end();) {
    const int layer = entry->first;
    const HostLists hosts = GetHosts(layer);
    const HostLists failing_hosts = state_.failing_replicas.ListHosts(layer);
    HostLists next = PlanNextChange(hosts, entry->second.Unpack(),
                                    limits.empty() ? constraints.slot_limits : limits[layer],
                                    serving.redundancy, failing_hosts);
    // A host that has failed since the search must not become an expert's only one.
    for (std::size_t expert = 0; expert < next.size(); ++expert) {
      if (std::ranges::none_of(next[expert], is_available)) next[expert] = hosts[expert];
    }
    KeepServingHosts(hosts, serving.redundancy, serving.available_hosts, failing_hosts, next);
    KeepLastHosts(hosts, groups, next);
    entry = next == hosts ? targets.erase(entry) : std::next(entry);
    rows[layer] = MakePlacementRow(next, machine_count);
  }
  return PadPlacementRows(std::move(rows), machine_count, SIZE_MAX);
}

void Rebalancer::RequestNextChange(Time now) {
  std::vector<int> layers;
  for (const auto& [layer, target] : targets_) layers.push_back(layer);
  PlacementRows rows = PlanNextRows(targets_, {});
  for (const int layer : layers) {
    if (!targets_.contains(layer) && ExceedsBudget(layer)) budget_repair_time_ = now + kRetryDelay;
  }
  may_have_work_ = true;
  if (!targets_.empty()) SendRequest({.rows = std::move(rows)});
}

void Rebalancer::SendRequest(ApplyPlacementRequest request) {
  request.request_id = random_.DrawBits();
  request.timeout_milliseconds = kLoadTimeout.count();
  request.basis = {state_.registry.placements.GetCurrent().version, state_.record.drained};
  request_hosts_ = GetServingHosts();
  retry_time_ = {};
  environment_.RequestPlacement(request);
  request_id_ = request.request_id;
}

void Rebalancer::FinishChange(Time now) {
  const PlacementResult* result = state_.registry.placements.FindResult(request_id_.value());
  if (result == nullptr && state_.IsRoot()) return;
  request_id_.reset();
  if (result == nullptr || result->error.empty()) {
    retry_delay_ = {};
    overdue_load_count_ = 0;
    return;
  }
  DiscardTargets();
  if (result->error == kOutdatedBasisError) return;
  environment_.Log(LogLevel::kWarning, "rebalancing: a change was abandoned: " + result->error);
  // The next target omits a host that does not serve, unless that has returned.
  const bool has_lost_host = result->error.find(kLostHostErrorText) != std::string::npos;
  retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kRetryDelay);
  retry_time_ = now + (has_lost_host ? retry_delay_ : kRetryDelay);
}

}  // namespace hulmesh
