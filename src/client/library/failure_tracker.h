#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "protocol/client_messages.h"

namespace hulmesh::internal {

// Decides whether one rank's worker, or one of its replicas, is failing. A failed call may be due
// to its input or to an outage of the whole worker, so only a probe marks a replica: the same call
// with a row that another call has accepted.
class FailureTracker {
 public:
  // One call of the expert function. That of a grouped one fails or succeeds for all its experts.
  struct ExpertCall {
    std::uint16_t layer = 0;
    DispatchDtype dtype = DispatchDtype::kBf16;
    bool has_failed = false;
    std::vector<std::int32_t> experts;  // Ascending.
    std::vector<std::int32_t> row_counts;

    [[nodiscard]] LayerExpert GetExpert(std::size_t index) const {
      return {layer, static_cast<ExpertId>(experts[index])};
    }
  };

  // True if a batch without a failure would change nothing.
  [[nodiscard]] bool IsEmpty() const {
    return failures_.empty() && !IsFailing() && working_call_.has_value();
  }
  // `calls` is not empty.
  void RecordBatch(std::span<const ExpertCall> calls);
  // The weights have changed. Each expert's next failure makes its probe due.
  void ClearMarks();

  // No further probe is for another expert than these, which have one row or one per layer.
  void RestrictExperts(const PlacementRows& experts);
  // Follows a load. Makes a probe due for `probed_experts`, and for each one that returns after a
  // failure.
  void SetExperts(const PlacementRows& experts, std::vector<LayerExpert> probed_experts);
  // True until those probes, which go first, and a recovery that they begin have ended.
  [[nodiscard]] bool IsLoadWaiting() const { return is_load_waiting_; }

  [[nodiscard]] bool HasProbe() const { return !probes_.empty(); }
  // Returns the call to make, if one is still needed. RecordProbe must precede the next one.
  [[nodiscard]] std::optional<ExpertCall> TakeProbe();
  // `has_failed` is empty if the call was not made.
  void RecordProbe(const ExpertCall& probe, std::optional<bool> has_failed);

  // Returns the message for the node, if one is due on the connection of `generation`.
  [[nodiscard]] std::optional<ExpertState> TakeReport(std::uint64_t generation);

 private:
  struct Failure {
    int call_count = 0;  // Consecutive ones.
    std::shared_ptr<const ExpertCall> latest_call;
    bool is_marked = false;
    bool is_probe_due = false;
  };

  [[nodiscard]] bool IsFailing() const;
  [[nodiscard]] bool IsHeld(const LayerExpert& expert) const;
  // Returns `call` without the experts that are no longer held, but with all its rows.
  [[nodiscard]] std::optional<ExpertCall> RestrictCall(const ExpertCall& call) const;
  void RecordSuccess(const ExpertCall& call);
  void EndOutage();
  void AddProbe(const LayerExpert& expert, Failure& failure);
  void SetMark(Failure& failure, bool is_marked);
  void CancelProbes();

  int failed_batch_count_ = 0;  // Consecutive ones.
  // An outage has ended, and the experts that have failed in it await their probes.
  bool is_recovering_ = false;
  // An expert stays after it has moved away, so that its return begins with a probe.
  std::map<LayerExpert, Failure> failures_;
  std::optional<ExpertCall> working_call_;  // A recent one that has succeeded.
  PlacementRows held_experts_ = PlacementRows(1);
  std::deque<LayerExpert> probes_;
  std::size_t load_probe_count_ = 0;  // The first ones of `probes_`.
  // A probe has failed during the recovery. One of `working_call_` tells whether the outage is
  // back.
  bool needs_control_probe_ = false;
  bool is_control_probe_running_ = false;
  bool is_load_waiting_ = false;
  bool is_report_due_ = false;
  std::uint64_t reported_generation_ = 0;
};

}  // namespace hulmesh::internal
