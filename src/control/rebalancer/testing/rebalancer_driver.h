#pragma once

#include <deque>

#include "control/commit/placement_staging.h"
#include "control/rebalancer/rebalancer.h"
#include "tools/workload/step_tokens.h"
#include "topology/expert_sets.h"

namespace hulmesh {

// Runs a root's Rebalancer and all machines' DemandRecorders without a network. Searches and
// changes of the placement end before the next step.
class RebalancerDriver final : private DemandSource, private RebalancerEnvironment {
 public:
  // `config` must outlive the driver.
  explicit RebalancerDriver(const ClusterConfig& config) : state_(config, 0, 1) {
    state_.is_member = true;
    state_.record.root = 0;
    state_.view.members = MachineSet::MakeFull(config.GetMachineCount());
    for (int machine = 0; machine < config.GetMachineCount(); ++machine)
      recorders_.emplace_back(config, machine);
  }

  [[nodiscard]] ClusterState& GetState() { return state_; }
  [[nodiscard]] const Placement& GetPlacement() const {
    return *state_.registry.placements.GetCurrent().placement;
  }
  [[nodiscard]] const std::vector<std::string>& GetLog() const { return log_; }
  void SetLoadError(std::string error) { load_error_ = std::move(error); }
  void SetBackgroundError(const std::exception_ptr& error) { background_error_ = error; }
  // Each change that gives `machine` its first expert is abandoned.
  void SetFailingHost(MachineId machine) { failing_host_ = machine; }
  // Each change that gives one of `machines` an expert stays prepared until it is preempted.
  void SetBlockedHosts(const MachineSet& machines) { blocked_hosts_ = machines; }
  void HandleReply(const RequestReply& reply) { rebalancer_.HandleReply(reply, now_); }
  [[nodiscard]] const std::optional<PlacementBasis>& GetLatestBasis() const { return basis_; }
  void AddTwoCallJob(const MachineSet& ranks) { two_call_ranks_.push_back({ranks, ranks}); }

  void RunStep(const StepTokens& tokens, int refused_count = 0) {
    Outcome outcome{.call = {.index = step_count_++},
                    .layer = static_cast<std::uint16_t>(tokens.layer),
                    .ranks = MachineRanges(state_.view.members)};
    outcome.totals.refused_count = refused_count;
    outcome.totals.token_count = tokens.GetTotalTokenCount();
    for (std::size_t machine = 0; machine < recorders_.size(); ++machine) {
      recorders_[machine].AddCall(outcome.call, tokens.expert_ids[machine]);
      recorders_[machine].HandleOutcome(outcome);
    }
    rebalancer_.HandleOutcome(outcome);
    RunFor(std::chrono::seconds(1));
  }

  void RunFor(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += std::chrono::milliseconds(10)) {
      rebalancer_.Poll(now_);
      if (reply_) std::exchange(reply_, nullptr)();
      rebalancer_.HandleReply(std::exchange(failure_reply_, {}), now_);
    }
  }

 private:
  void CollectDemand(int layer, bool needs_samples, Handler handler) override {
    DemandStatistics total;
    std::map<MachineId, DemandSamples> samples;
    for (const MachineId machine : state_.view.members.ToVector()) {
      const DemandStatistics& own = recorders_[machine].GetStatistics(layer);
      if (own.pick_counts.empty()) continue;
      total.token_count += own.token_count;
      total.pick_counts.resize(own.pick_counts.size());
      std::ranges::transform(own.pick_counts, total.pick_counts, total.pick_counts.begin(),
                             std::plus());
      if (needs_samples) samples[machine] = {0, own.token_count, own.expert_ids};
    }
    MergeSamples(state_.config, samples, total);
    reply_ = [handler = std::move(handler), total = std::move(total)] { handler(total); };
  }

  void RunInBackground(std::function<void()> task) override {
    if (background_error_) std::rethrow_exception(background_error_);
    task();
  }

  void RequestPlacement(const ApplyPlacementRequest& request) override {
    PlacementTable& table = state_.registry.placements;
    basis_ = request.basis;
    change_time_ = now_;
    if (request.preempted_request_id)
      table.ApplyEntry(PlacementAbandoned{*request.preempted_request_id, kOutdatedBasisError}, 0);
    const ClusterConfig& config = state_.config;
    const Placement next(request.rows, config.GetMachineCount(), config.expert_count,
                         config.layer_count);
    if ((next.GetAllHosts() - GetPlacement().GetAllHosts()).Contains(failing_host_)) {
      failure_reply_ = {request.request_id, "out of memory", MachineSet({{failing_host_}})};
      return table.ApplyEntry(PlacementAbandoned{request.request_id, "out of memory"}, 0);
    }
    if (!load_error_.empty())
      return table.ApplyEntry(PlacementAbandoned{request.request_id, load_error_}, 0);
    for (const PlacementStaged& part : StagePlacement(table.GetCurrent(), request.rows, 1U << 20U))
      table.ApplyEntry(part, 0);
    table.ApplyEntry(PlacementComputed{request.request_id}, 0);
    table.ApplyEntry(PlacementPrepared{request.request_id}, 0);
    for (const MachineId host : blocked_hosts_.ToVector()) {
      if (!IncludesExperts(table.GetUsedExperts(host), table.GetRequiredExperts(host))) return;
    }
    table.ApplyEntry(PlacementSwitched{}, 0);
    table.ApplyEntry(PlacementRetired{}, 0);
  }

  [[nodiscard]] std::optional<PlacementWait> FindPlacementWait() const override {
    return PlacementWait{blocked_hosts_, ConvertToSeconds(now_ - change_time_)};
  }

  [[nodiscard]] std::vector<HostGroup> ListTwoCallRanks() const override {
    std::vector<HostGroup> groups = two_call_ranks_;
    for (HostGroup& group : groups) group.serving_hosts = group.machines & state_.view.members;
    return groups;
  }

  void Log(LogLevel /*level*/, std::string_view message) override { log_.emplace_back(message); }

  ClusterState state_;
  std::deque<DemandRecorder> recorders_;
  Rebalancer rebalancer_{state_, *this, *this};
  std::function<void()> reply_;
  std::string load_error_;
  std::exception_ptr background_error_;
  RequestReply failure_reply_;
  std::vector<HostGroup> two_call_ranks_;
  MachineId failing_host_ = kNoMachine;
  std::optional<PlacementBasis> basis_;
  std::vector<std::string> log_;
  std::uint64_t step_count_ = 0;
  MachineSet blocked_hosts_;
  Time change_time_{};
  Time now_{};
};

}  // namespace hulmesh
