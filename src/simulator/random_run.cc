#include "simulator/random_run.h"

#include <algorithm>

#include "simulator/random_faults.h"
#include "simulator/random_traffic.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecoveryTimeout = 60s;
constexpr Duration kCheckInterval = 20ms;
constexpr std::uint32_t kFinalCallCount = 2;

class RandomRun {
 public:
  RandomRun(Scheduler& scheduler, const RandomSetup& setup)
      : scheduler_(scheduler),
        setup_(setup),
        cluster_(scheduler, setup.config, setup.timing),
        checker_(cluster_),
        traffic_(cluster_, setup, checker_),
        faults_(cluster_, setup, checker_) {
    cluster_.GetEtcd().on_epoch = std::bind_front(&RandomRun::HandleEpoch, this);
    cluster_.GetEtcd().on_outcome = std::bind_front(&RandomRun::HandleOutcome, this);
  }

  // Throws Error at the first violation.
  void Run() {
    if (setup_.has_single_fault || scheduler_.DrawBool(0.9)) AwaitHealthyCluster();
    faults_.Start();
    traffic_.AddCalls(setup_.call_count, /*is_final=*/false);
    if (setup_.has_single_fault) {
      RunWithSingleFault();
    } else {
      RunUntil([&] { return traffic_.AreCallsFinished(); }, 20s);
      scheduler_.RunFor(scheduler_.DrawLogUniform(1ms, 3s));
    }

    faults_.StopStarting();
    faults_.EndFaults();
    traffic_.StopClientFaults();
    AwaitTraffic();
    AwaitHealthyCluster();
    scheduler_.Trace("the final calls start");
    final_sequence_ = setup_.call_count;
    traffic_.AddCalls(kFinalCallCount, /*is_final=*/true);
    AwaitTraffic();
    AwaitHealthyCluster();
    traffic_.AuditResults(/*allows_loss=*/false);
    AwaitTraffic();
    AwaitCondition("relays keep tokens after all steps", [&] { return CountOpenTokens() == 0; });
  }

  void FillResult(RandomRunResult& result) const {
    result.fault_count = faults_.GetFaultCount();
    result.epoch_count = checker_.GetEpochs().size();
    result.committed_step_count =
        std::ranges::count_if(checker_.GetOutcomes(), &Outcome::is_committed);
    result.failed_step_count = checker_.GetOutcomes().size() - result.committed_step_count;
    result.tokens = checker_.GetResultCounts();
  }

 private:
  // The other clients finish, and all results can be fetched, while the fault may still last.
  void RunWithSingleFault() {
    const Duration traffic_time = setup_.call_count * (setup_.max_think_time + 1s);
    Require<Error>(RunUntil([&] { return traffic_.AreCallsFinished(faults_.GetFaultedMachine()); },
                            traffic_time + kRecoveryTimeout),
                   "progress: the survivors of a single fault do not finish their calls");
    if (setup_.config.copy_count == 1) return;
    traffic_.AuditResults(/*allows_loss=*/false);
    AwaitAnswers("requests get no answer during a single fault");
  }

  void HandleEpoch(const EpochAnnouncement& announcement) {
    checker_.RecordEpoch(announcement);
    if (!setup_.has_single_fault || checker_.GetEpochs().size() == 1) return;
    MachineSet expected = checker_.GetEpochs().end()[-2].GetMembers();
    if (const auto machine = faults_.GetFaultedMachine()) expected.Erase(*machine);
    const MachineSet evicted = expected - announcement.record.GetMembers();
    Require<Error>(evicted.IsEmpty(), "P3: machines without a fault are evicted: {}",
                   evicted.ToString());
  }

  void HandleOutcome(const Outcome& outcome) {
    checker_.RecordOutcome(outcome, traffic_.FindUnreliableHosts(outcome.key));
    checker_.CheckStoredCopies(outcome);
    if (outcome.is_committed) return;
    Require<Error>(outcome.key.sequence < final_sequence_,
                   "progress: a step fails after all faults have ended: {}",
                   outcome.failure_reason);
    Require<Error>(!setup_.has_unbounded_timeouts, "progress: a step fails before its deadline: {}",
                   outcome.failure_reason);
    MachineSet survivors = setup_.groups[outcome.key.group - 1].world;
    if (const auto machine = faults_.GetFaultedMachine()) survivors.Erase(*machine);
    Require<Error>(!setup_.has_single_fault || survivors.IsEmpty(),
                   "P3: a single fault fails a step for the survivors: {}", outcome.failure_reason);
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
    const SimulatedRequester& requester = traffic_.GetRequester();
    const std::size_t request_count = requester.GetRequestCount();
    AwaitCondition(failure, [&] { return requester.GetAnsweredCount() >= request_count; });
  }

  void AwaitHealthyCluster() {
    AwaitCondition("the cluster does not become healthy",
                   [&] { return cluster_.IsHealthy() && traffic_.AreClientsConnected(); });
  }

  void AwaitTraffic() {
    // Each call may take until its deadline if another client of its group has given it up.
    Require<Error>(RunUntil([&] { return traffic_.AreCallsFinished(); },
                            kRecoveryTimeout + setup_.call_count * 5s),
                   "progress: calls do not finish after all faults have ended");
    AwaitAnswers("requests get no answer after all faults have ended");
  }

  Scheduler& scheduler_;
  const RandomSetup& setup_;
  SimulatedCluster cluster_;
  PromiseChecker checker_;
  RandomTraffic traffic_;
  RandomFaults faults_;
  std::uint32_t final_sequence_ = UINT32_MAX;
};

}  // namespace

RandomRunResult RunRandomSeed(std::uint64_t seed, std::optional<std::array<int, 3>> shape,
                              std::ostream* trace) {
  Scheduler scheduler(seed, trace);
  const RandomSetup setup = DrawSetup(scheduler, seed, shape);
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
