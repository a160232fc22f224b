#pragma once

#include <deque>
#include <vector>

#include "routing/demand_estimate.h"
#include "routing/link_objective.h"
#include "routing/messages.h"

namespace hulmesh {

// When no source waits for the result, the solver takes this share of the root's time.
inline constexpr double kBackgroundSolverShare = 0.25;

// The prices that the root keeps for a layer between its steps. Empty before the first.
struct LayerLevels {
  // True if the levels were learned for `demand`, on the graph and the placement of `context`.
  [[nodiscard]] bool AreLearnedFor(const RoutingContext& context,
                                   const DemandEstimate& other_demand) const;
  // Clears levels that ignore a newly hot host of `other_demand`: they are worse than the prior.
  void ClearIfShifted(const DemandEstimate& other_demand);

  std::vector<float> phase;
  std::vector<float> overlap;
  // The problem for which they were learned.
  DemandEstimate::Shares demand;
  std::shared_ptr<const LinkGraph> graph;
  std::shared_ptr<const Placement> placement;
  double load_ratio = 0;       // A decaying maximum of its steps' estimated load ratios.
  Duration round_trip_time{};  // Of the last answered price update.
  double bound_ratio = 0;      // A moving average of its steps' lower bounds on the ratio, or 0.
};

// Returns the expert ids of `sample`. Throws CorruptData if any of its fields is invalid.
[[nodiscard]] std::vector<ExpertId> DecodeSample(const RoutingContext& context,
                                                 const SourceSample& sample);

// Returns the link penalty of each edge.
[[nodiscard]] std::vector<float> CombineLevels(const RoutingContext& context,
                                               const std::vector<float>& phase_levels,
                                               const std::vector<float>& overlap_levels);

// The two objectives of a step. With the busier phase alone, both phases would fill the same links,
// and the step would take up to 1.4 times as long.
struct StepObjectives {
  // Starts from `levels`, or from the prior of `demand` if they are empty. `context` must outlive
  // the objectives.
  StepObjectives(const RoutingContext& context, int layer, const LayerLevels& levels,
                 const DemandEstimate& demand);

  // Adapts the levels to the latest view.
  void FollowGraph();
  // Returns the least possible bytes of the busiest link in a step with the tokens of `loads`.
  // Those of a two-call step are only its dispatch.
  [[nodiscard]] double EstimateBusiestLinkBytes(const EdgeLoads& loads, bool is_two_call) const;
  // Returns the loads of `phase` and of `overlap`.
  [[nodiscard]] std::pair<std::vector<float>, std::vector<float>> ScaleLoads(
      const EdgeLoads& loads) const;

  const RoutingContext& context;
  LinkObjective phase;
  LinkObjective overlap;
  const int layer;
  std::shared_ptr<const LinkGraph> graph;  // For which the levels are.
  int earlier_batch_count;                 // The solver's batches for which they count.
};

// Finds prices without lag, by routing sampled tokens as their sources would.
class PriceSolver {
 public:
  // `context` must outlive the solver.
  explicit PriceSolver(RoutingContext& context)
      : context_(context), loads_(context.GetLinkIdCount()) {}

  // Adds the tokens of `sample`, which stand for `token_count` tokens. Returns their request.
  // Throws CorruptData.
  const BatchRequest& AddSource(const SourceSample& sample, int layer,
                                const MachineSet& avoided_hosts, double token_count);
  // Routes one batch of sampled tokens and updates `objectives`. Requires a source.
  void RunBatch(StepObjectives& objectives);
  // Routes the batches that are due, if the solver may take `time_share` of the time. It stops at
  // `token_limit` routed tokens.
  void RunDueBatches(StepObjectives& objectives, int token_limit, double time_share, Time now);
  // Returns when the next batch is due.
  [[nodiscard]] Time GetNextBatchTime() const { return next_batch_time_; }
  void SetNextBatchTime(Time time) { next_batch_time_ = time; }

  // Returns the tokens that a solution for new demand needs.
  [[nodiscard]] double GetSolutionTokenCount() const;
  // Returns the CPU time for `token_count` tokens.
  [[nodiscard]] double EstimateSeconds(double token_count) const;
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

  [[nodiscard]] int GetBatchSize() const;

  RoutingContext& context_;
  std::deque<Source> sources_;
  std::vector<double> cumulative_token_counts_;
  double position_ = 0;  // In [0, 1): a low-discrepancy sequence that selects sources.
  EdgeLoads loads_;
  double small_token_count_ = 0;  // Of small batches.
  int batch_count_ = 0;
  Time next_batch_time_{};
  std::vector<TokenRoute> routes_;
};

}  // namespace hulmesh
