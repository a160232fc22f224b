#include "client/library/layer_order.h"

#include <algorithm>
#include <climits>

namespace hulmesh::internal {
namespace {

constexpr std::size_t kMaxJobCount = 16;
constexpr std::size_t kMaxMissedTurnCount = 4;  // A turn has a batch for each job.

}  // namespace

void LayerOrder::RecordArrival(JobId job, int layer) {
  std::erase_if(positions_, [&](const Position& position) { return position.job == job; });
  if (positions_.size() == kMaxJobCount) positions_.erase(positions_.begin());
  positions_.push_back({job, layer % layer_count_});
  UpdateTrailingLayer();
}

void LayerOrder::RecordBatch() {
  const std::size_t max_count = kMaxMissedTurnCount * positions_.size();
  for (Position& position : positions_) ++position.missed_batch_count;
  const auto is_idle = [&](const Position& each) { return each.missed_batch_count > max_count; };
  if (std::erase_if(positions_, is_idle) > 0) UpdateTrailingLayer();
}

// The trailing layer is the one from which the others are nearest. So all hosts choose the same
// one.
void LayerOrder::UpdateTrailingLayer() {
  std::pair<int, int> best(INT_MAX, 0);
  for (const Position& candidate : positions_) {
    int sum = 0;
    for (const Position& other : positions_) sum += CountLayers(candidate.layer, other.layer);
    best = std::min(best, {sum, candidate.layer});
  }
  trailing_layer_ = best.second;
  has_several_layers_ = !positions_.empty() && best.first > 0;
}

double LayerOrder::ComputeTrailingRatio(int layer) const {
  const auto count = std::ranges::count_if(
      positions_, [&](const Position& each) { return GetLead(each.layer) < GetLead(layer); });
  return static_cast<double>(count) / std::max<double>(std::ssize(positions_) - count, 1);
}

}  // namespace hulmesh::internal
