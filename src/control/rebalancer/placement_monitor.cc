#include "control/rebalancer/placement_monitor.h"

#include <numeric>

#include "control/rebalancer/layer_planning.h"
#include "placer/host_lists.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWatchTime = 2min;  // Exceeds the usual scrape intervals.
constexpr Duration kCollectionInterval = 250ms;
constexpr std::size_t kMaxChangeCount = 32;
constexpr std::size_t kHotExpertCount = 3;

}  // namespace

PlacementMonitor::PlacementMonitor(const ClusterState& state, DemandSource& collector)
    : state_(state), collector_(collector), layers_(state.config.layer_count) {}

void PlacementMonitor::HandleOutcome(const Outcome& outcome) {
  if (!outcome.IsCommitted() || outcome.layer >= layers_.size()) return;
  if (!std::exchange(layers_[outcome.layer].is_outdated, true))
    outdated_layers_.push_back(outcome.layer);
}

void PlacementMonitor::HandleRegistryChanged() {
  const PlacementTable& table = state_.registry.placements;
  const VersionedPlacement& current = table.GetCurrent();
  if (const auto* result = prepared_request_id_ ? table.FindResult(*prepared_request_id_) : nullptr;
      result != nullptr && !result->error.empty()) {
    AddChange({.version = current.version, .error = result->error});
  }
  prepared_request_id_ = table.FindPrepared() != nullptr
                             ? std::optional(table.GetPreparation().request_id)
                             : std::nullopt;
  if (!state_.IsServing()) return placement_.reset();  // It may read old entries.
  if (placement_ && placement_->version == current.version) return;
  if (placement_) {
    const auto count =
        CountMovedSlots(*placement_->placement, *current.placement, state_.config.layer_count);
    AddChange({.version = current.version, .moved_slot_count = static_cast<std::uint32_t>(count)});
  }
  placement_ = current;
}

void PlacementMonitor::AddChange(PlacementChange change) {
  change.step = state_.registry.decided_step_count;
  if (changes_.size() == kMaxChangeCount) changes_.erase(changes_.begin());
  changes_.push_back(std::move(change));
}

Time PlacementMonitor::GetNextDeadline() const {
  const bool has_work = next_collection_time_ < watch_end_time_ && !outdated_layers_.empty() &&
                        !is_collecting_ && state_.IsRoot() && state_.IsServing();
  return has_work ? next_collection_time_ : kNever;
}

void PlacementMonitor::Poll(Time now) {
  if (now >= watch_end_time_) watch_end_time_ = {};
  if (now < GetNextDeadline()) return;
  const int layer = outdated_layers_.front();
  outdated_layers_.pop_front();
  layers_[layer].is_outdated = false;
  is_collecting_ = true;
  next_collection_time_ = now + kCollectionInterval;
  collector_.CollectDemand(layer, false, [this, layer](const DemandStatistics& statistics) {
    is_collecting_ = false;
    layers_[layer].pick_rates = ComputePickRates(statistics);
  });
}

LayerStatus PlacementMonitor::DescribeLayer(int layer) const {
  const std::vector<double>& rates = layers_[layer].pick_rates;
  const HostLists hosts = state_.registry.placements.GetCurrent().placement->ListLiveHosts(
      layer, state_.view.members - state_.absent_workers);
  const std::vector<double> loads = ComputeHostLoads(hosts, rates, state_.config.GetMachineCount());
  const double rate_sum = std::reduce(rates.begin(), rates.end());
  const auto busiest = std::ranges::max_element(loads);
  LayerStatus status{.layer = static_cast<std::uint16_t>(layer),
                     .replica_count = static_cast<std::uint32_t>(CountReplicas(hosts)),
                     .busiest_machine = static_cast<MachineId>(busiest - loads.begin()),
                     .busiest_mean_ratio =
                         static_cast<float>(*busiest * state_.view.members.GetCount() / rate_sum)};
  std::vector<ExpertId> experts(rates.size());
  std::iota(experts.begin(), experts.end(), 0);
  std::ranges::stable_sort(experts, std::greater(), [&](ExpertId expert) { return rates[expert]; });
  experts.resize(std::min(experts.size(), kHotExpertCount));
  for (const ExpertId expert : experts) {
    status.hot_experts.push_back(
        {expert, static_cast<float>(rates[expert] * state_.config.expert_count / rate_sum),
         static_cast<std::uint16_t>(hosts[expert].size())});
  }
  return status;
}

void PlacementMonitor::AddStatus(Time now, ClusterStatus& status) {
  watch_end_time_ = now + kWatchTime;
  for (int layer = 0; layer < std::ssize(layers_); ++layer) {
    if (!layers_[layer].pick_rates.empty()) status.layers.push_back(DescribeLayer(layer));
  }
  status.is_loading_placement = state_.registry.placements.FindPrepared() != nullptr;
  status.placement_changes = changes_;
}

}  // namespace hulmesh
