#pragma once

#include <string_view>

#include "tools/simulator/job_launcher.h"
#include "tools/simulator/random_requests.h"

namespace hulmesh {

// A simulated cluster with the processes of a setup and all checkers, into which a random run or a
// scripted scenario injects faults. All methods throw Error at the first violation.
class CheckedRun {
 public:
  // The references must outlive the run. It starts the machines, but no client.
  CheckedRun(Scheduler& scheduler, const RandomSetup& setup);

  // `failure` describes the violation if `condition` does not come true.
  void AwaitCondition(std::string_view failure, const std::function<bool()>& condition);
  // Waits for all requests that exist now.
  void AwaitAnswers(std::string_view failure);
  void AwaitHealthyCluster();
  void AwaitProcesses();
  // Waits until each job has committed a later step with all its ranks.
  void AwaitCompleteSteps();
  // Fetches the retained results. Requires that all faults have ended.
  void AuditResults();
  // Stops all clients, and checks what remains in the relays and on the disks.
  void CheckShutdown();

  SimulatedCluster cluster;
  SimulatedRequester requester;
  PromiseChecker checker;
  JobLauncher launcher;
  RandomRequests requests;

 private:
  [[nodiscard]] std::size_t CountOpenTokens() const;
  void CheckLostCount() const;

  Scheduler& scheduler_;
};

}  // namespace hulmesh
