#pragma once

#include <atomic>
#include <memory>

#include "client/memory_pool.h"
#include "client/node_session.h"

namespace hulmesh::internal {

[[nodiscard]] std::uint64_t GenerateGroupId();
[[nodiscard]] ResultExpired MakeExpiredError(const CallId& key);

// The requests that any node of this host can answer. Each one moves on to another node if its node
// dies or stalls, and throws Unavailable when its limits expire. Thread-safe.
class ClusterRequests {
 public:
  explicit ClusterRequests(StateDirectory state_directory);

  [[nodiscard]] ClusterStatus GetStatus(const RequestLimits& limits);
  [[nodiscard]] PlacementRows GetPlacement(const RequestLimits& limits);
  void ApplyPlacement(const PlacementRows& rows, const RequestLimits& limits);
  void Release(StepId step, const RequestLimits& limits);
  [[nodiscard]] bool IsAnyNodeServing(std::span<const MachineId> machines,
                                      const RequestLimits& limits) const;
  // Returns the sequence after the latest step of `group` that a node knows. Has no side effect.
  [[nodiscard]] std::uint32_t GetNextSequence(std::uint64_t group, const RequestLimits& limits);
  // Waits for the outcome, also while no node is running. Throws ResultExpired.
  [[nodiscard]] Outcome QueryOutcome(const StepTicket& ticket, const RequestLimits& limits);
  // Throws as Client::Fetch does. If `expected` is not null, the step is known to be committed with
  // that result.
  [[nodiscard]] RankOutput Fetch(StepId step, MachineId rank, const RankResult* expected,
                                 int hidden_size, MemoryPool& pool, const RequestLimits& limits);

 private:
  [[nodiscard]] NodeSession OpenSession(std::uint64_t group, const RequestLimits& limits);
  // Calls `attempt` with one node after another until it returns true.
  void RepeatAttempts(const char* description, const RequestLimits& limits,
                      const std::function<bool(NodeSession& session)>& attempt);
  template <typename Reply, typename Request>
  Reply SendRequest(const Request& request, const char* description, Timeout idle_timeout,
                    const RequestLimits& limits);

  const StateDirectory state_directory_;
  const std::vector<MachineId> machines_;

  std::atomic<MachineId> first_machine_ = 0;  // Where the search for a node starts.
};

// Sleeps for the interval between two attempts, unless `limits` expire earlier.
void SleepBeforeRetry(const RequestLimits& limits);

}  // namespace hulmesh::internal
