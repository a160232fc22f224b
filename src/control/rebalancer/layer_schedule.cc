#include "control/rebalancer/layer_schedule.h"

#include <utility>

#include "control/rebalancer/demand_recorder.h"
#include "placer/host_lists.h"

// journal/rebalancing.md has the measurements behind the constants.
namespace hulmesh {
namespace {

// The busiest host's load is a new peak once it has grown by this factor.
constexpr double kPeakLoadGrowth = 1.2;
// Each fruitless search multiplies the tokens until the next one, within these limits in
// half-lives.
constexpr double kSearchIntervalGrowth = 4;
constexpr double kMinSearchInterval = 16;
constexpr double kMaxSearchInterval = 1024;
// A repeated search fits the requests that happen to be running, or is luckier than the last. So it
// needs this gain, unless a new peak or a change of the machines has prompted it.
constexpr double kMinUnpromptedGain = 0.06;

}  // namespace

LayerSchedule::LayerSchedule(const ClusterConfig& config)
    : machine_count_(config.GetMachineCount()), half_life_(GetDemandHalfLife(config)) {}

void LayerSchedule::AddStep(double token_count) {
  unchecked_token_count_ += token_count;
  unsearched_token_count_ += token_count;
}

void LayerSchedule::SetCounts(const DemandStatistics& statistics, const HostLists& hosts) {
  unchecked_token_count_ = 0;
  if (statistics.pick_counts.empty()) return;
  pick_rates_ = ComputePickRates(statistics);
  has_new_peak_ = ComputePeakLoad(hosts) > kPeakLoadGrowth * searched_peak_load_;
}

std::optional<SearchEffort> LayerSchedule::GetDueSearch() const {
  if (has_new_peak_) return SearchEffort::kReplicaCounts;
  if (pick_rates_.empty() || unsearched_token_count_ < search_interval_) return std::nullopt;
  return SearchEffort::kFull;
}

bool LayerSchedule::FinishSearch(SearchEffort effort, const HostLists& hosts,
                                 const std::optional<LayerProposal>& proposal) {
  const bool is_prompted = effort == SearchEffort::kReplicaCounts || search_interval_ == 0 ||
                           std::exchange(has_searched_mixed_traffic_, false);
  const bool is_installed = proposal && proposal->IsWorthwhile() &&
                            (is_prompted || proposal->GetGain() >= kMinUnpromptedGain);
  if (effort == SearchEffort::kReplicaCounts) {
    has_new_peak_ = false;
    has_searched_mixed_traffic_ = searched_peak_load_ > 0;
    if (is_installed) RequestSearch();
  } else {
    unsearched_token_count_ = 0;
    search_interval_ = std::clamp(is_installed ? 0 : kSearchIntervalGrowth * search_interval_,
                                  kMinSearchInterval * half_life_, kMaxSearchInterval * half_life_);
  }
  // A peak that has appeared during the search has not been searched yet.
  if (!has_new_peak_) searched_peak_load_ = ComputePeakLoad(is_installed ? proposal->hosts : hosts);
  return is_installed;
}

double LayerSchedule::ComputePeakLoad(const HostLists& hosts) const {
  return std::ranges::max(ComputeHostLoads(hosts, pick_rates_, machine_count_));
}

}  // namespace hulmesh
