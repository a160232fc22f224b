#pragma once

#include <vector>

#include "base/types.h"

namespace hulmesh::internal {

// Knows at which layers the recent jobs of a worker's rank are. Rows share the reading of an
// expert's weights only within one layer, so the job that is behind goes first until it has caught
// up. The layers form a cycle. Not thread-safe. Measurements: journal/layer-alignment.md.
class LayerOrder {
 public:
  explicit LayerOrder(int layer_count) : layer_count_(layer_count) {}

  void RecordArrival(JobId job, int layer);
  // Forgets the jobs that have missed several turns.
  void RecordBatch();

  // False if all jobs are at one layer.
  [[nodiscard]] bool HasSeveralLayers() const { return has_several_layers_; }
  // Returns how far `layer` is ahead of the job that is furthest behind.
  [[nodiscard]] int GetLead(int layer) const { return CountLayers(trailing_layer_, layer); }
  // Returns the number of jobs behind `layer`, divided by that of the others.
  [[nodiscard]] double ComputeTrailingRatio(int layer) const;

 private:
  struct Position {
    JobId job = 0;
    int layer = 0;
    std::size_t missed_batch_count = 0;
  };

  [[nodiscard]] int CountLayers(int begin, int end) const {
    return (end - begin + layer_count_) % layer_count_;
  }
  void UpdateTrailingLayer();

  int layer_count_;
  std::vector<Position> positions_;  // The latest arrival is last.
  int trailing_layer_ = 0;
  bool has_several_layers_ = false;
};

}  // namespace hulmesh::internal
