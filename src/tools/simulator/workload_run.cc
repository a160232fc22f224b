#include "tools/simulator/workload_run.h"

#include <deque>
#include <utility>

#include "base/parallel.h"
#include "tools/simulator/simulated_client.h"
#include "tools/workload/token_values.h"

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
    if (fault.wipes_disk) cluster.SetDisk(fault.machine, MemoryDisk());
    if (fault.kind == FaultKind::kRestart) cluster.StartMachine(fault.machine);
  }
}

// One client has all ranks, and is also their worker if the cluster needs one.
SessionOptions MakeSessionOptions(const ClusterConfig& config) {
  const MachineSet machines = MachineSet::MakeFull(config.GetMachineCount());
  return {.client = {.id = 1,
                     .process = "the client",
                     .serves_experts = config.expert_mode == ExpertMode::kClient,
                     .expert_slot_count = static_cast<std::uint16_t>(config.expert_count)},
          .group = kGroup,
          .ranks = machines.ToVector(),
          .world = machines};
}

class WorkloadRun {
 public:
  WorkloadRun(const Scenario& scenario, const SimulationOptions& options,
              const StepObserver& on_step, std::ostream* trace)
      : scenario_(scenario),
        config_(scenario.config),
        on_step_(on_step),
        value_generator_(config_, scenario.spec.seed),
        fault_state_(config_.topology),
        machines_(MachineSet::MakeFull(config_.GetMachineCount())),
        report_(scenario, "simulate"),
        scheduler_(scenario.spec.seed, trace),
        cluster_(scheduler_, config_, options),
        requester_(cluster_),
        client_(cluster_, requester_, MakeSessionOptions(config_), ExpertOptions()),
        link_counts_(config_.topology.GetLinkIdCount()) {
    client_.on_result_row = [this](const SimulatedCall& call) { HandleResultRow(call.position); };
    client_.on_poll = [this] { EndSteps(); };
    registry_.placements.BindConfig(config_);
    reported_placement_ = GetPlacement();
    cluster_.GetEtcd().on_entry = [this](const LogEntry& entry) {
      const std::shared_ptr<const Placement> previous_placement = GetPlacement();
      registry_.ApplyEntry(entry);
      if (GetPlacement() != previous_placement) {
        for (auto& [sequence, step] : steps_) step.other_placements.push_back(previous_placement);
      }
      const auto* record = std::get_if<EpochRecord>(&entry);
      if (record == nullptr) return;
      members_ = record->GetMembers();
      for (auto& [sequence, step] : steps_) {
        step.bounds = {step.bounds.certain & members_, step.bounds.possible | members_};
      }
    };
    cluster_.on_protocol_point = [this](ProtocolPoint point, MachineId) {
      if (point != ProtocolPoint::kOutcomeProposed) return;
      for (auto& [sequence, step] : steps_) {
        if (!step.call->outcome) return ScheduleFaults(step, FaultMoment::kCommit);
      }
    };
  }

  RunReport Run() {
    while (!cluster_.IsHealthy() || !client_.GetSession().IsConnected()) {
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
    const double token_count = report_.CountServedTokens();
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
    SimulatedCallPointer call;
    MemberBounds bounds;
    std::vector<std::shared_ptr<const Placement>> other_placements;  // Than the current one.
    std::size_t token_count = 0;
    std::size_t result_count = 0;
    std::deque<ScheduledFault> faults;  // Those not yet injected.
  };

  [[nodiscard]] const std::shared_ptr<const Placement>& GetPlacement() const {
    return registry_.placements.GetCurrent().placement;
  }

  void HandleResultRow(std::uint64_t sequence) {
    const auto found = steps_.find(sequence);
    if (found == steps_.end()) return;
    Step& step = found->second;
    ScheduleFaults(step, FaultMoment::kDispatch);
    if (++step.result_count == (step.token_count + 1) / 2) {
      ScheduleFaults(step, FaultMoment::kCombine);
    }
  }

  void EndSteps() {
    while (!steps_.empty() && steps_.begin()->second.call->is_complete) {
      const auto entry = steps_.extract(steps_.begin());
      EndStep(entry.mapped());
    }
  }

  void EndStep(Step& step) {
    const SimulatedCall& call = *step.call;
    ScheduleFaults(step, FaultMoment::kCommit);
    const std::optional<Error> error = call.FindError<Error>();
    if (error) client_.EditSession().RecordErrorDelivery(step.call);
    StepRecord record{.step = call.position,
                      .layer = step.tokens.layer,
                      .is_acknowledged = !error,
                      .failure_reason = error ? error->what() : "",
                      .token_count = step.token_count,
                      .results = CheckResults(step),
                      .step_seconds = ConvertToSeconds(scheduler_.GetTime() - call.start_time)};
    for (std::size_t rank = 0; rank < call.rank_data.size(); ++rank) {
      const auto refused_slots = call.rank_data[rank].output.GetRefusedSlots();
      for (std::size_t token = 0; token < refused_slots.size(); ++token) {
        if (refused_slots[token] != 0) step.tokens.ClearToken(rank, token);
      }
    }
    const NetworkView view = fault_state_.ComputeView();
    const LinkTraffic traffic = TakeTraffic();
    RemoveTokensOfDeadMachines(view.members, step.tokens);
    const Placement& placement =
        step.other_placements.empty() ? *GetPlacement() : *step.other_placements.front();
    ClearRefusedTokens(placement, view.members, step.tokens);
    record.metrics = ComputeStepMetrics(config_, placement, view, step.tokens, traffic);
    if (config_.rebalance_slot_count > 0) {
      record.extra_fields["moved_slot_count"] =
          CountMovedSlots(*reported_placement_, *GetPlacement(), config_.layer_count);
      reported_placement_ = GetPlacement();
    }
    report_.AddStep(std::move(record), traffic, view);
    on_step_(report_.GetSteps().back());
    scheduler_.ScheduleAfter(0ms, [this] { StartSteps(); });
  }

  TokenCounts CheckResults(const Step& step) {
    const SimulatedCall& call = *step.call;
    const auto add_error = [&](const std::string& error) {
      report_.AddError(fmt::format("step {}: {}", call.position, error));
    };
    if (const std::optional<Error> error = call.FindError<Error>()) add_error(error->what());
    const bool has_workers = config_.expert_mode == ExpertMode::kClient;
    const MemberBounds bounds{
        step.bounds.certain - (has_workers ? faulted_machines_ : MachineSet()),
        step.bounds.possible};
    std::vector<CheckResult> checks(call.rank_data.size());
    RunInParallel(checks.size(), [&](std::size_t rank) {
      const RankData& data = call.rank_data[rank];
      if (call.error || !call.HasRows(rank)) {
        checks[rank].counts.lost_count = data.input.token_count;
        return;
      }
      RankExchange exchange = data.output.MakeExchange(rank, step.tokens.layer, data.input);
      exchange.other_placements = step.other_placements;
      checks[rank] =
          CheckRankResults(config_, *GetPlacement(), bounds, exchange, MakeBuiltinOracle(config_));
    });
    CheckResult total;
    for (const CheckResult& check : checks) total += check;
    if (!total.first_error.empty()) add_error(total.first_error);
    const MachineSet evicted = machines_ - step.bounds.certain - faulted_machines_;
    if (!evicted.IsEmpty()) add_error("no fault explains the eviction of " + evicted.ToString());
    return total.counts;
  }

  void StartSteps() {
    // As in `bench`, steps overlap only with an explicit window.
    while (started_step_count_ < scenario_.step_count &&
           std::cmp_less(steps_.size(), config_.window.value_or(1))) {
      const std::uint64_t sequence = started_step_count_++;
      Step& step = steps_[sequence];
      step.tokens = scenario_.workload->GenerateStep(sequence);
      RemoveTokensOfDeadMachines(fault_state_.ComputeView().members, step.tokens);
      step.token_count = step.tokens.GetTotalTokenCount();
      step.call = MakeCall(sequence, step.tokens);
      // Machines may still act on the membership of the previous step.
      step.bounds = {members_ & previous_members_, members_ | previous_members_};
      previous_members_ = members_;
      if (const VersionedPlacement* retiring = registry_.placements.FindRetiring())
        step.other_placements.push_back(retiring->placement);
      const std::vector<ScheduledFault> faults = scenario_.GetFaultsOfStep(sequence);
      step.faults.assign(faults.begin(), faults.end());
      client_.StartCall(step.call);
      client_.EditSession().AwaitAcknowledgements();
      scheduler_.ScheduleAfter(kDispatchFaultDelay, [this, sequence] {
        if (steps_.contains(sequence)) ScheduleFaults(steps_.at(sequence), FaultMoment::kDispatch);
      });
    }
  }

  [[nodiscard]] SimulatedCallPointer MakeCall(std::uint64_t sequence,
                                              const StepTokens& tokens) const {
    auto call = std::make_shared<SimulatedCall>();
    call->position = sequence;
    call->description = {.layer = static_cast<std::uint16_t>(tokens.layer),
                         .dtype = config_.dispatch_dtype,
                         .timeout = kStepTimeout};
    call->rank_data.resize(config_.GetMachineCount());
    RunInParallel(call->rank_data.size(), [&](std::size_t rank) {
      const auto token_count = static_cast<std::uint32_t>(tokens.GetTokenCount(rank));
      TokenValues values;
      value_generator_.GenerateValues(sequence, rank, token_count, values);
      call->rank_data[rank].input = {token_count, tokens.expert_ids[rank],
                                     std::move(values.weights), std::move(values.rows)};
    });
    return call;
  }

  // Injects the step's faults up to `moment`.
  void ScheduleFaults(Step& step, FaultMoment moment) {
    for (; !step.faults.empty() && step.faults.front().moment <= moment; step.faults.pop_front()) {
      const ScheduledFault& scheduled = step.faults.front();
      scheduler_.ScheduleAfter(scheduled.delay, [this, fault = scheduled.fault] {
        RecordCapacityChanges(fault);
        InjectSimulatedFault(cluster_, fault);
        fault_state_.ApplyFault(fault);
        faulted_machines_ = faulted_machines_ | (machines_ - fault_state_.ComputeView().members);
        if (!fault.IsLinkFault()) faulted_machines_.Insert(fault.machine);
      });
    }
  }

  void RecordCapacityChanges(const Fault& fault) {
    if (!fault.IsLinkFault()) return;
    const NetworkView view = fault_state_.ComputeView();
    const double seconds = ConvertToSeconds(scheduler_.GetTime() - traffic_start_time_);
    for (const LinkId link : fault.ListLinks(config_.topology)) {
      // TakeTraffic divides the seconds by those of the whole step.
      capacity_changes_.push_back(MakeCapacityChange(link, view.link_capacities[link], seconds,
                                                     link_counts_[link],
                                                     cluster_.GetLinkByteCounts(link)));
    }
  }

  // Returns the bytes that the links have carried since the last call.
  LinkTraffic TakeTraffic() {
    LinkTraffic traffic{.capacity_changes = std::exchange(capacity_changes_, {})};
    const Time start_time = std::exchange(traffic_start_time_, scheduler_.GetTime());
    for (CapacityChange& change : traffic.capacity_changes) {
      change.step_fraction /= ConvertToSeconds(traffic_start_time_ - start_time);
    }
    for (LinkId link = 0; link < link_counts_.size(); ++link) {
      const LinkByteCounts counts = cluster_.GetLinkByteCounts(link);
      traffic.AppendLink(std::exchange(link_counts_[link], counts), counts);
    }
    return traffic;
  }

  const Scenario& scenario_;
  const ClusterConfig& config_;
  const StepObserver& on_step_;
  Registry registry_;
  std::shared_ptr<const Placement> reported_placement_;  // At the end of the latest step.
  const TokenValueGenerator value_generator_;
  FaultState fault_state_;
  const MachineSet machines_;
  RunReport report_;
  Scheduler scheduler_;
  SimulatedCluster cluster_;
  SimulatedRequester requester_;
  SimulatedClient client_;
  std::map<std::uint64_t, Step> steps_;
  std::uint64_t started_step_count_ = 0;
  Time traffic_start_time_{};
  std::vector<CapacityChange> capacity_changes_;
  std::vector<LinkByteCounts> link_counts_;
  MachineSet members_;
  MachineSet previous_members_ = machines_;
  MachineSet faulted_machines_;  // The machines that a fault has stopped or cut off at some time.
};

}  // namespace

RunReport SimulateWorkload(const Scenario& scenario, const SimulationOptions& options,
                           const StepObserver& on_step, std::ostream* trace) {
  for (const ScheduledFault& fault : scenario.faults) {
    Require(!fault.fault.etcd_member,
            "--fault {}: the simulated etcd has no members; --campaign includes its outages",
            FormatScheduledFault(fault));
  }
  return WorkloadRun(scenario, options, on_step, trace).Run();
}

}  // namespace hulmesh
