#include "tools/simulator/random_run.h"

#include <algorithm>

#include "hulmesh/types.h"
#include "tools/simulator/checked_run.h"
#include "tools/simulator/random_faults.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

class RandomRun {
 public:
  RandomRun(Scheduler& scheduler, const RandomSetup& setup)
      : scheduler_(scheduler),
        setup_(setup),
        run_(scheduler, setup),
        history_(run_.checker.history),
        faults_(run_.cluster, setup, run_.checker.history, run_.launcher) {
    run_.checker.on_entry = [this](const LogEntry& entry) {
      CheckEntry(entry);
      const bool is_change = std::holds_alternative<PlacementPrepared>(entry) ||
                             std::holds_alternative<PlacementSwitched>(entry) ||
                             std::holds_alternative<ClientAttached>(entry);
      if (is_change && scheduler_.DrawBool(0.5)) run_.launcher.WakeCallers();
    };
    run_.checker.non_durable_calls.on_failure = [this](const Failure& failure) {
      CheckFailure(failure, /*is_cleanup=*/false);
    };
  }

  // Throws Error at the first violation.
  void Run() {
    if (setup_.has_single_fault || scheduler_.DrawBool(0.9)) run_.AwaitHealthyCluster();
    run_.launcher.StartMissingProcesses();
    if (setup_.has_single_fault || scheduler_.DrawBool(0.5)) run_.AwaitProcesses();
    faults_.Start();
    run_.requests.ScheduleRequests(setup_.fault_time, setup_.placement_count);
    scheduler_.RunFor(setup_.fault_time);
    if (setup_.has_single_fault) {
      RunWithSingleFault();
    } else {
      scheduler_.RunFor(scheduler_.DrawLogUniform(10ms, setup_.fault_time));
    }

    faults_.StopStarting();
    faults_.EndFaults();
    AwaitRecovery();
    // A link that was reset just before the faults ended can still evict a machine.
    if (!run_.cluster.IsHealthy()) AwaitRecovery();
    scheduler_.Trace("the final calls start");
    phase_ = Phase::kFinalCalls;
    run_.AwaitCompleteSteps();
    run_.AwaitAnswers("requests get no answer after all faults have ended");
    if (scheduler_.DrawBool(0.5)) run_.AuditResults();
    phase_ = Phase::kStopped;
    run_.CheckShutdown();
  }

  void FillResult(RandomRunResult& result) const {
    result.fault_count = faults_.GetFaultCount();
    result.epoch_count = history_.GetEpochs().size();
    result.process_count = history_.GetClients().size();
    result.placement_count = history_.GetPlacements().size() - 1;
    result.committed_step_count = std::ranges::count_if(
        history_.GetSteps(), [](const RecordedStep& step) { return step.outcome.IsCommitted(); });
    result.failed_step_count = history_.GetSteps().size() - result.committed_step_count;
    result.early_output_count = run_.checker.outputs.GetEarlyOutputCount();
    result.tokens = run_.checker.outputs.GetCounts();
  }

 private:
  enum class Phase : std::uint8_t { kFaults, kFinalCalls, kStopped };

  void AwaitRecovery() {
    run_.AwaitHealthyCluster();
    run_.AwaitProcesses();
    run_.AwaitCompleteSteps();
  }

  // The other callers go on, and all results can be fetched, while the fault may still last.
  void RunWithSingleFault() {
    faults_.StopStarting();
    const Time time = scheduler_.GetTime();
    run_.AwaitCondition("the survivors of a single fault complete no step", [&] {
      return run_.launcher.HasProgress(time, faults_.GetFaultedMachine());
    });
    run_.requests.AuditResults();
    run_.AwaitAnswers("requests get no answer during a single fault");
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
    // The cleanup of a superseded job concerns no caller that has got RankLost.
    const CallId id = decision->outcome.call;
    const bool is_cleanup =
        failure.code == FailureCode::kAbandoned &&
        history_.GetRegistry().jobs.FindJob(id.job)->is_superseded &&
        std::ranges::all_of(history_.GetCalls(id), [&](const SimulatedCallPointer& call) {
          return call->FindError<RankLost>() || !has_caller(call);
        });
    CheckFailure(failure, is_cleanup);
  }

  void CheckFailure(const Failure& failure, bool is_cleanup) const {
    // A job notices another worker only when one of its tokens reaches that machine.
    const bool is_late_effect =
        failure.code == FailureCode::kOwnerChange || failure.code == FailureCode::kModelMismatch;
    Require<Error>(phase_ != Phase::kFinalCalls || is_late_effect || is_cleanup,
                   "progress: a step fails after all faults have ended: {}", failure.message);
    Require<Error>(
        !setup_.has_single_fault || phase_ == Phase::kStopped || faults_.CanCause(failure.code),
        "availability: a single fault fails a step: {}", failure.message);
  }

  Scheduler& scheduler_;
  const RandomSetup& setup_;
  CheckedRun run_;
  const RunHistory& history_;
  RandomFaults faults_;
  Phase phase_ = Phase::kFaults;
};

}  // namespace

RandomRunResult RunRandomSeed(std::uint64_t seed, std::optional<std::array<int, 3>> shape,
                              std::ostream* trace) {
  Scheduler scheduler(seed, trace);
  RandomSetup setup = DrawSetup(scheduler, shape);
  if (seed % 4 == 3) {
    // The batches fit, but each buffer takes only one token, so machines drop many attempts.
    setup.options.available_memory_bytes = setup.options.buffer_margin_bytes =
        std::max(MemoryAdmission::kBufferMarginBytes, setup.ComputeStepMemoryBytes());
    setup.options.min_buffer_bytes = 1;
  }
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
