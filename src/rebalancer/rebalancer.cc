#include "rebalancer/rebalancer.h"

#include "placer/host_lists.h"

// journal/rebalancing.md has the measurements behind the constants.
namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A layer's counts are collected after this share of a half-life, and at most at this rate.
constexpr double kCheckedHalfLives = 0.25;
constexpr Duration kCheckInterval = 100ms;
// A search follows if the busiest host's load has grown by this factor. Otherwise each search that
// finds nothing multiplies the tokens until the next one, up to a limit in half-lives.
constexpr double kPeakLoadGrowth = 1.2;
constexpr double kSearchIntervalGrowth = 4;
constexpr double kMaxSearchInterval = 1024;
constexpr Duration kComputationPollInterval = 10ms;
constexpr std::chrono::milliseconds kLoadTimeout = 10min;
constexpr Duration kRetryDelay = 5s;  // After a change that was abandoned.

}  // namespace

Rebalancer::Rebalancer(const ClusterState& state, DemandCollector& collector, RebalancerHost& host)
    : state_(state),
      collector_(collector),
      host_(host),
      random_(state.incarnation),
      layers_(state.config.layer_count) {}

Rebalancer::~Rebalancer() {
  if (computation_) computation_->stop.request_stop();
}

void Rebalancer::HandleOutcome(const Outcome& outcome) {
  if (!outcome.IsCommitted() || outcome.layer >= layers_.size()) return;
  layers_[outcome.layer].unchecked_token_count += outcome.totals.token_count;
  layers_[outcome.layer].unsearched_token_count += outcome.totals.token_count;
  has_refusals_ |= outcome.totals.refused_count > 0;
}

void Rebalancer::Poll(Time now) {
  deadline_ = kNever;
  if (state_.config.rebalance_slot_count == 0) return;
  if (computation_ && computation_->is_done) FinishComputation();
  if (request_id_) FinishChange(now);
  if (!state_.IsRoot()) {
    targets_.clear();
    next_search_.reset();
    has_refusals_ = false;
  }
  if (!state_.IsRoot() || !state_.IsServing()) return;

  const PlacementTable& table = state_.registry.placements;
  const bool is_changing =
      request_id_ || table.FindPrepared() != nullptr || table.FindRetiring() != nullptr;
  if (has_refusals_) StopFullSearch();
  if (has_refusals_ && !computation_ && !is_changing) {
    StartRepair();
  } else if (next_search_ && !computation_ && !has_refusals_) {
    StartSearch(next_search_->layer, next_search_->effort, std::move(next_search_->statistics));
    next_search_.reset();
  } else if (!next_search_ && !is_collecting_ && now >= next_check_time_) {
    CheckNextLayer();
    if (is_collecting_) next_check_time_ = now + kCheckInterval;
  }
  if (!targets_.empty() && !is_changing && now >= next_change_time_) RequestNextChange();
  if (computation_) deadline_ = now + kComputationPollInterval;
}

HostLists Rebalancer::GetHosts(int layer) const {
  return state_.registry.placements.GetCurrent().placement->ListLiveHosts(
      layer, MachineSet::MakeFull(state_.config.GetMachineCount()));
}

HostConstraints Rebalancer::MakeConstraints() const {
  const ClusterConfig& config = state_.config;
  HostConstraints constraints{state_.view.members - state_.absent_workers - state_.record.drained,
                              std::vector<int>(config.GetMachineCount()),
                              config.rebalance_slot_count};
  constraints.redundancy = RedundancyRule(config, constraints.available_hosts);
  for (const MachineId machine : constraints.available_hosts.ToVector()) {
    const WorkerRecord& worker = state_.registry.workers.GetWorker(machine);
    const int worker_limit = worker.is_attached ? worker.client.expert_slot_count : 0;
    constraints.slot_limits[machine] =
        config.expert_mode == ExpertMode::kBuiltin ? INT_MAX : worker_limit;
  }
  return constraints;
}

double Rebalancer::ComputePeakLoad(int layer, const HostLists& hosts) const {
  return ComputePeakPortLoad(hosts, layers_[layer].pick_rates, state_.config.GetMachineCount(),
                             [](MachineId) { return 1; });
}

void Rebalancer::StartRepair() {
  has_refusals_ = false;
  const HostConstraints constraints = MakeConstraints();
  const auto is_lost = [&](const std::vector<MachineId>& hosts) {
    return std::ranges::none_of(
        hosts, [&](MachineId host) { return constraints.available_hosts.Contains(host); });
  };
  auto computation = std::make_shared<Computation>();
  std::map<int, std::vector<double>> pick_rates;
  for (int layer = 0; layer < std::ssize(layers_); ++layer) {
    HostLists hosts = GetHosts(layer);
    if (std::ranges::none_of(hosts, is_lost)) continue;
    computation->initial_hosts[layer] = std::move(hosts);
    pick_rates[layer] = layers_[layer].pick_rates;
  }
  if (pick_rates.empty() || std::ranges::max(constraints.slot_limits) == 0) return;
  StartComputation(std::move(computation), [constraints, pick_rates](const MachineGraph& graph,
                                                                     Computation& result) {
    int move_count = 0;
    for (const auto& [layer, hosts] : result.initial_hosts) {
      HostLists repaired = ReplaceLostHosts(graph, hosts, pick_rates.at(layer), constraints);
      const int layer_move_count = CountMoves(hosts, repaired);
      if (layer_move_count > 0) result.targets[layer] = std::move(repaired);
      move_count += layer_move_count;
    }
    result.description =
        fmt::format("{} experts without an available host get a new one", move_count);
  });
}

void Rebalancer::CheckNextLayer() {
  std::optional<int> next_layer;
  double max_token_count = kCheckedHalfLives * GetDemandHalfLife(state_.config);
  for (int layer = 0; layer < std::ssize(layers_); ++layer) {
    if (layers_[layer].unchecked_token_count < max_token_count || targets_.contains(layer))
      continue;
    max_token_count = layers_[layer].unchecked_token_count;
    next_layer = layer;
  }
  if (!next_layer) return;
  layers_[*next_layer].unchecked_token_count = 0;
  is_collecting_ = true;
  collector_.CollectDemand(*next_layer, false,
                           [this, layer = *next_layer](const DemandStatistics& statistics) {
                             HandleCounts(layer, statistics);
                           });
}

void Rebalancer::HandleCounts(int layer_index, const DemandStatistics& statistics) {
  is_collecting_ = false;
  if (statistics.pick_counts.empty()) return;
  Layer& layer = layers_[layer_index];
  layer.pick_rates.clear();
  for (const float count : statistics.pick_counts)
    layer.pick_rates.push_back(count / statistics.token_count);
  const bool has_new_peak = ComputePeakLoad(layer_index, GetHosts(layer_index)) >
                            kPeakLoadGrowth * layer.searched_peak_load;
  if (!has_new_peak && layer.unsearched_token_count < layer.search_interval) return;
  const SearchEffort effort = has_new_peak ? SearchEffort::kReplicaCounts : SearchEffort::kFull;
  // A full search of any layer gives way to a new peak.
  if (computation_ && !(has_new_peak && StopFullSearch())) return;
  is_collecting_ = true;
  collector_.CollectDemand(layer_index, true,
                           [this, layer_index, effort](DemandStatistics sampled) {
                             is_collecting_ = false;
                             if (!sampled.pick_counts.empty())
                               next_search_ = {layer_index, effort, std::move(sampled)};
                           });
}

bool Rebalancer::StopFullSearch() {
  if (!computation_ || !computation_->searched_layer || computation_->effort != SearchEffort::kFull)
    return false;
  computation_->stop.request_stop();
  return true;
}

void Rebalancer::StartSearch(int layer, SearchEffort effort, DemandStatistics statistics) {
  auto computation = std::make_shared<Computation>();
  computation->searched_layer = layer;
  computation->effort = effort;
  computation->initial_hosts[layer] = GetHosts(layer);
  StartComputation(
      std::move(computation), [&config = state_.config, layer, statistics = std::move(statistics),
                               constraints = MakeConstraints(), seed = random_.DrawBits()](
                                  const MachineGraph& graph, Computation& result) {
        std::optional<LayerProposal> proposal =
            ProposeHosts(config, graph, result.initial_hosts.at(layer), statistics, constraints,
                         result.effort, seed, result.stop.get_token());
        if (!proposal || !proposal->IsWorthwhile()) return;
        result.description = fmt::format(
            "{} moves in layer {}, for a predicted {:.0f}% fewer bytes on the busiest link",
            proposal->move_count, layer,
            100 * (1 - proposal->bytes_after / proposal->bytes_before));
        result.targets[layer] = std::move(proposal->hosts);
      });
}

void Rebalancer::StartComputation(std::shared_ptr<Computation> computation,
                                  ComputeFunction compute) {
  computation_ = computation;
  host_.RunInBackground([&topology = state_.config.topology, members = state_.view.members,
                         computation = std::move(computation), compute = std::move(compute)] {
    compute(MachineGraph(topology, members), *computation);
    computation->is_done = true;
  });
}

void Rebalancer::FinishComputation() {
  const std::shared_ptr<Computation> computation = std::move(computation_);
  if (computation->stop.stop_requested()) return;
  if (const std::optional<int> layer_index = computation->searched_layer) {
    Layer& layer = layers_[*layer_index];
    const bool has_target = !computation->targets.empty();
    const double half_life = GetDemandHalfLife(state_.config);
    layer.search_interval =
        has_target || computation->effort != SearchEffort::kFull
            ? 0
            : std::min(kMaxSearchInterval * half_life,
                       kSearchIntervalGrowth * std::max(half_life, layer.unsearched_token_count));
    layer.unsearched_token_count = 0;
    layer.searched_peak_load = ComputePeakLoad(
        *layer_index,
        (has_target ? computation->targets : computation->initial_hosts).at(*layer_index));
  }
  bool has_new_target = false;
  for (auto& [layer, target] : computation->targets) {
    // An operator may have applied another placement meanwhile.
    if (GetHosts(layer) != computation->initial_hosts.at(layer)) continue;
    targets_[layer] = std::move(target);
    layers_[layer].search_interval = 0;
    has_new_target = true;
  }
  if (has_new_target) host_.Log(LogLevel::kInfo, "rebalancing: " + computation->description);
}

void Rebalancer::RequestNextChange() {
  const HostConstraints constraints = MakeConstraints();
  std::vector<HostLists> layers;
  for (int layer = 0; layer < std::ssize(layers_); ++layer) layers.push_back(GetHosts(layer));
  for (auto entry = targets_.begin(); entry != targets_.end();) {
    HostLists& hosts = layers[entry->first];
    HostLists next = PlanNextChange(hosts, entry->second, constraints.slot_limits);
    // A host that has failed since the search must not become an expert's only one.
    for (std::size_t expert = 0; expert < next.size(); ++expert) {
      if ((MachineSet(next[expert]) & constraints.available_hosts).IsEmpty())
        next[expert] = hosts[expert];
    }
    entry = next == hosts ? targets_.erase(entry) : std::next(entry);
    hosts = std::move(next);
  }
  if (targets_.empty()) return;
  request_id_ = random_.DrawBits();
  host_.RequestPlacement({*request_id_, kLoadTimeout.count(),
                          MakePlacementRows(layers, state_.config.GetMachineCount())});
}

void Rebalancer::FinishChange(Time now) {
  const PlacementResult* result = state_.registry.placements.FindResult(request_id_.value());
  if (result == nullptr && state_.IsRoot()) return;
  request_id_.reset();
  if (result == nullptr || result->error.empty()) return;
  host_.Log(LogLevel::kWarning, "rebalancing: a change was abandoned: " + result->error);
  targets_.clear();
  next_change_time_ = now + kRetryDelay;
}

}  // namespace hulmesh
