#pragma once

#include "tools/simulator/promise_checker.h"
#include "tools/simulator/random_setup.h"

namespace hulmesh {

// What operators and other clients ask of the cluster in one randomized run: fetches, releases,
// outcomes, the status, drains and changes of the placement.
class RandomRequests {
 public:
  // The references must outlive this object.
  RandomRequests(SimulatedCluster& cluster, SimulatedRequester& requester, PromiseChecker& checker);

  // Sends requests at random times within `duration`.
  void ScheduleRequests(Duration duration, int placement_count);
  // Fetches a sample of all results, and all those of small runs.
  void AuditResults();

 private:
  void SendRequest();
  void QueryOutcome(StepId step);
  void DrainMachine();
  void ApplyPlacement();

  Scheduler& scheduler_;
  const ClusterConfig& config_;
  SimulatedRequester& requester_;
  PromiseChecker& checker_;
  std::uint64_t drain_request_count_ = 0;
};

}  // namespace hulmesh
