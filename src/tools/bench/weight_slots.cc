#include "tools/bench/weight_slots.h"

#include <algorithm>
#include <thread>

#include "base/check.h"

namespace hulmesh {
namespace {

int CountSlots(const ClusterConfig& config) {
  if (config.rebalance_slot_count == 0) return config.expert_count;
  const int slot_count =
      std::max(config.rebalance_slot_count, static_cast<int>(config.placement.front().size()));
  return (slot_count - 1) / config.GetMachineCount() + 2;
}

}  // namespace

WeightSlots::WeightSlots(const ClusterConfig& config, Duration load_time)
    : load_time_(load_time), slot_count_(CountSlots(config)), ranks_(config.GetMachineCount()) {}

void WeightSlots::LoadExperts(int rank, const PlacementMap& experts) {
  RankSlots& slots = ranks_[rank];
  if (has_started_) {
    for (const auto& row : experts) std::this_thread::sleep_for(load_time_ * row.size());
  }
  const std::lock_guard lock(slots.mutex);
  slots.experts.resize(experts.size());
  for (std::size_t layer = 0; layer < experts.size(); ++layer) {
    std::ranges::copy(experts[layer], std::back_inserter(slots.experts[layer]));
  }
}

void WeightSlots::DropExperts(int rank, const PlacementMap& experts) {
  RankSlots& slots = ranks_[rank];
  const std::lock_guard lock(slots.mutex);
  for (std::size_t layer = 0; layer < experts.size(); ++layer) {
    for (const std::int16_t expert : experts[layer]) std::erase(slots.experts[layer], expert);
  }
}

void WeightSlots::RequireLoaded(const ExpertBatch& batch) {
  RankSlots& slots = ranks_[batch.rank];
  const std::lock_guard lock(slots.mutex);
  Require<Error>(
      !slots.experts.empty() && std::ranges::count(slots.experts[batch.layer], batch.expert) > 0,
      "expert {} of layer {} is not loaded on rank {}", batch.expert, batch.layer, batch.rank);
}

}  // namespace hulmesh
