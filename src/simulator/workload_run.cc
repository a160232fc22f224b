#include "simulator/workload_run.h"

#include <deque>
#include <utility>

#include "base/parallel.h"
#include "simulator/simulated_client.h"
#include "simulator/simulated_worker.h"
#include "workload/token_values.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kGroup = 1;
constexpr Duration kStartTimeout = 60s;
constexpr Duration kStepTimeout = 1h;
constexpr Duration kDispatchFaultDelay = 1ms;  // Unless a result returns earlier.

void InjectSimulatedFault(SimulatedCluster& cluster, const Fault& fault) {
  cluster.GetScheduler().Trace("FAULT {}", FormatFault(fault));
  if (fault.IsLinkFault()) {
    for (const LinkId link : fault.ListLinks(cluster.GetConfig().topology)) {
      cluster.GetNetwork().SetFraction(link, fault.GetLinkFraction());
    }
  } else if (fault.kind == FaultKind::kPause || fault.kind == FaultKind::kResume) {
    cluster.SetPaused(fault.machine, fault.kind == FaultKind::kPause);
  } else {
    cluster.KillMachine(fault.machine);
    if (fault.wipes_disk) cluster.GetDisk(fault.machine) = MemoryDisk();
    if (fault.kind == FaultKind::kRestart) cluster.StartMachine(fault.machine);
  }
}

class WorkloadRun final : public ClientDelegate {
 public:
  WorkloadRun(const Scenario& scenario, const StepObserver& on_step, std::ostream* trace)
      : scenario_(scenario),
        config_(scenario.config),
        on_step_(on_step),
        placement_(config_.MakePlacement()),
        value_generator_(config_, scenario.spec.seed),
        fault_state_(config_.topology),
        machines_(MachineSet::MakeFull(config_.GetMachineCount())),
        report_(scenario, "simulate"),
        scheduler_(scenario.spec.seed, trace),
        cluster_(scheduler_, config_, SimulationTiming()),
        requester_(cluster_),
        client_(cluster_, requester_, *this, kGroup, machines_, machines_.ToVector()),
        link_counts_(config_.topology.GetLinkIdCount()) {
    if (config_.expert_mode == ExpertMode::kClient) {
      for (const MachineId machine : machines_.ToVector()) {
        workers_.emplace_back(cluster_, machine, 0ms);
      }
    }
    cluster_.GetEtcd().on_epoch = [this](const EpochAnnouncement& announcement) {
      members_ = announcement.record.GetMembers();
      for (auto& [sequence, step] : steps_) {
        step.bounds = {step.bounds.certain & members_, step.bounds.possible | members_};
      }
    };
    cluster_.on_protocol_point = [this](ProtocolPoint point, MachineId) {
      if (point != ProtocolPoint::kOutcomeProposed) return;
      for (auto& [sequence, step] : steps_) {
        if (!step.is_announced) return ScheduleFaults(step, FaultMoment::kCommit);
      }
    };
  }

  RunReport Run() {
    while (!cluster_.IsHealthy() || !AreConnectionsReady()) {
      Require<Error>(scheduler_.GetTime() < kStartTimeout, "the simulated cluster does not start");
      scheduler_.RunFor(100ms);
    }
    static_cast<void>(TakeTraffic());
    const Time start_time = scheduler_.GetTime();
    StartSteps();
    for (std::uint64_t step = 0; step < scenario_.step_count; ++step) {
      Require<Error>(
          scheduler_.RunUntil([&] { return report_.GetSteps().size() > step; }, 2 * kStepTimeout),
          "step {} gets no outcome", step);
    }
    const double seconds = ConvertToSeconds(scheduler_.GetTime() - start_time);
    const auto token_count = static_cast<double>(report_.CountTokens());
    double link_bytes = 0;
    for (const StepRecord& record : report_.GetSteps()) {
      link_bytes += static_cast<double>(record.metrics.total_link_bytes);
    }
    report_.SetSummaryFields({{"tokens_per_second", token_count / seconds},
                              {"link_bytes_per_second", link_bytes / seconds}});
    return std::move(report_);
  }

 private:
  struct Step {
    StepTokens tokens;
    std::vector<RankInput> inputs;
    Time start_time{};
    MemberBounds bounds;
    std::size_t token_count = 0;
    std::size_t result_count = 0;
    bool is_announced = false;
    std::deque<ScheduledFault> faults;  // Those not yet injected.
  };

  const RankInput& GetInput(const CallId& key, MachineId rank) override {
    return steps_.at(key.sequence).inputs[rank];
  }
  void HandleResultRow(const CallId& key) override {
    Step& step = steps_.at(key.sequence);
    ScheduleFaults(step, FaultMoment::kDispatch);
    if (++step.result_count == (step.token_count + 1) / 2) {
      ScheduleFaults(step, FaultMoment::kCombine);
    }
  }
  void HandleNotice(const Outcome& outcome) override {
    const auto found = steps_.find(outcome.key.sequence);
    if (found != steps_.end()) found->second.is_announced = true;
  }
  [[nodiscard]] bool IsDecided(const CallId&) const override { return false; }

  void HandleCallEnd(CallResult call) override {
    const auto entry = steps_.extract(call.key.sequence);
    Step& step = entry.mapped();
    ScheduleFaults(step, FaultMoment::kCommit);
    const Outcome outcome = call.outcome.value_or(Outcome{.failure_reason = "outcome expired"});
    StepRecord record{.step = call.key.sequence,
                      .layer = step.tokens.layer,
                      .is_acknowledged = outcome.is_committed,
                      .failure_reason = outcome.failure_reason,
                      .token_count = step.token_count,
                      .results = CheckResults(step, call, outcome),
                      .step_seconds = ConvertToSeconds(scheduler_.GetTime() - step.start_time)};
    for (const auto& [rank, output] : call.outputs) {
      client_.SendReceipt(rank, outcome.step);
      for (std::size_t token = 0; token < output.GetRefusedSlots().size(); ++token) {
        if (output.GetRefusedSlots()[token] != 0) step.tokens.ClearToken(rank, token);
      }
    }
    const NetworkView view = fault_state_.ComputeView();
    const LinkTraffic traffic = TakeTraffic();
    RemoveTokensOfDeadMachines(view.members, step.tokens);
    record.metrics = ComputeStepMetrics(config_, placement_, view, step.tokens, traffic);
    report_.AddStep(std::move(record), traffic, view);
    on_step_(report_.GetSteps().back());
    scheduler_.ScheduleAfter(0ms, [this] { StartSteps(); });
  }

  ResultCounts CheckResults(const Step& step, const CallResult& call, const Outcome& outcome) {
    const auto add_error = [&](const std::string& error) {
      report_.AddError(fmt::format("step {}: {}", call.key.sequence, error));
    };
    if (!outcome.is_committed) add_error(outcome.failure_reason);
    const MemberBounds bounds{
        step.bounds.certain - (workers_.empty() ? MachineSet() : faulted_machines_),
        step.bounds.possible};
    std::vector<CheckResult> checks(step.inputs.size());
    RunInParallel(checks.size(), [&](std::size_t rank) {
      const auto output = call.outputs.find(rank);
      if (output != call.outputs.end()) {
        checks[rank] = CheckRankResults(config_, placement_, bounds,
                                        output->second.MakeExchange(rank, step.inputs[rank]),
                                        MakeBuiltinOracle(config_));
        return;
      }
      checks[rank].counts.lost_count = step.inputs[rank].submit.token_count;
      if (outcome.FindResult(rank) != nullptr) {
        checks[rank].first_error = fmt::format("the results of rank {} cannot be fetched", rank);
      }
    });
    CheckResult total;
    for (const CheckResult& check : checks) total += check;
    if (!total.first_error.empty()) add_error(total.first_error);
    const MachineSet evicted = machines_ - step.bounds.certain - faulted_machines_;
    if (!evicted.IsEmpty()) add_error("no fault explains the eviction of " + evicted.ToString());
    return total.counts;
  }

  void StartSteps() {
    while (client_.GetNextSequence() < scenario_.step_count &&
           std::cmp_less(client_.GetOpenCallCount(), config_.window)) {
      const std::uint32_t sequence = client_.GetNextSequence();
      Step& step = steps_[sequence];
      step.tokens = scenario_.workload->GenerateStep(sequence);
      RemoveTokensOfDeadMachines(fault_state_.ComputeView().members, step.tokens);
      step.token_count = step.tokens.GetTotalTokenCount();
      step.inputs.resize(config_.GetMachineCount());
      RunInParallel(step.inputs.size(), [&](std::size_t rank) {
        const auto token_count = static_cast<std::uint32_t>(step.tokens.GetTokenCount(rank));
        TokenValues values;
        value_generator_.GenerateValues(sequence, rank, token_count, values);
        step.inputs[rank] = {{.layer = static_cast<std::uint16_t>(step.tokens.layer),
                              .token_count = token_count,
                              .expert_ids = step.tokens.expert_ids[rank],
                              .weights = std::move(values.weights)},
                             std::move(values.rows)};
      });
      step.start_time = scheduler_.GetTime();
      // Machines may still act on the membership of the previous step.
      step.bounds = {members_ & previous_members_, members_ | previous_members_};
      previous_members_ = members_;
      const std::vector<ScheduledFault> faults = scenario_.GetFaultsOfStep(sequence);
      step.faults.assign(faults.begin(), faults.end());
      client_.StartCall(kStepTimeout);
      scheduler_.ScheduleAfter(kDispatchFaultDelay, [this, sequence] {
        if (steps_.contains(sequence)) ScheduleFaults(steps_.at(sequence), FaultMoment::kDispatch);
      });
    }
  }

  // Injects the step's faults up to `moment`.
  void ScheduleFaults(Step& step, FaultMoment moment) {
    for (; !step.faults.empty() && step.faults.front().moment <= moment; step.faults.pop_front()) {
      const ScheduledFault& scheduled = step.faults.front();
      scheduler_.ScheduleAfter(scheduled.delay, [this, fault = scheduled.fault] {
        InjectSimulatedFault(cluster_, fault);
        fault_state_.ApplyFault(fault);
        faulted_machines_ = faulted_machines_ | (machines_ - fault_state_.ComputeView().members);
        if (!fault.IsLinkFault()) faulted_machines_.Insert(fault.machine);
      });
    }
  }

  [[nodiscard]] bool AreConnectionsReady() {
    return std::ranges::all_of(client_.GetConnections(),
                               [](const auto& entry) { return entry.second.IsReady(); });
  }

  // Returns the bytes that the links have carried since the last call.
  LinkTraffic TakeTraffic() {
    LinkTraffic traffic;
    for (LinkId link = 0; link < link_counts_.size(); ++link) {
      const LinkByteCounts counts = cluster_.GetLinkByteCounts(link);
      traffic.AppendLink(std::exchange(link_counts_[link], counts), counts);
    }
    return traffic;
  }

  const Scenario& scenario_;
  const ClusterConfig& config_;
  const StepObserver& on_step_;
  const Placement placement_;
  const TokenValueGenerator value_generator_;
  FaultState fault_state_;
  const MachineSet machines_;
  RunReport report_;
  Scheduler scheduler_;
  SimulatedCluster cluster_;
  SimulatedRequester requester_;
  SimulatedClient client_;
  std::deque<SimulatedWorker> workers_;
  std::map<std::uint32_t, Step> steps_;
  std::vector<LinkByteCounts> link_counts_;
  MachineSet members_;
  MachineSet previous_members_ = machines_;
  MachineSet faulted_machines_;  // The machines that a fault has stopped or cut off at some time.
};

}  // namespace

RunReport SimulateWorkload(const Scenario& scenario, const StepObserver& on_step,
                           std::ostream* trace) {
  for (const ScheduledFault& fault : scenario.faults) {
    Require(!fault.fault.etcd_member,
            "--fault {}: the simulated etcd has no members; --campaign includes its outages",
            FormatScheduledFault(fault));
  }
  return WorkloadRun(scenario, on_step, trace).Run();
}

}  // namespace hulmesh
