#include "tools/simulator/checked_run.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecoveryTimeout = 60s;
// A condition may be more expensive than an event.
constexpr Duration kCheckInterval = 20ms;

}  // namespace

CheckedRun::CheckedRun(Scheduler& scheduler, const RandomSetup& setup)
    : cluster(scheduler, setup.config, setup.options),
      requester(cluster),
      checker(cluster, requester),
      launcher(cluster, requester, setup, checker),
      requests(cluster, requester, checker),
      scheduler_(scheduler) {}

void CheckedRun::AwaitCondition(std::string_view failure, const std::function<bool()>& condition) {
  for (const Time deadline = scheduler_.GetTime() + kRecoveryTimeout; !condition();) {
    Require<Error>(scheduler_.GetTime() < deadline, "progress: {}", failure);
    scheduler_.RunFor(kCheckInterval);
  }
}

void CheckedRun::AwaitAnswers(std::string_view failure) {
  const std::size_t request_count = requester.GetRequestCount();
  AwaitCondition(failure, [&] { return requester.GetAnsweredCount() >= request_count; });
}

void CheckedRun::AwaitHealthyCluster() {
  AwaitCondition("the cluster does not become healthy", [&] { return cluster.IsHealthy(); });
}

void CheckedRun::AwaitProcesses() {
  AwaitCondition("clients or workers do not connect",
                 [&] { return launcher.AreProcessesConnected(); });
  AwaitCondition("a change of a model id does not finish",
                 [&] { return !launcher.IsChangingModel(); });
}

void CheckedRun::AwaitCompleteSteps() {
  const Time time = scheduler_.GetTime();
  AwaitCondition("a job completes no step with all its ranks after all faults have ended",
                 [&] { return launcher.HasCompleteProgress(time); });
}

void CheckedRun::AuditResults() {
  requests.AuditResults();
  AwaitAnswers("fetches get no answer after all faults have ended");
}

void CheckedRun::CheckShutdown() {
  launcher.StopProcesses();
  AwaitCondition("a client cannot leave", [&] { return !launcher.HasLiveProcess(); });
  AwaitCondition("relays keep tokens after all steps", [&] { return CountOpenTokens() == 0; });
  for (int machine = 0; machine < cluster.GetConfig().GetMachineCount(); ++machine) {
    AwaitCondition("a node keeps reserved memory after all steps", [&] {
      const SimulatedProcess* process = cluster.FindProcess(machine);
      return process == nullptr || process->GetReservedStepBytes() == 0;
    });
  }
  AwaitHealthyCluster();
  AuditResults();
  CheckLostCount();
  checker.storage.CheckCommitRecords();
}

std::size_t CheckedRun::CountOpenTokens() const {
  std::size_t count = 0;
  for (int machine = 0; machine < cluster.GetConfig().GetMachineCount(); ++machine) {
    const SimulatedProcess* process = cluster.FindProcess(machine);
    if (process != nullptr) count += process->GetOpenTokenCount();
  }
  return count;
}

void CheckedRun::CheckLostCount() const {
  const MachineId root = checker.history.GetEpochs().back().root;
  const auto counts = cluster.FindProcess(root)->GetNode().GetStatus().result_counts;
  Require<Error>(!counts || counts->lost_count == 0, "P4: the status counts {} lost results",
                 counts ? counts->lost_count : 0);
}

}  // namespace hulmesh
