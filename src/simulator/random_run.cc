#include "simulator/random_run.h"

#include <algorithm>

#include "simulator/random_faults.h"
#include "simulator/random_requests.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecoveryTimeout = 60s;
constexpr Duration kCheckInterval = 20ms;

class RandomRun {
 public:
  RandomRun(Scheduler& scheduler, const RandomSetup& setup)
      : scheduler_(scheduler),
        setup_(setup),
        cluster_(scheduler, setup.config, setup.options),
        requester_(cluster_),
        checker_(cluster_, requester_),
        history_(checker_.history),
        launcher_(cluster_, requester_, setup, checker_),
        requests_(cluster_, requester_, checker_),
        faults_(cluster_, setup, checker_.history, launcher_) {
    checker_.on_entry = [this](const LogEntry& entry) {
      CheckEntry(entry);
      const bool is_change = std::holds_alternative<PlacementPrepared>(entry) ||
                             std::holds_alternative<PlacementSwitched>(entry) ||
                             std::holds_alternative<ClientAttached>(entry);
      if (is_change && scheduler_.DrawBool(0.5)) launcher_.WakeCallers();
    };
  }

  // Throws Error at the first violation.
  void Run() {
    if (setup_.has_single_fault || scheduler_.DrawBool(0.9)) AwaitHealthyCluster();
    launcher_.StartMissingProcesses();
    if (setup_.has_single_fault || scheduler_.DrawBool(0.5)) AwaitProcesses();
    faults_.Start();
    requests_.ScheduleRequests(setup_.fault_time, setup_.placement_count);
    scheduler_.RunFor(setup_.fault_time);
    if (setup_.has_single_fault) {
      RunWithSingleFault();
    } else {
      scheduler_.RunFor(scheduler_.DrawLogUniform(10ms, setup_.fault_time));
    }

    faults_.StopStarting();
    faults_.EndFaults();
    AwaitHealthyCluster();
    AwaitProcesses();
    AwaitCompleteSteps();
    scheduler_.Trace("the final calls start");
    phase_ = Phase::kFinalCalls;
    AwaitCompleteSteps();
    AwaitAnswers("requests get no answer after all faults have ended");
    if (scheduler_.DrawBool(0.5)) AuditResults();
    phase_ = Phase::kStopped;
    launcher_.StopProcesses();
    AwaitCondition("a client cannot leave", [&] { return !launcher_.HasLiveProcess(); });
    AwaitCondition("relays keep tokens after all steps", [&] { return CountOpenTokens() == 0; });
    AwaitHealthyCluster();
    AuditResults();
    CheckLostCount();
    checker_.storage.CheckCommitRecords();
  }

  void FillResult(RandomRunResult& result) const {
    result.fault_count = faults_.GetFaultCount();
    result.epoch_count = history_.GetEpochs().size();
    result.process_count = history_.GetClients().size();
    result.placement_count = history_.GetPlacements().size() - 1;
    result.committed_step_count = std::ranges::count_if(
        history_.GetSteps(), [](const RecordedStep& step) { return step.outcome.IsCommitted(); });
    result.failed_step_count = history_.GetSteps().size() - result.committed_step_count;
    result.early_output_count = checker_.outputs.GetEarlyOutputCount();
    result.tokens = checker_.outputs.GetCounts();
  }

 private:
  enum class Phase : std::uint8_t { kFaults, kFinalCalls, kStopped };

  // The other callers go on, and all results can be fetched, while the fault may still last.
  void RunWithSingleFault() {
    faults_.StopStarting();
    const Time time = scheduler_.GetTime();
    AwaitCondition("the survivors of a single fault complete no step",
                   [&] { return launcher_.HasProgress(time, faults_.GetFaultedMachine()); });
    requests_.AuditResults();
    AwaitAnswers("requests get no answer during a single fault");
  }

  void CheckEntry(const LogEntry& entry) const {
    if (const auto* record = std::get_if<EpochRecord>(&entry); record && setup_.has_single_fault) {
      MachineSet evicted = history_.GetRegistry().members - record->GetMembers();
      if (const auto machine = faults_.GetFaultedMachine()) evicted.Erase(*machine);
      Require<Error>(evicted.IsEmpty(), "P3: machines without a fault are evicted: {}",
                     evicted.ToString());
    }
    const auto* decision = std::get_if<CallDecided>(&entry);
    if (decision == nullptr || !decision->outcome.failure || decision->is_consequence) return;
    const Failure& failure = *decision->outcome.failure;
    const auto has_caller = [](const SimulatedCallPointer& call) {
      return call->client->IsAlive();
    };
    if (std::ranges::none_of(history_.GetCalls(decision->outcome.call), has_caller)) return;
    // A job notices another worker only when one of its tokens reaches that machine.
    const bool is_late_effect =
        failure.code == FailureCode::kOwnerChange || failure.code == FailureCode::kModelMismatch;
    Require<Error>(phase_ != Phase::kFinalCalls || is_late_effect,
                   "progress: a step fails after all faults have ended: {}", failure.message);
    Require<Error>(
        !setup_.has_single_fault || phase_ == Phase::kStopped || faults_.CanCause(failure.code),
        "availability: a single fault fails a step: {}", failure.message);
  }

  void AuditResults() {
    requests_.AuditResults();
    AwaitAnswers("fetches get no answer after all faults have ended");
  }

  void CheckLostCount() const {
    const MachineId root = history_.GetEpochs().back().root;
    const auto counts = cluster_.FindProcess(root)->GetNode().GetStatus().result_counts;
    Require<Error>(!counts || counts->lost_count == 0, "P4: the status counts {} lost results",
                   counts ? counts->lost_count : 0);
  }

  [[nodiscard]] std::size_t CountOpenTokens() const {
    std::size_t count = 0;
    for (int machine = 0; machine < setup_.config.GetMachineCount(); ++machine) {
      const SimulatedProcess* process = cluster_.FindProcess(machine);
      if (process != nullptr) count += process->GetNode().GetStatus().open_token_count;
    }
    return count;
  }

  // Evaluates `condition` at intervals, since it may be more expensive than an event.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout) {
    for (const Time deadline = scheduler_.GetTime() + timeout; !condition();) {
      if (scheduler_.GetTime() >= deadline) return false;
      scheduler_.RunFor(kCheckInterval);
    }
    return true;
  }

  void AwaitCondition(std::string_view failure, const std::function<bool()>& condition) {
    Require<Error>(RunUntil(condition, kRecoveryTimeout), "progress: {}", failure);
  }

  // Waits for all requests that exist now.
  void AwaitAnswers(std::string_view failure) {
    const std::size_t request_count = requester_.GetRequestCount();
    AwaitCondition(failure, [&] { return requester_.GetAnsweredCount() >= request_count; });
  }

  void AwaitHealthyCluster() {
    AwaitCondition("the cluster does not become healthy", [&] { return cluster_.IsHealthy(); });
  }

  void AwaitProcesses() {
    AwaitCondition("clients or workers do not connect",
                   [&] { return launcher_.AreProcessesConnected(); });
  }

  void AwaitCompleteSteps() {
    const Time time = scheduler_.GetTime();
    AwaitCondition("a job completes no step with all its ranks after all faults have ended",
                   [&] { return launcher_.HasCompleteProgress(time); });
  }

  Scheduler& scheduler_;
  const RandomSetup& setup_;
  SimulatedCluster cluster_;
  SimulatedRequester requester_;
  PromiseChecker checker_;
  const RunHistory& history_;
  JobLauncher launcher_;
  RandomRequests requests_;
  RandomFaults faults_;
  Phase phase_ = Phase::kFaults;
};

}  // namespace

RandomRunResult RunRandomSeed(std::uint64_t seed, std::optional<std::array<int, 3>> shape,
                              std::ostream* trace) {
  Scheduler scheduler(seed, trace);
  const RandomSetup setup = DrawSetup(scheduler, shape);
  RandomRunResult result{.setup = setup.Describe()};
  scheduler.Trace("seed {}: {}", seed, result.setup);
  RandomRun run(scheduler, setup);
  try {
    run.Run();
  } catch (const std::exception& error) {
    result.violation = error.what();
    scheduler.Trace("VIOLATION {}", result.violation);
  }
  run.FillResult(result);
  result.event_count = scheduler.GetEventCount();
  result.virtual_seconds = ConvertToSeconds(scheduler.GetTime());
  return result;
}

}  // namespace hulmesh
