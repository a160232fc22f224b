#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "routing/paced_batch.h"

namespace hulmesh {

// One machine's part in a layer's current or next round of price updates: its batches of any job
// that count in that round, and the samples of its subtree that it has not yet passed on.
class LayerRound {
 public:
  struct Batch {
    PacedBatch* router = nullptr;
    Request request;  // With its step, and without its own sample.
    std::size_t sample_quota = 0;
    std::size_t first_token_count = 0;  // Of this source's first batch in the step.
    float mean_token_count = 0;         // As in SourceSample.
    double job_seconds = 0;             // Its step's part of the time of the busiest link.

    std::size_t announced_count = 0;
    double first_round_seconds = 0;  // SendSchedule::expected_seconds of its first schedule.
    bool has_own_schedule = false;
  };

  // `context` must outlive the round.
  explicit LayerRound(const RoutingContext& context);
  LayerRound(const LayerRound&) = delete;
  LayerRound& operator=(const LayerRound&) = delete;
  ~LayerRound();

  // Counts `batch` in the round, unless it is short and the round has the source's sample.
  void AddBatch(Batch batch, Time now);
  // Forgets the price updates and the subtree's samples, for a new spanning tree.
  void Restart();
  // Takes a request of a child that a source waits for.
  void AddRequest(Request request);
  // Takes the samples of a child's report.
  void AddSamples(std::vector<SampleGroup> groups);
  void HandlePriceUpdate(const PriceUpdate& price_update, Time now);
  // Sets the link penalties of the batches that have none from a price update.
  void SetLinkPenalties(const std::shared_ptr<const Bytes>& link_penalties);

  // Returns the merged requests that have not been passed on.
  [[nodiscard]] std::optional<Request> TakeRequest() { return std::exchange(request_, {}); }
  // Returns the samples for the next report.
  [[nodiscard]] std::vector<SampleGroup> TakeSamples();

  [[nodiscard]] StepRelay& GetRelay() const { return *relay_; }
  // True if it has price updates, or a batch that waits for them.
  [[nodiscard]] bool IsActive() const;
  [[nodiscard]] bool IsNeeded(Time now) const;
  // Returns the time until which a report waits for the tokens that are due.
  [[nodiscard]] Time GetReportTime(Time now) const;
  // True if this source has begun one of the round's steps. Its latest batch is of `begun_step`.
  [[nodiscard]] bool HasBegun(const RoutingStepId& begun_step) const;

 private:
  [[nodiscard]] bool HasPacedBatch() const;
  // True if the round has a step of `job` with an index in [min_index, max_index].
  [[nodiscard]] bool HasStep(std::uint64_t job, std::uint64_t min_index,
                             std::uint64_t max_index) const;
  // Begins new counts, with the batches that `is_kept` selects. The others keep their prices.
  void ReplaceRelay(const std::function<bool(const Batch&)>& is_kept);
  void AnnounceBatch(Batch& batch);
  void RemoveBatch(PacedBatch* router);
  void ApplySchedule(Batch& batch, const SendSchedule& schedule, Time now) const;

  const RoutingContext& context_;
  std::shared_ptr<StepRelay> relay_;
  std::vector<Batch> batches_;  // Open ones.
  std::set<RoutingStepId> steps_;
  std::optional<Request> request_;
  std::vector<SampleGroup> samples_;
  std::optional<RoutingStepId> latest_step_;  // Of the latest batch that counts in `relay_`.
  Time expiry_time_{};
  Time price_update_time_{};
};

}  // namespace hulmesh
