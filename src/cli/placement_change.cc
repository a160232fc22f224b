#include "cli/placement_change.h"

#include <thread>

#include "control/rebalancer/blocked_change.h"
#include "control/rebalancer/layer_planning.h"
#include "operations/monitor/diagnosis.h"
#include "placer/host_lists.h"

namespace hulmesh {
namespace {

// The node that answers can be behind the root.
constexpr std::chrono::milliseconds kRetryInterval{50};
// For the reversal of changes, even if their own timeout has passed.
constexpr Timeout kMinRestoreTimeout{10};

std::vector<HostLists> ListLayers(const ClusterConfig& config, const PlacementRows& rows,
                                  std::size_t layer_count) {
  const int machine_count = config.GetMachineCount();
  const Placement placement(rows, machine_count, config.expert_count, config.layer_count);
  std::vector<HostLists> layers(layer_count);
  for (std::size_t layer = 0; layer < layer_count; ++layer)
    layers[layer] =
        placement.ListLiveHosts(static_cast<int>(layer), MachineSet::MakeFull(machine_count));
  return layers;
}

// Plans the changes of one layer. None takes an expert's last host in one of `host_groups`.
class LayerPlanner {
 public:
  explicit LayerPlanner(const PlacementState& state)
      : limits_(state.slot_limits),
        redundancy_(state.config, state.serving_hosts, state.ListHostGroups(state.basis.drained)),
        failing_replicas_(state.status.failing_replicas),
        host_groups_{state.serving_hosts} {
    // A machine that does not serve loads nothing now.
    for (int machine = 0; machine < std::ssize(limits_); ++machine) {
      if (!state.serving_hosts.Contains(machine)) limits_[machine] = kUnlimitedSlotCount;
    }
    for (const JobStatus& job : state.status.jobs) {
      host_groups_.push_back(state.GetTwoCallRanks(job) &
                             (state.status.members - state.status.failing_hosts));
      group_names_.push_back(fmt::format("the ranks of two-call job {},", job.job));
    }
    for (const HostGroup& model : state.model_groups) {
      host_groups_.push_back(model.serving_hosts & state.status.members);
      group_names_.emplace_back("the workers of one model_id,");
    }
  }

  // Returns the first step from `current` to `target`. Throws Error unless further ones reach it.
  [[nodiscard]] HostLists PlanFirstChange(const HostLists& current, const HostLists& target,
                                          std::size_t layer) const {
    const HostLists failing_hosts = failing_replicas_.ListHosts(static_cast<int>(layer));
    // A worker probes its failing replicas in each change, and rejects one that depends on them.
    ValidateTarget(RemoveReplicas(current, failing_hosts), target, layer);
    HostLists first = PlanChange(current, target, failing_hosts);
    for (HostLists hosts = first; hosts != target;) {
      HostLists next = PlanChange(hosts, target, failing_hosts);
      if (next == hosts) ThrowForMissingSlot(hosts, target, layer);
      hosts = std::move(next);
    }
    return first;
  }

 private:
  void ValidateTarget(const HostLists& current, const HostLists& target, std::size_t layer) const {
    for (std::size_t group = 0; group < host_groups_.size(); ++group) {
      const MachineSet& machines = host_groups_[group];
      for (std::size_t expert = 0; expert < target.size(); ++expert) {
        if (HasHostIn(target[expert], machines) || !HasHostIn(current[expert], machines)) continue;
        throw Error(fmt::format("expert {} of layer {} would lose its last host among {} {}; {}",
                                expert, layer, group_names_[group], machines.ToString(),
                                kNoTargetReason));
      }
    }
  }

  [[nodiscard]] HostLists PlanChange(const HostLists& current, const HostLists& target,
                                     const HostLists& failing_hosts) const {
    HostLists next = PlanNextChange(current, target, limits_, redundancy_, failing_hosts);
    KeepLastHosts(current, host_groups_, next);
    return next;
  }

  [[noreturn]] void ThrowForMissingSlot(const HostLists& hosts, const HostLists& target,
                                        std::size_t layer) const {
    MachineSet machines;
    for (std::size_t expert = 0; expert < hosts.size(); ++expert)
      machines = machines | (MachineSet(target[expert]) - MachineSet(hosts[expert]));
    throw Error(fmt::format("the workers of ranks {} cannot load their new experts of layer {}; {}",
                            machines.ToString(), layer, kNoTargetReason));
  }

  std::vector<int> limits_;
  RedundancyRule redundancy_;
  const ReplicaSet& failing_replicas_;
  std::vector<MachineSet> host_groups_;  // The serving hosts, then of each job and model.
  std::vector<std::string> group_names_{"the serving machines"};
};

// Returns `target` itself if one change reaches it.
PlacementRows PlanFirstChange(const PlacementState& state, const PlacementRows& target) {
  const ClusterConfig& config = state.config;
  const std::size_t layer_count = std::max<std::size_t>(
      CountDistinctLayers(config, state.status.failing_replicas), target.size());
  std::vector<HostLists> layers = ListLayers(config, config.placement, layer_count);
  const std::vector<HostLists> target_layers = ListLayers(config, target, layer_count);
  const LayerPlanner planner(state);
  for (std::size_t layer = 0; layer < layer_count; ++layer)
    layers[layer] = planner.PlanFirstChange(layers[layer], target_layers[layer], layer);
  return layers == target_layers ? target : MakePlacementRows(layers, config.GetMachineCount());
}

bool HaveSameHosts(const PlacementState& left, const PlacementState& right) {
  return left.serving_hosts == right.serving_hosts && left.basis.drained == right.basis.drained &&
         left.ListHostGroups({}) == right.ListHostGroups({}) &&
         left.status.failing_replicas == right.status.failing_replicas;
}

// Returns the machines that have an expert in `rows` which they lack in the placement of `config`.
MachineSet ListGainingMachines(const ClusterConfig& config, const PlacementRows& rows) {
  const std::vector<HostLists> layers = ListLayers(config, config.placement, config.layer_count);
  const std::vector<HostLists> next_layers = ListLayers(config, rows, config.layer_count);
  MachineSet machines;
  for (int layer = 0; layer < config.layer_count; ++layer) {
    for (int expert = 0; expert < config.expert_count; ++expert) {
      for (const MachineId host : next_layers[layer][expert]) {
        if (std::ranges::count(layers[layer][expert], host) == 0) machines.Insert(host);
      }
    }
  }
  return machines;
}

// Returns the machines to which `rows` return one of their failing replicas.
MachineSet ListProbedHosts(const PlacementState& state, const PlacementRows& rows) {
  const ClusterConfig& config = state.config;
  const Placement current = config.MakePlacement();
  const Placement next(rows, config.GetMachineCount(), config.expert_count, config.layer_count);
  MachineSet hosts;
  for (const Replica& replica : state.status.failing_replicas.replicas) {
    if (replica.IsIn(next) && !replica.IsIn(current)) hosts.Insert(replica.machine);
  }
  return hosts;
}

bool IsRepair(const PlacementState& state, const PlacementRows& rows) {
  const ClusterConfig& config = state.config;
  const auto count_experts = [&](const PlacementRows& each) {
    return CountUnservedExperts(
        Placement(each, config.GetMachineCount(), config.expert_count, config.layer_count),
        config.layer_count, state.serving_hosts, state.ListHostGroups({}),
        state.status.failing_replicas);
  };
  return count_experts(rows) < count_experts(config.placement);
}

// The consecutive changes of one command.
struct AppliedChanges {
  PlacementRows initial_rows;
  PlacementRows latest_rows;
};

// As InstallPlacement, but a failure leaves `changes`.
void ApplyChanges(internal::ClusterRequests& requests, const ClusterConfig& config,
                  const internal::RequestLimits& limits,
                  const std::function<PlacementRows(PlacementState&)>& compute_rows,
                  bool is_for_drain, std::optional<AppliedChanges>& changes) {
  PlacementState state = QueryPlacementState(requests, config, limits);
  PlacementRows target = compute_rows(state);
  while (true) {
    const PlacementRows rows = PlanFirstChange(state, target);
    std::exception_ptr error;
    try {
      if (requests.ApplyPlacement(rows, limits, state.basis, is_for_drain, IsRepair(state, rows))) {
        if (rows == target) return;
        if (!changes || changes->latest_rows != state.config.placement)
          changes = {state.config.placement};
        changes->latest_rows = rows;
      }
    } catch (const OutcomeUnknown&) {
      throw;
    } catch (const Error&) {
      if (internal::GetRemainingTime(limits.deadline) < std::chrono::seconds(1)) throw;
      error = std::current_exception();
    }
    std::this_thread::sleep_for(kRetryInterval);
    Require<Error>(!limits.IsExpired(), "timeout: the placement or the machines keep changing");
    PlacementState next = QueryPlacementState(requests, config, limits);
    next.disproved_hosts = state.disproved_hosts;
    const bool has_same_hosts = HaveSameHosts(state, next);
    if (error && has_same_hosts) {
      next.disproved_hosts = next.disproved_hosts | ListProbedHosts(state, rows);
      if (next.disproved_hosts == state.disproved_hosts) std::rethrow_exception(error);
      try {
        target = compute_rows(next);
      } catch (const Error&) {
        std::rethrow_exception(error);
      }
    } else if (has_same_hosts && next.config.placement == rows) {
      next.slot_limits = state.slot_limits;
    } else {
      target = compute_rows(next);
    }
    state = std::move(next);
  }
}

}  // namespace

MachineSet PlacementState::GetTwoCallRanks(const JobStatus& job) const {
  if (!job.two_call_ranks.IsEmpty()) return job.two_call_ranks;
  // Without workers, a job that has the experts' machines can only mean to compute them itself.
  const bool needs_ranks = config.expert_mode == ExpertMode::kClient &&
                           status.available_workers.IsEmpty() &&
                           status.required_hosts.IsSubsetOf(job.world);
  return needs_ranks ? job.world - job.lost_ranks : MachineSet();
}

bool PlacementState::IsIncompleteModel(const HostGroup& group) const {
  return group.needs_all_experts && !FindUnhostedExperts(config, group.machines).empty();
}

std::vector<HostGroup> PlacementState::ListHostGroups(const MachineSet& drained) const {
  std::vector<HostGroup> groups;
  for (const JobStatus& job : status.jobs) {
    const MachineSet ranks = GetTwoCallRanks(job);
    if (!ranks.IsEmpty()) groups.push_back({job.world, ranks});
  }
  groups.insert(groups.end(), model_groups.begin(), model_groups.end());
  for (HostGroup& group : groups) {
    group.serving_hosts = group.serving_hosts & (status.members - drained - status.failing_hosts);
    if (IsIncompleteModel(group)) group.needs_all_experts = false;
  }
  return groups;
}

std::vector<HostGroup> PlacementState::ListDegradedGroups() const {
  const MachineSet usable_machines = status.members - basis.drained;
  std::vector<HostGroup> groups = model_groups;
  MachineSet worker_machines = usable_machines;
  for (const JobStatus& job : status.jobs) {
    if (!job.two_call_ranks.IsEmpty())
      groups.push_back({job.world, job.two_call_ranks - status.failing_hosts});
    // A job's first call may be a dispatch, whose ranks need no worker.
    if (!job.two_call_ranks.IsEmpty() || (job.next_index == 0 && job.lost_ranks != job.world))
      worker_machines = worker_machines - (job.world - assigned_machines);
  }
  if (model_groups.empty()) groups.push_back({worker_machines, status.available_workers});
  for (HostGroup& group : groups) group.serving_hosts = group.serving_hosts & usable_machines;
  std::erase_if(groups, [&](const HostGroup& group) {
    return group.serving_hosts.IsEmpty() ||
           ((group.machines & usable_machines).IsSubsetOf(group.serving_hosts) &&
            !IsIncompleteModel(group));
  });
  return groups;
}

MachineSet PlacementState::FindHostsExcludedFromSearch() const {
  const MachineSet hosts = config.MakePlacement().GetAllHosts();
  MachineSet excluded_hosts = basis.drained;
  for (const JobStatus& job : status.jobs) {
    const MachineSet ranks = GetTwoCallRanks(job);
    if (!ranks.IsEmpty() && !(job.world & hosts).IsEmpty())
      excluded_hosts = excluded_hosts | (serving_hosts - ranks);
  }
  return excluded_hosts;
}

std::vector<int> PlacementState::ListTargetLimits(const MachineSet& excluded_hosts) const {
  const MachineSet targets = serving_hosts - disproved_hosts - excluded_hosts;
  std::vector<int> limits(slot_limits.size());
  for (const MachineId machine : targets.ToVector()) limits[machine] = slot_limits[machine];
  return limits;
}

PlacementState QueryPlacementState(internal::ClusterRequests& requests, ClusterConfig config,
                                   const internal::RequestLimits& limits) {
  ClusterStatus status = requests.GetStatus(limits);
  status.members = status.members - status.suspected;
  PlacementReply reply = requests.GetPlacement(limits);
  config.placement = std::move(reply.rows);
  MachineSet serving_hosts = status.available_workers;
  for (int machine = 0; machine < std::ssize(reply.slot_limits); ++machine) {
    if (reply.slot_limits[machine] > 0) serving_hosts.Insert(machine);
  }
  serving_hosts = serving_hosts & status.members;
  return {std::move(config),
          std::move(status),
          std::move(reply.basis),
          std::move(serving_hosts),
          std::move(reply.slot_limits),
          std::move(reply.model_groups),
          std::move(reply.assigned_machines)};
}

PlacementRows KeepServingReplicas(const ClusterConfig& config, PlacementRows rows,
                                  const MachineSet& serving_hosts,
                                  const std::vector<HostGroup>& groups,
                                  const ReplicaSet& failing_replicas) {
  if (failing_replicas.IsEmpty()) return rows;
  const RedundancyRule rule(config, serving_hosts, groups);
  const std::vector<HostLists> current = ListLayers(config, config.placement, config.layer_count);
  std::vector<HostLists> layers = ListLayers(config, rows, config.layer_count);
  for (int layer = 0; layer < config.layer_count; ++layer) {
    KeepServingHosts(current[layer], rule, serving_hosts, failing_replicas.ListHosts(layer),
                     layers[layer]);
  }
  return MakePlacementRows(layers, config.GetMachineCount());
}

PlacementRows RemoveRedundantReplicas(const ClusterConfig& config, PlacementRows rows,
                                      const ReplicaSet& replicas) {
  if (replicas.IsEmpty()) return rows;
  std::vector<HostLists> layers = ListLayers(config, rows, config.layer_count);
  for (const auto [layer, expert, machine] : replicas.replicas) {
    if (layers[layer][expert].size() > 1) std::erase(layers[layer][expert], machine);
  }
  return MakePlacementRows(layers, config.GetMachineCount());
}

void InstallPlacement(internal::ClusterRequests& requests, const ClusterConfig& config,
                      const internal::RequestLimits& limits,
                      const std::function<PlacementRows(PlacementState&)>& compute_rows,
                      const std::optional<MachineSet>& drain_machines) {
  const bool is_for_drain = drain_machines.has_value();
  std::optional<AppliedChanges> changes;
  try {
    ApplyChanges(requests, config, limits, compute_rows, is_for_drain, changes);
  } catch (const OutcomeUnknown&) {
    throw;
  } catch (const Error& error) {
    if (!changes) throw;
    const auto restore_rows = [&](PlacementState& state) {
      if (changes->latest_rows != state.config.placement) return state.config.placement;
      const MachineSet drained =
          (ListGainingMachines(state.config, changes->initial_rows) & state.basis.drained) -
          drain_machines.value_or(MachineSet{});
      Require<Error>(drained.IsEmpty(), "machines {} are drained", drained.ToString());
      // A worker without a callback gets its experts back. The root verifies that it has them.
      std::ranges::replace(state.slot_limits, 0, kUnlimitedSlotCount);
      return changes->initial_rows;
    };
    try {
      ApplyChanges(requests, config,
                   {std::max(limits.deadline, internal::MakeDeadline(kMinRestoreTimeout))},
                   restore_rows, is_for_drain, changes);
    } catch (const Error& restore_error) {
      throw PlacementNotRestored(
          fmt::format("{}; a part of the new placement is in use, and may have fewer replicas, "
                      "since its reversal has failed too: {}",
                      error.what(), restore_error.what()));
    }
    throw;
  }
}

}  // namespace hulmesh
