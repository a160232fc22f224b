#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>

#include "base/log_level.h"
#include "rebalancer/demand_collector.h"
#include "rebalancer/layer_planning.h"

namespace hulmesh {

// What a Rebalancer needs from its node. No method calls back into it.
class RebalancerHost {
 public:
  virtual ~RebalancerHost() = default;
  // Runs `task` outside the event loop. The previous task has ended.
  virtual void RunInBackground(std::function<void()> task) = 0;
  // Passes the request to the root, as a client would. Its result appears in the registry.
  virtual void RequestPlacement(const ApplyPlacementRequest& request) = 0;
  virtual void Log(LogLevel level, std::string_view message) = 0;
};

// Moves and replicates experts while the cluster serves. It acts on the root only, as an ordinary
// requester of placements, and has no state that a new root would miss.
class Rebalancer {
 public:
  // The references must outlive the rebalancer, and `collector` must call no handler after that.
  Rebalancer(const ClusterState& state, DemandCollector& collector, RebalancerHost& host);
  Rebalancer(const Rebalancer&) = delete;
  Rebalancer& operator=(const Rebalancer&) = delete;
  ~Rebalancer();

  void HandleOutcome(const Outcome& outcome);
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const { return deadline_; }

 private:
  struct Layer {
    double unchecked_token_count = 0;   // Since its counts were last collected.
    double unsearched_token_count = 0;  // Since its last search.
    double search_interval = 0;         // In tokens. It grows while searches find nothing.
    double searched_peak_load = 0;      // ComputePeakPortLoad after the last search.
    std::vector<double> pick_rates;
  };
  // Owned by the background task too, so that it can outlive the rebalancer.
  struct Computation {
    std::stop_source stop;
    std::optional<int> searched_layer;  // Empty for the replacement of lost hosts.
    SearchEffort effort = SearchEffort::kFull;
    std::map<int, HostLists> initial_hosts;
    std::map<int, HostLists> targets;
    std::string description;
    std::atomic<bool> is_done = false;
  };
  struct Search {
    int layer = 0;
    SearchEffort effort = SearchEffort::kFull;
    DemandStatistics statistics;
  };
  using ComputeFunction = std::function<void(const MachineGraph& graph, Computation& computation)>;

  [[nodiscard]] HostLists GetHosts(int layer) const;
  [[nodiscard]] HostConstraints MakeConstraints() const;
  [[nodiscard]] double ComputePeakLoad(int layer, const HostLists& hosts) const;
  void StartRepair();
  void CheckNextLayer();
  void HandleCounts(int layer, const DemandStatistics& statistics);
  // Returns whether one was running.
  bool StopFullSearch();
  void StartSearch(int layer, SearchEffort effort, DemandStatistics statistics);
  void StartComputation(std::shared_ptr<Computation> computation, ComputeFunction compute);
  void FinishComputation();
  void FinishChange(Time now);
  void RequestNextChange();

  const ClusterState& state_;
  DemandCollector& collector_;
  RebalancerHost& host_;
  SplitMix random_;
  std::vector<Layer> layers_;
  bool has_refusals_ = false;  // Since the last repair began.
  bool is_collecting_ = false;
  std::optional<Search> next_search_;
  std::shared_ptr<Computation> computation_;
  std::map<int, HostLists> targets_;  // Per layer, until its changes are complete.
  std::optional<std::uint64_t> request_id_;
  Time next_check_time_{};
  Time next_change_time_{};
  Time deadline_ = kNever;
};

}  // namespace hulmesh
