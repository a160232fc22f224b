#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "routing/demand_estimate.h"
#include "routing/messages.h"
#include "routing/price_solver.h"
#include "routing/switch_estimate.h"

namespace hulmesh {

// The root's part of one round: turns reports into price updates.
//
// While the first tokens are sent, the prices come from the solver. After that they follow the
// reports. Each price update releases the tokens that follow its prices, so that its report has
// their loads. For the other policies than Policy::kAdaptive it only estimates the step's duration.
class StepController {
 public:
  // What a round has learned about the demand of its own batches.
  struct Result {
    LayerLevels levels;
    double seconds_per_token = 0;  // As in LayerPrices.
  };

  // Starts from `levels`. Without `is_priced` it sends no prices. `context` must outlive it.
  StepController(RoutingContext& context, const Request& request, LayerLevels levels,
                 bool is_priced, std::uint32_t first_price_update, Time now);

  // False if `request` has a new step, and this round is full or would give that no feedback.
  [[nodiscard]] bool CanMerge(const Request& request) const;
  // Takes the steps and the flags of each request. Sources with unequal batches classify a step
  // differently.
  void MergeRequest(const Request& request);
  // Throws CorruptData.
  void AddSamples(std::span<const SampleGroup> groups, Time now);
  // Takes the sum of the reports for the oldest unanswered price update.
  void HandleReport(std::span<const std::int32_t> counters, Time now);
  // Does a bounded amount of work, and returns the price update that is due, if any. The controller
  // is done after the last price update.
  [[nodiscard]] std::optional<PriceUpdate> Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;
  // Ends the round early, and returns its last price update.
  [[nodiscard]] PriceUpdate Finish(Time now);

  [[nodiscard]] const Request& GetRequest() const { return request_; }
  [[nodiscard]] const std::set<RoutingStepId>& GetSteps() const { return steps_; }
  // Empty before the last price update, and if the round has learned no prices.
  [[nodiscard]] const std::optional<Result>& GetResult() const { return result_; }
  [[nodiscard]] bool IsPriced() const { return is_priced_; }
  [[nodiscard]] bool IsSolving() const {
    return objectives_ && solver_.GetRoutedCount() < solver_token_limit_;
  }
  // True if most tokens are those that a fault has left. They must not change the layer's prices.
  [[nodiscard]] bool IsRemainder() const {
    return 2 * remainder_token_count_ > sampled_batch_token_count_;
  }

 private:
  // The tokens that follow one price update.
  struct PriceUpdateRecord {
    Time time{};
    float released_count = 0;
    float reported_count = 0;
  };

  [[nodiscard]] bool IsAwaitingSources() const;
  // True if the router can keep the load promise in this step.
  [[nodiscard]] bool IsSkewed() const;
  // True if it can, but probably not on the prices of the sources' own expert counts.
  [[nodiscard]] bool NeedsPrices() const;
  // Returns the load ratio of a hot host's links if they have equal shares and no other traffic.
  [[nodiscard]] double GetPortRatio() const;
  // True while the sources wait for the solver's prices.
  [[nodiscard]] bool IsHolding() const { return is_held_ && IsSolving(); }
  void UpdateSwitchBytes();
  // Compares the first complete estimate of the demand with that of the layer's prices.
  void ClassifyDemand();
  // Extrapolates `compute_bytes` to the whole step from the tokens that the solver and the sources
  // have routed. Empty while those are too few.
  [[nodiscard]] std::optional<double> ExtrapolateBytes(
      const std::function<double(const EdgeLoads&)>& compute_bytes) const;
  // Returns the number of round trips of a price update that the step's feedback needs.
  [[nodiscard]] double ComputeRoundTripCount() const;
  // Returns the least time over which the tokens are spread for that feedback. From kMaxHoldSeconds
  // on, they are held instead.
  [[nodiscard]] double GetFeedbackSeconds(bool is_solving) const;
  [[nodiscard]] double GetMinPriceUpdateSeconds() const;
  // Returns kNever if the price update must wait for a report or for the solver.
  [[nodiscard]] Time GetNextPriceUpdateTime() const;
  void ScheduleSolver(Time now);
  void AddLinkCounters(std::span<const std::int32_t> counters);
  // Updates `expected_seconds_` and `bound_ratio_`.
  void UpdateEstimates();
  [[nodiscard]] LinkObjective::Progress GetProgress() const;
  [[nodiscard]] double GetPacedSeconds() const;
  // Fills in the schedule and the link penalties of `price_update`, and returns the tokens that it
  // releases.
  float ReleaseTokens(Time now, PriceUpdate& price_update);
  [[nodiscard]] PriceUpdate MakePriceUpdate(Time now);
  [[nodiscard]] StartPace ComputeStartPace() const;
  void StoreResult();
  void AddUnplannedLoads(std::vector<float>& phase_loads,
                         std::vector<float>& overlapped_loads) const;

  RoutingContext& context_;
  Request request_;  // Without steps and samples.
  std::set<RoutingStepId> steps_;
  std::vector<RoutingStepId> new_steps_;  // For the next price update.
  LayerLevels levels_;
  std::optional<Result> result_;
  const bool is_priced_;
  const Time start_time_;
  std::uint32_t next_price_update_;
  std::uint32_t next_report_;                                 // The oldest unanswered price update.
  std::map<std::uint32_t, PriceUpdateRecord> price_updates_;  // The latest ones.
  Duration round_trip_time_{};
  Time next_price_update_time_{};
  bool is_sending_finished_ = false;
  bool is_held_ = false;         // The sources wait for the next price update with a schedule.
  bool has_new_demand_ = false;  // The layer's prices are for another problem.
  double switch_bytes_ = 0;      // The divisor of each load ratio.
  double mean_load_ratio_ = 0;
  double bound_ratio_ = 0;  // As in LayerLevels, with this step once its loads are known.
  bool has_report_ = false;
  Time sample_time_{};  // Of the latest sample.
  // Since the last answered price update, so more may be about to start.
  bool has_new_sources_ = true;
  int sample_count_ = 0;
  int switch_sample_count_ = 0;  // The value of the above for `switch_bytes_`.
  int source_count_ = 0;         // With those whose batches are too small for a sample.
  int idle_report_count_ = 0;

  DemandEstimate demand_;
  SwitchEstimate switch_;
  PriceSolver solver_;
  double sampled_batch_token_count_ = 0;
  double solved_batch_token_count_ =
      0;  // The value of the above that the solver has been scheduled for.
  double remainder_token_count_ = 0;  // Its part from samples with `is_remainder`.
  int solver_token_limit_ = 0;
  std::optional<StepObjectives> objectives_;

  float token_count_ = 0;
  float reported_count_ = 0;
  double expected_seconds_ = -1;  // Negative until the first schedule.
  EdgeLoads loads_;
  std::vector<float> offered_terms_;  // Per LinkId, as is the next.
  std::vector<float> stalled_terms_;
};

}  // namespace hulmesh
