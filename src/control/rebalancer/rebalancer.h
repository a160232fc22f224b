#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <map>
#include <memory>

#include "base/log_level.h"
#include "control/rebalancer/demand_collector.h"
#include "control/rebalancer/layer_schedule.h"
#include "control/rebalancer/packed_hosts.h"
#include "control/rebalancer/speed_filter.h"
#include "protocol/cluster_status.h"

namespace hulmesh {

// What a Rebalancer needs from its node. No method calls back into it.
class RebalancerEnvironment {
 public:
  virtual ~RebalancerEnvironment() = default;
  // Runs `task` outside the event loop. The previous task has ended. Throws std::system_error if no
  // thread can be created.
  virtual void RunInBackground(std::function<void()> task) = 0;
  // Passes the request to the root, as a client would. Its result appears in the registry.
  virtual void RequestPlacement(const ApplyPlacementRequest& request) = 0;
  [[nodiscard]] virtual std::optional<PlacementWait> FindPlacementWait() const = 0;
  // Returns the world and JobStatus::two_call_ranks of each job that has such ranks.
  [[nodiscard]] virtual std::vector<HostGroup> ListTwoCallRanks() const = 0;
  virtual void Log(LogLevel level, std::string_view message) = 0;
};

// Moves and replicates experts while the cluster serves. It acts on the root only, as an ordinary
// requester of placements, and has no state that a new root would miss.
class Rebalancer {
 public:
  // The references must outlive the rebalancer, and `collector` must call no handler after that.
  Rebalancer(const ClusterState& state, DemandSource& collector,
             RebalancerEnvironment& environment);
  Rebalancer(const Rebalancer&) = delete;
  Rebalancer& operator=(const Rebalancer&) = delete;
  ~Rebalancer();

  void HandleOutcome(const Outcome& outcome);
  // Takes the root's answer to a request of RebalancerEnvironment::RequestPlacement.
  void HandleReply(const RequestReply& reply, Time now);
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const { return deadline_; }

 private:
  using LayerLimits = std::vector<std::vector<int>>;  // HostConstraints::slot_limits of each layer.
  // A change that a repair does not wait for.
  struct BlockedChange {
    LogPosition position = 0;
    LayerLimits limits;
    int unserved_expert_count = 0;  // After its end, if that is to be expected.
    bool is_overdue = false;
  };
  // Owned by the background task too, so that it can outlive the rebalancer.
  struct Computation {
    std::stop_source stop;
    std::optional<SearchEffort> effort;  // Empty for the replacement of lost hosts.
    int layer = 0;                       // These two are a search's.
    HostLists initial_hosts;
    PlacementVersion placement_version = 0;  // These four are a repair's.
    std::optional<BlockedChange> blocked_change;
    std::map<int, PackedHosts> repaired_hosts;
    int repair_move_count = 0;
    std::optional<LayerProposal> proposal;
    std::exception_ptr error;
    std::atomic<bool> is_done = false;
  };
  struct DueSearch {
    SearchEffort effort = SearchEffort::kFull;
    int layer = 0;
  };
  // A worker whose load has failed gets no further expert for a time.
  struct LoadBackoff {
    Duration delay{};
    std::optional<Time> end_time;
  };
  // A host that stops serving repeatedly gets no expert from a search for a time.
  struct CrashBackoff {
    Time crash_time{};  // The latest one.
    Duration delay{};
    std::optional<Time> end_time;
  };
  using ComputeFunction = std::function<void(const MachineGraph& graph, Computation& computation)>;

  [[nodiscard]] MachineSet GetServingHosts() const;
  [[nodiscard]] MachineSet GetLiveHosts() const;
  [[nodiscard]] HostLists GetHosts(int layer) const;
  [[nodiscard]] std::vector<HostGroup> ListHostGroups() const;
  // `trial_hosts` do not serve, but count as if they did.
  [[nodiscard]] HostConstraints MakeConstraints(const MachineSet& trial_hosts = {}) const;
  [[nodiscard]] HostConstraints MakeSearchConstraints() const;
  [[nodiscard]] std::optional<DueSearch> FindDueSearch() const;
  // The replicas that wait for a successful call do not count, or none would get one.
  [[nodiscard]] bool ExceedsBudget(int layer) const;
  // Returns up to `max_count` layers with an expert that has too few serving hosts, or with too
  // many replicas.
  [[nodiscard]] std::vector<int> ListDeficientLayers(int max_count) const;
  void AdvanceWork(Time now);
  // Without `resource`, the cluster serves on with its placement.
  void DeferWork(std::string_view resource, Time now);
  // Notes which machines serve, and whether that or the placement calls for a repair.
  void UpdateHosts();
  void StopFullSearch();
  // True while a worker has begun to fail so recently that the others may follow, or has failed in
  // an outage from which the others have just recovered.
  [[nodiscard]] bool AwaitsFailingWorkers(Time now);
  [[nodiscard]] int CountUnservedExperts(const Placement& placement) const;
  void StartRepair(std::optional<BlockedChange> blocked_change = {});
  // Starts a repair beside the change in progress, if that has waited for some time.
  void StartOverlappingRepair(Time now);
  // Requests it if it ends more refusals than the change in progress.
  void FinishOverlappingRepair(Computation& computation, const BlockedChange& blocked_change);
  void CollectNextStatistics(Time now);
  void StartSearch(const DueSearch& due, DemandStatistics statistics);
  void StartComputation(std::shared_ptr<Computation> computation, ComputeFunction compute);
  void FinishRepair(Computation& computation);
  void FinishSearch(SearchEffort effort, Computation& computation);
  // Returns the next placement toward `targets`, and removes those that it cannot approach.
  // `limits` may be empty.
  [[nodiscard]] PlacementRows PlanNextRows(std::map<int, PackedHosts>& targets,
                                           const LayerLimits& limits) const;
  void RequestNextChange(Time now);
  // Sets the other fields of `request`.
  void SendRequest(ApplyPlacementRequest request);
  void FinishChange(Time now);
  void YieldToOtherRequesters(Time now);
  void EndBackoffs(Time now);
  void UpdateCrashBackoffs(Time now);
  void DiscardTargets();

  const ClusterState& state_;
  DemandSource& collector_;
  RebalancerEnvironment& environment_;
  int slot_count_ = state_.config.rebalance_slot_count;  // As of the latest Poll.
  SplitMix random_;
  std::vector<LayerSchedule> layers_;
  // Set while the latest step has failed, which a worker may have caused that is not yet known to
  // be blocked. The value is ClusterState::busy_workers as of the latest Poll since then.
  std::optional<MachineSet> busy_workers_after_failure_;
  // As of the latest step that has committed, or failed because of a worker. Machines and workers
  // that leave an idle cluster cause no moves.
  MachineSet serving_hosts_;
  MachineSet drained_machines_;
  SpeedFilter speeds_;
  MachineSet probation_workers_;  // Both as of the latest UpdateHosts.
  ReplicaSet failing_replicas_;
  PlacementVersion placement_version_ = 0;
  bool needs_repair_ = false;
  bool may_have_work_ = false;  // Spares an idle poll the scan of all layers.
  bool is_collecting_ = false;
  bool has_new_counts_ = false;  // The latest collection was one of counts.
  std::optional<std::pair<DueSearch, DemandStatistics>> next_search_;
  std::shared_ptr<Computation> computation_;
  std::map<int, PackedHosts> targets_;  // Per layer, until its changes are complete.
  std::optional<std::uint64_t> request_id_;
  PlacementVersion polled_version_ = 0;
  std::uint64_t polled_result_id_ = 0;  // Of the latest request that has ended.
  std::map<MachineId, LoadBackoff> backoffs_;
  std::map<MachineId, CrashBackoff> crash_backoffs_;
  MachineSet live_hosts_;       // `serving_hosts_`, and the busy workers and those of other models.
  MachineSet polled_hosts_;     // The value of `live_hosts_` in UpdateCrashBackoffs.
  MachineSet failed_hosts_;     // With a new failing replica since then.
  MachineSet abandoned_loads_;  // As of the latest Poll.
  MachineSet polled_failing_hosts_;  // These five are for AwaitsFailingWorkers.
  MachineSet awaited_hosts_;
  Time awaited_end_time_{};
  int awaited_step_count_ = 0;
  bool is_repair_overdue_ = false;  // The wait has ended, or a host has died. No other wait begins.
  Time next_overlap_time_{};
  int overdue_load_count_ = 0;  // Preempted in a row. Each doubles the time for the next one.
  Time next_collection_time_{};
  Time next_change_time_{};
  Time budget_repair_time_ = kNever;  // The next attempt to remove replicas above the budget.
  Duration retry_delay_{};            // Doubles with each consecutive abandoned change.
  Time retry_time_{};                 // After an abandoned change.
  MachineSet request_hosts_;          // Those that served when the latest change was requested.
  Time resume_time_{};
  Time deadline_ = kNever;
};

}  // namespace hulmesh
