#pragma once

#include <deque>
#include <vector>

#include "routing/demand_estimate.h"
#include "routing/link_objective.h"

namespace hulmesh {

// What the root keeps about a layer between its steps. Empty before the first.
struct LayerLevels {
  std::vector<float> phase;
  std::vector<float> overlap;
  // The step and the problem for which they were learned.
  RoutingStepId step;
  DemandEstimate::Shares demand;
  std::shared_ptr<const LinkGraph> graph;
  std::shared_ptr<const Placement> placement;
  double load_ratio = 0;       // A decaying maximum of its steps' estimated load ratios.
  Duration round_trip_time{};  // Of the last answered price update.
  double bound_ratio = 0;      // A moving average of its steps' lower bounds on the ratio.
};

[[nodiscard]] std::vector<float> ConvertToLinkPenalties(std::vector<float> levels);

// The two objectives of a step. With the busier phase alone, both phases would fill the same links,
// and the step would take up to 1.4 times as long.
struct StepObjectives {
  // `context` must outlive the objectives.
  StepObjectives(const RoutingContext& context, const LayerLevels& levels);

  // Returns the link penalty of each edge.
  [[nodiscard]] std::vector<float> CombineLevels(const std::vector<float>& phase_levels,
                                                 const std::vector<float>& overlap_levels) const;
  // Returns the loads of `phase` and of `overlap`.
  [[nodiscard]] std::pair<std::vector<float>, std::vector<float>> ScaleLoads(
      const EdgeLoads& loads) const;

  const RoutingContext& context;
  LinkObjective phase;
  LinkObjective overlap;
};

// Finds prices without lag, by routing sampled tokens as their sources would.
class PriceSolver {
 public:
  // `context` must outlive the solver.
  explicit PriceSolver(RoutingContext& context)
      : context_(context), loads_(context.GetLinkIdCount()) {}

  // Adds tokens of a source whose batch has `batch_token_count`. Returns their request.
  const BatchRequest& AddSource(MachineId source, int layer, std::vector<ExpertId> expert_ids,
                                std::vector<MachineId> backup_holders,
                                std::uint32_t batch_token_count);
  // Routes one batch of sampled tokens and updates `objectives`, whose initial levels count as
  // `earlier_batch_count` batches. Requires a source.
  void RunBatch(StepObjectives& objectives, int earlier_batch_count);

  [[nodiscard]] int GetBatchSize() const;
  [[nodiscard]] int GetRoutedCount() const { return batch_count_ * GetBatchSize(); }
  [[nodiscard]] const EdgeLoads& GetLoads() const { return loads_; }

 private:
  struct Source {
    MachineId machine = 0;
    std::vector<ExpertId> expert_ids;
    std::vector<MachineId> backup_holders;
    BatchRequest request;
    std::uint32_t next_token = 0;
  };

  RoutingContext& context_;
  std::deque<Source> sources_;
  std::vector<double> cumulative_token_counts_;
  double position_ = 0;  // In [0, 1): a low-discrepancy sequence that selects sources.
  EdgeLoads loads_;
  int batch_count_ = 0;
  std::vector<TokenRoute> routes_;
};

}  // namespace hulmesh
