#pragma once

#include "client/library/failure_tracker.h"
#include "client/library/worker_calls.h"

namespace hulmesh::internal {

struct ProbeRow {
  std::vector<std::byte> bytes;  // As before its call, which may overwrite it.
  bool has_succeeded = false;
};

// Makes the calls of FailureTracker::TakeProbe, and discards their outputs. Thread-safe.
class ExpertProber {
 public:
  // The references must outlive the prober.
  ExpertProber(const GroupDescription& group, const ExpertFunction& expert_function,
               const GroupedExpertFunction& grouped_function, WorkerCalls& calls)
      : group_(group),
        expert_function_(expert_function),
        grouped_function_(grouped_function),
        calls_(calls) {}

  // Makes the call with copies of `row`. Returns whether that has failed, or std::nullopt if the
  // worker has no model at present, or `row` is empty.
  [[nodiscard]] std::optional<bool> RunProbe(int rank, const FailureTracker::ExpertCall& probe,
                                             const ProbeRow& row) const;

 private:
  void CallExpert(int rank, const FailureTracker::ExpertCall& probe, const ProbeRow& row) const;

  const GroupDescription& group_;
  const ExpertFunction& expert_function_;
  const GroupedExpertFunction& grouped_function_;
  WorkerCalls& calls_;
};

}  // namespace hulmesh::internal
