#pragma once

#include <optional>
#include <vector>

#include "control/rebalancer/layer_planning.h"

namespace hulmesh {

// Decides when one layer is searched, and which proposals are installed.
class LayerSchedule {
 public:
  explicit LayerSchedule(const ClusterConfig& config);

  void AddStep(double token_count);
  // Returns the half-lives of tokens that SetCounts has not seen.
  [[nodiscard]] double GetUncheckedHalfLives() const { return unchecked_token_count_ / half_life_; }
  void SetCounts(const DemandStatistics& statistics, const HostLists& hosts);
  // Empty before the first counts.
  [[nodiscard]] const std::vector<double>& GetPickRates() const { return pick_rates_; }
  // The machines that can take experts have changed.
  void RequestSearch() { search_interval_ = 0; }

  [[nodiscard]] std::optional<SearchEffort> GetDueSearch() const;
  // Takes the result of a search that has started from `hosts`. Returns whether to install it.
  [[nodiscard]] bool FinishSearch(SearchEffort effort, const HostLists& hosts,
                                  const std::optional<LayerProposal>& proposal);

 private:
  [[nodiscard]] double ComputePeakLoad(const HostLists& hosts) const;

  int machine_count_;
  double half_life_;  // In tokens, as are the next three.
  double unchecked_token_count_ = 0;
  double unsearched_token_count_ = 0;
  double search_interval_ = 0;  // 0 until the first full search after a change.
  std::vector<double> pick_rates_;
  double searched_peak_load_ = 0;
  bool has_new_peak_ = false;
  // The searches just after a shift see the old traffic too, so the next one counts as prompted.
  bool has_searched_mixed_traffic_ = false;
};

}  // namespace hulmesh
