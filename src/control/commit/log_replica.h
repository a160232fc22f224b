#pragma once

#include <deque>
#include <functional>

#include "base/shared_vector.h"
#include "control/commit/log_format.h"
#include "control/commit/log_limits.h"

namespace hulmesh {

// One machine's copy of the decision log: the registry, the latest outcomes and the latest batches.
class LogReplica {
 public:
  struct TailBatch {
    LogPosition base_position = 0;
    SharedVector<std::uint8_t> encoded_batch;
    std::uint64_t hash = 0;
  };
  using OutcomeHandler = std::function<void(const Outcome&)>;

  // The references must outlive the replica. `registry` must be empty, and bound to `config`.
  LogReplica(const ClusterConfig& config, const LogLimits& limits, Registry& registry)
      : config_(config), limits_(limits), registry_(registry) {}

  [[nodiscard]] const Registry& GetRegistry() const { return registry_; }
  [[nodiscard]] LogCursor GetCursor() const {
    return {registry_.position, registry_.decided_step_count, hash_};
  }
  // Consecutive, up to the latest. They include all outcomes that are not archived.
  [[nodiscard]] const std::deque<Outcome>& GetRecentOutcomes() const { return outcomes_; }
  // Returns nullptr unless the step is among the recent outcomes.
  [[nodiscard]] const Outcome* FindRecentOutcome(StepId step) const;
  // Consecutive, up to the latest.
  [[nodiscard]] const std::deque<TailBatch>& GetTail() const { return tail_; }
  [[nodiscard]] const StepDurations& GetStepDurations() const { return step_times_; }
  // Counts all steps, given the duration of the last batch's transaction.
  [[nodiscard]] StepTimeHistogram MakeHistogram(Duration commit_time) const;

  // Returns false if the replica already has the batch. Throws CorruptData if batches are missing
  // before it, and Error if it continues another history.
  [[nodiscard]] bool IsNextBatch(const LogBatch& batch) const;
  // Requires IsNextBatch. Calls `handle_outcome` after the registry has applied each outcome.
  void ApplyBatch(const LogBatch& batch, ByteView encoded_batch,
                  const OutcomeHandler& handle_outcome);

  [[nodiscard]] Bytes EncodeSnapshot() const;
  void InstallSnapshot(LogSnapshot snapshot);

 private:
  const ClusterConfig& config_;
  const LogLimits& limits_;
  Registry& registry_;
  std::uint64_t hash_ = 0;
  std::deque<Outcome> outcomes_;
  StepDurations step_times_;
  std::deque<TailBatch> tail_;
  std::size_t tail_bytes_ = 0;
};

}  // namespace hulmesh
