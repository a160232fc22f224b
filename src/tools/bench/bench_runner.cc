#include "tools/bench/bench_runner.h"

#include <ctime>
#include <deque>
#include <set>

#include "base/check.h"
#include "base/parallel.h"
#include "io/clock.h"
#include "net/link/link_fault.h"
#include "operations/cluster/node_probe.h"
#include "tools/bench/bench_step.h"
#include "tools/bench/interval_metrics.h"
#include "tools/bench/measurement_exchange.h"
#include "tools/bench/membership_tracker.h"
#include "tools/bench/timeline_recorder.h"
#include "tools/bench/usage_summary.h"
#include "tools/bench/weight_slots.h"
#include "tools/workload/random_usage.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxBatchStepCount = 64;

double MeasureOwnCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Returns the faults that are in effect on this host.
std::vector<Fault> FindExistingFaults(const StateDirectory& state_directory,
                                      const ClusterConfig& config,
                                      std::span<const MachineId> machines) {
  std::vector<Fault> faults;
  for (const MachineId machine : machines) {
    const ProcessState state = GetNodeProcessState(state_directory, machine);
    if (state != ProcessState::kRunning) {
      faults.push_back({.kind = state == ProcessState::kDead ? FaultKind::kKill : FaultKind::kPause,
                        .machine = machine});
    }
    for (Port port = 0; port < kPortCount && config.allow_faults; ++port) {
      const double fraction = LoadLinkFraction(state_directory, machine, port);
      if (fraction == 1) continue;
      faults.push_back({.kind = fraction > 0 ? FaultKind::kSlowLink : FaultKind::kCutLink,
                        .machine = machine,
                        .port = port,
                        .fraction = fraction,
                        .is_one_way = true});
    }
  }
  for (const MachineId machine : config.deferred_machines.ToVector())
    faults.push_back({.kind = FaultKind::kKill, .machine = machine});
  return faults;
}

std::size_t GetConcurrency(const ClusterConfig& config, const BenchOptions& options) {
  return options.is_pipelined ? config.layer_count : config.window.value_or(1);
}

// Returns the lowest of `machines` that the scenario's faults leave in the cluster, if there is
// one.
MachineId SelectReportingMachine(const Scenario& scenario, MachineSet machines) {
  FaultState state(scenario.config.topology);
  for (const ScheduledFault& fault : scenario.faults) {
    state.ApplyFault(fault.fault);
    const MachineSet survivors = machines & state.ComputeView().members;
    if (!survivors.IsEmpty()) machines = survivors;
  }
  return machines.ToVector().at(0);
}

// The steps between two samples of the counters.
struct CounterInterval {
  std::vector<const StepTokens*> tokens;
  NetworkView view;
  LinkTraffic traffic;
  bool has_all_counters = true;  // False if a member of `view` died before its counters were read.
  std::vector<StepMetrics> metrics;  // Parallel to `tokens`.
};

class BenchRun {
 public:
  BenchRun(const StateDirectory& state_directory, const Scenario& scenario, BenchExperts& experts,
           const BenchOptions& options)
      : state_directory_(state_directory),
        scenario_(scenario),
        config_(scenario.config),
        experts_(experts),
        options_(options),
        concurrency_(GetConcurrency(config_, options)),
        deployment_(LoadDeployment(state_directory)),
        ranks_(ListLocalMachines(state_directory)),
        generator_(config_, scenario.spec.seed),
        existing_faults_(FindExistingFaults(state_directory, config_, ranks_)),
        membership_(scenario, existing_faults_, concurrency_),
        probe_(state_directory),
        link_meter_(config_.GetMachineCount(), config_.link_bytes_per_second),
        report_(scenario, "bench"),
        weight_slots_(config_, options.expert_load_time),
        clients_(state_directory, scenario, ranks_, experts, weight_slots_, options.is_durable),
        client_(clients_.GetJobs().front().client) {
    if (options.timeline_path.empty()) return;
    Require(options.is_durable && !IsBackToBack(),
            "--timeline needs durable steps with a gap between them, so it excludes --no-durable, "
            "--back-to-back, --pipelined and --window");
    timeline_.emplace(state_directory, options.timeline_path, options.timeline_interval);
  }

  RunReport Run() {
    for (std::uint64_t step = 0; step < scenario_.step_count && !is_stopped_;) {
      step_count_ = PrepareBatch(step);
      try {
        RunBatch();
      } catch (const Error& error) {
        if (step == 0) throw;
        // The earlier batches are still reported.
        report_.AddError(fmt::format("the batch from step {}: {}", step, error.what()));
        break;
      }
      CheckBatch();
      ExchangeMeasurements();
      if (step == 0) ReportInitialState();
      ReportBatch();
      step += step_count_;
    }
    Summarize();
    return std::move(report_);
  }

 private:
  [[nodiscard]] bool IsBackToBack() const { return options_.is_back_to_back || concurrency_ > 1; }

  [[nodiscard]] bool HasOtherHosts() const {
    return std::ssize(ranks_) < config_.GetMachineCount();
  }
  [[nodiscard]] bool IsReportingHost() const {
    return reporting_host_.value_or(deployment_.local_host_index) == deployment_.local_host_index;
  }

  [[nodiscard]] Timeout GetStepTimeout() const { return Timeout(options_.timeout_seconds); }

  // Counts the tokens of all hosts, so that they divide the steps alike.
  std::size_t PrepareBatch(std::uint64_t first_step) {
    const std::size_t token_bytes =
        config_.GetDispatchRowBytes() + config_.GetResultRowBytes() + experts_.GetBytesPerToken();
    const std::uint64_t remaining_count = scenario_.step_count - first_step;
    const std::size_t max_count =
        std::min<std::uint64_t>(std::max(kMaxBatchStepCount, concurrency_), remaining_count);
    std::size_t count = 0;
    for (std::size_t bytes = 0; count < max_count; ++count) {
      StepTokens tokens = scenario_.workload->GenerateStep(first_step + count);
      bytes += tokens.GetTotalTokenCount() * token_bytes;
      if (bytes > options_.buffer_bytes && count >= concurrency_) break;
      Require(
          !options_.is_pipelined || count == 0 || bytes <= options_.buffer_bytes,
          "--pipelined holds a pass of {} layers in memory, but {} of them exceed --buffer-mib {}",
          concurrency_, count + 1, options_.buffer_bytes >> 20U);
      if (count == steps_.size()) steps_.emplace_back(config_, ranks_);
      steps_[count].Prepare(first_step + count, std::move(tokens), generator_);
    }
    if (options_.is_pipelined && count < remaining_count) count -= count % concurrency_;
    while (steps_.size() > count) steps_.pop_back();
    return count;
  }

  void SampleCounters() {
    const Time start_time = ReadClock();
    auto reports = probe_.ReadReports();
    batch_.samples.push_back({start_time, ReadClock(), std::move(reports)});
    // An operator may install a placement between two batches, and the rebalancer at any time.
    const bool may_have_changed = batch_.samples.size() == 1 || config_.rebalance_slot_count > 0;
    placements_.push_back(may_have_changed ? ReadPlacement() : placements_.back());
  }

  std::shared_ptr<const Placement> ReadPlacement() {
    PlacementRows rows =
        RemoveHosts(client_.GetPlacement(), scenario_.other_model_hosts, config_.GetMachineCount());
    if (!placements_.empty() && placements_.back()->GetRows() == rows) return placements_.back();
    return std::make_shared<Placement>(std::move(rows), config_.GetMachineCount(),
                                       config_.expert_count, config_.layer_count);
  }

  void SubmitStep(BenchStep& step) {
    const auto faults = scenario_.GetFaultsOfStep(step.GetStep());
    step.Submit(clients_, membership_.GetSources(step.GetStep()), GetStepTimeout(),
                faults.empty()
                    ? nullptr
                    : std::make_unique<FaultInjector>(state_directory_, config_, faults));
  }

  // An empty step keeps the other hosts' preparation out of the first timed step.
  void SynchronizeHosts() {
    const StepResult result = client_.Exchange({}, {.timeout = GetStepTimeout()});
    empty_step_ = result.step;
    if (reporting_host_) return;
    if (!result.lost_ranks.empty()) report_.SetConfigFields({{"lost_ranks", result.lost_ranks}});
    MachineSet machines = MachineSet::MakeFull(config_.GetMachineCount());
    for (const int rank : result.lost_ranks) machines.Erase(rank);
    reporting_host_ = GetHostIndex(config_, SelectReportingMachine(scenario_, machines));
  }

  void RunBatch() {
    placements_ = {placements_.empty() ? ReadPlacement() : placements_.back()};
    batch_ = {.existing_faults = existing_faults_};
    bounds_.clear();
    const double initial_cpu_seconds = MeasureNodeCpuSeconds(state_directory_);
    const double initial_client_cpu_seconds = MeasureOwnCpuSeconds();
    if (HasOtherHosts()) SynchronizeHosts();
    SampleCounters();

    const Time start_time = ReadClock();
    std::size_t submitted_count = 0;
    for (std::size_t index = 0; index < step_count_; ++index) {
      const std::size_t first_in_flight =
          options_.is_pipelined ? index - index % concurrency_ : index;
      while (submitted_count < std::min(step_count_, first_in_flight + concurrency_)) {
        BenchStep& next_step = steps_[submitted_count++];
        if (timeline_) timeline_->StartSampling();
        SubmitStep(next_step);
        if (options_.is_pipelined) next_step.WaitForOutputs();
      }
      BenchStep& step = steps_[index];
      step.Wait();
      weight_slots_.EndStartup();
      bounds_.push_back(membership_.CompleteStep(
          step.GetStep(),
          step.IsAcknowledged() ? std::optional(step.GetLostRanks()) : std::nullopt));
      if (step.IsOutcomeUnknown()) {
        is_stopped_ = true;
        step_count_ = submitted_count;
      }
      if (options_.is_pipelined && index + 1 == first_in_flight + concurrency_) {
        batch_.pass_seconds.push_back(ConvertToSeconds(
            step.GetTimes().acknowledged - steps_[first_in_flight].GetTimes().submitted));
      }
      const bool is_last = index + 1 == step_count_;
      if (is_last) batch_.timed_seconds = ConvertToSeconds(ReadClock() - start_time);
      if (is_last || !IsBackToBack()) SampleCounters();
      if (timeline_) {
        timeline_->WriteStep(step.GetStep(), step.GetTimes().submitted.time_since_epoch(),
                             step.GetTimes().acknowledged.time_since_epoch(), batch_.samples[index],
                             batch_.samples[index + 1]);
      }
      options_.on_step_completed(step.GetStep());
    }

    batch_.hosts = {
        {.host_index = deployment_.local_host_index,
         .node_cpu_seconds =
             std::max(0.0, MeasureNodeCpuSeconds(state_directory_) - initial_cpu_seconds),
         .client_cpu_seconds = MeasureOwnCpuSeconds() - initial_client_cpu_seconds,
         .memory_bytes = MeasureNodeMemoryBytes(state_directory_),
         .control_bytes = CountControlBytes(batch_.samples.front(), batch_.samples.back())}};
  }

  StepRecord CheckStep(BenchStep& step, const MemberBounds& bounds, std::size_t interval) {
    StepRecord record = step.MakeRecord();
    // A source can follow a change later than the node that reported it.
    std::vector others{placements_[interval], placements_[interval + 2]};
    std::erase(others, placements_[interval + 1]);
    const CheckResult check =
        step.CheckResults(*placements_[interval + 1], others, bounds,
                          std::bind_front(&BenchExperts::GetOutput, &experts_));
    record.results = check.counts;
    const auto add_error = [&](const std::string& text) {
      batch_.errors.push_back(fmt::format("step {}: {}", record.step, text));
    };
    if (!check.first_error.empty()) {
      add_error(fmt::format("{} mismatches and {} unexplained refusals; {}",
                            check.counts.mismatch_count, check.unexplained_refusal_count,
                            check.first_error));
    }
    if (const MachineSet ranks = step.GetLostRanks() & bounds.certain; !ranks.IsEmpty()) {
      add_error(fmt::format("ranks {} were lost without an injected fault", ranks.ToString()));
    }
    if (!step.IsAcknowledged() &&
        (step.IsOutcomeUnknown() || !membership_.IsNearFault(record.step))) {
      add_error(record.failure_reason);
    }
    return record;
  }

  void CheckBatch() {
    for (std::size_t index = 0; index < step_count_; ++index) {
      batch_.records.push_back(
          CheckStep(steps_[index], bounds_[index], IsBackToBack() ? 0 : index));
      std::vector<LinkFaultSample>& link_faults = batch_.link_faults.emplace_back();
      for (const InjectedFault& fault : steps_[index].GetInjectedFaults()) {
        std::ranges::copy(fault.link_samples, std::back_inserter(link_faults));
      }
    }
    experts_.ForgetOutputs();
  }

  void ExchangeMeasurements() {
    if (!HasOtherHosts()) return;
    if (!IsReportingHost()) return PublishMeasurements(state_directory_, empty_step_, batch_);
    for (StepRecord& record : batch_.records) {
      record.extra_fields["slowest_host"] = deployment_.GetHostName(deployment_.local_host_index);
    }
    MachineSet missing_ranks = MachineSet::MakeFull(config_.GetMachineCount()) - MachineSet(ranks_);
    try {
      missing_ranks =
          CollectMeasurements(state_directory_, empty_step_, steps_[step_count_ - 1].GetLostRanks(),
                              std::chrono::ceil<Duration>(GetStepTimeout()), batch_);
    } catch (const Error& error) {
      batch_.errors.emplace_back(error.what());
    }
    membership_.SetInitialFaults(batch_.existing_faults);
    CountUncheckedTokens(missing_ranks);
  }

  // Counts the tokens of ranks whose hosts have not reported as lost.
  void CountUncheckedTokens(const MachineSet& ranks) {
    for (std::size_t index = 0; index < step_count_; ++index) {
      StepRecord& record = batch_.records[index];
      for (const MachineId rank : ranks.ToVector()) {
        const std::size_t token_count = steps_[index].GetTokens().GetTokenCount(rank);
        record.token_count += token_count;
        record.results = record.results.value_or(TokenCounts{}) += {.lost_count = token_count};
      }
    }
    if (const MachineSet unexplained = ranks & bounds_.back().certain; !unexplained.IsEmpty()) {
      batch_.errors.push_back(fmt::format("the results of ranks {} were not reported",
                                          DescribeMachines(config_, deployment_, unexplained)));
    }
  }

  // `first` is the index of the interval's first step, and of the sample before it.
  CounterInterval MeasureInterval(std::size_t first, std::size_t count) {
    const CounterSample& first_sample = batch_.samples[first];
    const CounterSample& last_sample = batch_.samples[first + 1];
    CounterInterval interval;
    std::vector<LinkFaultSample> faults;
    std::vector<float> capacities =
        membership_.GetViewBefore(steps_[first].GetStep()).link_capacities;
    for (std::size_t index = first; index < first + count; ++index) {
      interval.tokens.push_back(&steps_[index].GetTokens());
      std::ranges::copy(batch_.link_faults[index], std::back_inserter(faults));
      const NetworkView& next_view = membership_.GetViewBefore(steps_[index].GetStep() + 1);
      for (LinkId link = 0; link < capacities.size(); ++link) {
        capacities[link] = std::max(capacities[link], next_view.link_capacities[link]);
      }
    }
    const BenchStep& last_step = steps_[first + count - 1];
    interval.view = membership_.GetFinalView(last_step.GetStep(), last_step.GetLostRanks());
    interval.traffic = link_meter_.MeasureInterval(first_sample, last_sample, capacities);
    interval.traffic.capacity_changes =
        ListCapacityChanges(first_sample, last_sample, faults,
                            membership_.GetViewBefore(steps_[first].GetStep()).link_capacities);
    for (const MachineId machine : interval.view.members.ToVector()) {
      const std::optional<NodeReport>& earlier = first_sample.reports[machine];
      const std::optional<NodeReport>& later = last_sample.reports[machine];
      interval.has_all_counters &= earlier && later && earlier->incarnation == later->incarnation;
    }
    return interval;
  }

  void ReportInterval(std::size_t first, const CounterInterval& interval) {
    const std::size_t count = interval.tokens.size();
    const std::span records = std::span(batch_.records).subspan(first, count);
    if (config_.rebalance_slot_count > 0) {
      // A change between two batches counts for the first step after it.
      const Placement& previous = *placements_[first == 0 ? 0 : first + 1];
      records.back().extra_fields["moved_slot_count"] =
          CountMovedSlots(previous, *placements_[first + 2], config_.layer_count);
    }
    // Only the reporting host has the records of the other hosts' ranks.
    MachineSet counted_ranks = IsReportingHost() ? interval.view.members : MachineSet();
    for (const MachineId rank : ranks_) {
      if (interval.view.members.Contains(rank)) counted_ranks.Insert(rank);
    }
    for (std::size_t index = 0; index < count; ++index) {
      records[index].metrics = interval.metrics[index];
      records[index].metrics.routed_token_count =
          interval.tokens[index]->CountRoutedTokens(counted_ranks);
      if (count > 1) records[index].extra_fields["link_interval_step_count"] = count;
      report_.AddStep(std::move(records[index]), interval.traffic, interval.view);
      options_.on_step_checked(report_.GetSteps().back());
    }
  }

  void ReportInitialState() {
    report_.SetPlacement(placements_.front()->GetRows());
    std::set<std::string> faults;
    for (const Fault& fault : batch_.existing_faults) faults.insert(FormatFault(fault));
    if (!faults.empty()) report_.SetConfigFields({{"existing_faults", faults}});
  }

  void ReportBatch() {
    std::vector<CounterInterval> intervals;
    for (std::size_t index = 0; index + 1 < batch_.samples.size(); ++index) {
      intervals.push_back(MeasureInterval(index, IsBackToBack() ? step_count_ : 1));
    }
    // The ideal switch and the bounds take seconds for each step of a large cluster.
    RunInParallel(intervals.size(), [&](std::size_t index) {
      auto& [tokens, view, traffic, has_all_counters, metrics] = intervals[index];
      metrics = IsReportingHost() ? ComputeIntervalMetrics(config_, *placements_[index + 1], view,
                                                           tokens, has_all_counters, traffic)
                                  : std::vector(tokens.size(), MakeUndefinedMetrics());
    });
    for (std::size_t index = 0; index < intervals.size(); ++index) {
      ReportInterval(index, std::exchange(intervals[index], {}));
    }
    for (const double seconds : batch_.pass_seconds) report_.AddPass(seconds);
    for (std::string& error : batch_.errors) report_.AddError(std::move(error));
    timed_seconds_ += batch_.timed_seconds;
    usage_.AddBatch(batch_.hosts);
  }

  void Summarize() {
    const double token_count = report_.CountServedTokens();
    report_.SetSummaryFields(
        {{"tokens_per_second", token_count / timed_seconds_}, {"local_rank_count", ranks_.size()}});
    if (concurrency_ > 1) {  // The sum of the steps' times would count their overlap repeatedly.
      double byte_count = 0;
      for (const StepRecord& record : report_.GetSteps()) {
        byte_count += static_cast<double>(record.metrics.total_link_bytes);
      }
      report_.SetSummaryFields({{"link_bytes_per_second", byte_count / timed_seconds_}});
    }
    report_.SetSummaryFields(usage_.Summarize());
    if (reporting_host_) {
      report_.SetSummaryFields({{"reporting_host", deployment_.GetHostName(*reporting_host_)},
                                {"covers_all_hosts", IsReportingHost()},
                                {"hosts", usage_.ListHosts(deployment_)}});
    }
    report_.SetSummaryFields(link_meter_.Summarize());
  }

  const StateDirectory& state_directory_;
  const Scenario& scenario_;
  const ClusterConfig& config_;
  BenchExperts& experts_;
  const BenchOptions& options_;
  std::size_t concurrency_;  // The limit on steps in flight.
  Deployment deployment_;
  std::vector<MachineId> ranks_;
  TokenValueGenerator generator_;
  std::vector<Fault> existing_faults_;  // On this host.
  MembershipTracker membership_;
  NodeProbe probe_;
  LinkMeter link_meter_;
  RunReport report_;
  WeightSlots weight_slots_;
  BenchClients clients_;
  Client& client_;  // Of the first job.
  std::optional<TimelineRecorder> timeline_;

  // The current batch. Its steps wait for their pending calls, so they are destroyed first.
  std::deque<BenchStep> steps_;
  std::size_t step_count_ = 0;
  std::vector<MemberBounds> bounds_;
  StepId empty_step_ = 0;  // With several hosts, the one before the batch.
  BatchMeasurements batch_;
  // The one before the batch, and then the one in use at each sample.
  std::vector<std::shared_ptr<const Placement>> placements_;

  bool is_stopped_ = false;  // A step had no outcome at its timeout.
  double timed_seconds_ = 0;
  UsageSummary usage_;
  std::optional<int> reporting_host_;  // Only with several hosts.
};

}  // namespace

RunReport RunBench(const StateDirectory& state_directory, const Scenario& scenario,
                   BenchExperts& experts, const BenchOptions& options) {
  return BenchRun(state_directory, scenario, experts, options).Run();
}

}  // namespace hulmesh
