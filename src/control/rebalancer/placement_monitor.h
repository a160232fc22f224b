#pragma once

#include <deque>

#include "control/rebalancer/demand_collector.h"

namespace hulmesh {

// Supplies the status with each layer's expert load and with the latest changes of the placement,
// whether the cluster rebalances or not. Counts are collected only while somebody reads the status.
class PlacementMonitor {
 public:
  // The references must outlive the monitor, and `collector` must call no handler after that.
  PlacementMonitor(const ClusterState& state, DemandSource& collector);

  void HandleOutcome(const Outcome& outcome);
  void HandleRegistryChanged();
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;
  void AddStatus(Time now, ClusterStatus& status);

 private:
  struct Layer {
    bool is_outdated = false;
    std::vector<double> pick_rates;
  };

  void AddChange(PlacementChange change);
  [[nodiscard]] LayerStatus DescribeLayer(int layer) const;

  const ClusterState& state_;
  DemandSource& collector_;
  std::vector<Layer> layers_;
  std::deque<int> outdated_layers_;
  Time watch_end_time_{};
  Time next_collection_time_{};
  bool is_collecting_ = false;
  // Every machine follows the changes, so that a new root knows them.
  std::optional<VersionedPlacement> placement_;
  std::optional<std::uint64_t> prepared_request_id_;
  std::vector<PlacementChange> changes_;
};

}  // namespace hulmesh
