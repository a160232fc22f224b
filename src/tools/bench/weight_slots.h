#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "base/types.h"
#include "hulmesh/types.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Records which experts the benchmark's workers have loaded, so that a request for any other is an
// error, as it is for real weights. Thread-safe.
class WeightSlots {
 public:
  // Loading one expert of one layer takes `load_time`, once EndStartup has been called.
  WeightSlots(const ClusterConfig& config, Duration load_time);

  // Returns the experts that a rank can hold per layer: with a rebalancer, its share and a spare.
  [[nodiscard]] int GetSlotCount() const { return slot_count_; }
  void EndStartup() { has_started_ = true; }
  void LoadExperts(int rank, const PlacementMap& experts);
  void DropExperts(int rank, const PlacementMap& experts);
  // Throws Error unless the expert of `batch` is loaded.
  void RequireLoaded(const ExpertBatch& batch);

 private:
  struct RankSlots {
    std::mutex mutex;
    PlacementMap experts;  // Per layer; no row before the first load.
  };

  Duration load_time_;
  int slot_count_;
  std::atomic<bool> has_started_ = false;
  std::deque<RankSlots> ranks_;
};

}  // namespace hulmesh
