#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "protocol/client_messages.h"

namespace hulmesh::internal {

// Decides whether one rank's worker, or one of its replicas, is failing. A failed call may be due
// to its input or to an outage of the whole worker, so only a probe marks a replica: a call with a
// row that another call has accepted.
class FailureTracker {
 public:
  struct ExpertCall {
    LayerExpert expert;
    std::size_t row_count = 0;
    DispatchDtype dtype = DispatchDtype::kBf16;
    bool has_failed = false;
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
  // True until those probes have ended.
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
    ExpertCall latest_call;
    bool is_marked = false;
    bool is_probe_due = false;
  };

  [[nodiscard]] bool IsFailing() const;
  [[nodiscard]] bool IsHeld(const LayerExpert& expert) const;
  void RecordSuccess(const ExpertCall& call);
  void EndOutage();
  void AddProbe(const LayerExpert& expert, Failure& failure);
  void SetMark(Failure& failure, bool is_marked);
  void CancelProbes();

  int failed_batch_count_ = 0;  // Consecutive ones.
  std::size_t failed_batch_row_count_ = 0;
  // An outage has ended, and the experts that have failed in it await their probes.
  bool is_recovering_ = false;
  // An expert stays after it has moved away, so that its return begins with a probe.
  std::map<LayerExpert, Failure> failures_;
  std::optional<ExpertCall> working_call_;  // A recent one that has succeeded.
  PlacementRows held_experts_ = PlacementRows(1);
  std::deque<LayerExpert> probes_;
  // A probe has failed during the recovery. One of `working_call_` tells whether the outage is
  // back.
  bool needs_control_probe_ = false;
  bool is_control_probe_running_ = false;
  bool is_load_waiting_ = false;
  bool is_report_due_ = false;
  std::uint64_t reported_generation_ = 0;
};

}  // namespace hulmesh::internal
