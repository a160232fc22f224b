#pragma once

#include <atomic>
#include <memory>

#include "client/library/memory_pool.h"
#include "client/library/node_session.h"
#include "protocol/demand_messages.h"

namespace hulmesh::internal {

// Returns a random number that is not 0.
[[nodiscard]] std::uint64_t GenerateId();

struct FetchedResults {
  RankOutput output;
  FetchReply reply;
};

// The requests that any node of this host can answer. Each one moves on to another node if its node
// dies or stalls, and throws Unavailable when its limits expire. Thread-safe.
class ClusterRequests {
 public:
  explicit ClusterRequests(StateDirectory state_directory);

  [[nodiscard]] ClusterStatus GetStatus(const RequestLimits& limits);
  // Asks the node that has answered last, which may have been evicted.
  [[nodiscard]] PlacementReply GetPlacement(const RequestLimits& limits,
                                            bool is_before_drain = false);
  // Asks a node that has just confirmed its state through the log.
  [[nodiscard]] PlacementRows GetConfirmedPlacement(const RequestLimits& limits);
  void SetDrained(const MachineSet& machines, bool is_drained, const RequestLimits& limits);
  void SetStoppable(const MachineSet& machines, bool is_stoppable, const RequestLimits& limits);
  void ChangeSettings(const SettingOverrides& changes, const RequestLimits& limits);
  [[nodiscard]] DemandStatistics GetDemand(int layer, const RequestLimits& limits);
  // Returns false if `basis` is outdated. Throws as Client::ApplyPlacement does.
  bool ApplyPlacement(const PlacementRows& rows, const RequestLimits& limits,
                      const std::optional<PlacementBasis>& basis = {}, bool is_for_drain = false,
                      bool is_repair = false);
  void Release(StepId step, const RequestLimits& limits, std::uint64_t step_count = 1);
  [[nodiscard]] std::vector<StoredStep> ListResults(StepId first_step, const RequestLimits& limits);
  // Waits for the outcome, also while no node is running, and has a call that no machine has in
  // flight recorded as failed. Throws ResultExpired or ResultUnreachable.
  // Returns std::nullopt if the call of `client` gets no step.
  [[nodiscard]] std::optional<Outcome> QueryOutcome(const CallId& call, const StepTicket& ticket,
                                                    const RequestLimits& limits);
  // Throws as Client::Fetch does. With `is_committed`, it waits for a node that knows the outcome.
  [[nodiscard]] FetchedResults Fetch(StepId step, MachineId rank, bool is_committed,
                                     int hidden_size, MemoryPool& pool,
                                     const RequestLimits& limits);
  // From now on, the nodes of any other cluster reject the requests. The first Welcome does the
  // same.
  void SetClusterId(ClusterId cluster) { cluster_ = cluster; }
  [[nodiscard]] NodeSession OpenSession(const RequestLimits& limits);
  [[nodiscard]] const std::vector<MachineId>& GetLocalMachines() const { return machines_; }

 private:
  // Calls `attempt` with one node after another until it returns true.
  void RepeatAttempts(const char* description, const RequestLimits& limits,
                      const std::function<bool(NodeSession& session)>& attempt);
  template <typename Reply, typename Request>
  Reply SendRequest(const Request& request, const char* description, Timeout idle_timeout,
                    const RequestLimits& limits);

  const StateDirectory state_directory_;
  const std::vector<MachineId> machines_;

  std::atomic<ClusterId> cluster_ = 0;
  std::atomic<MachineId> first_machine_ = 0;  // Where the search for a node starts.
};

}  // namespace hulmesh::internal
