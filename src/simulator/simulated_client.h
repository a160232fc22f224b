#pragma once

#include <deque>
#include <map>
#include <optional>

#include "simulator/simulated_requester.h"

namespace hulmesh {

// The end of one call, as its client sees it.
struct CallResult {
  CallId key;
  std::optional<Outcome> outcome;  // Empty if it was older than the cluster's history.
  // For the client's ranks that the outcome includes, unless their fetch failed.
  std::map<MachineId, ReceivedRows> outputs;
};

// Supplies the inputs of simulated clients and observes what they get.
class ClientDelegate {
 public:
  virtual ~ClientDelegate() = default;

  // Called for each transmission. The result must not change while the call is open.
  virtual const RankInput& GetInput(const CallId& key, MachineId rank) = 0;
  virtual void HandleResultRow(const CallId& /*key*/) {}
  virtual void HandleNotice(const Outcome& /*outcome*/) {}
  // Stands for the client's knowledge that the other processes of its group have moved on.
  [[nodiscard]] virtual bool IsDecided(const CallId& key) const = 0;
  // Calls end in order.
  virtual void HandleCallEnd(CallResult result) = 0;
};

// One process of a client group. Like the client library, it submits again after a reconnection,
// fetches rows that it has missed, and queries an outcome that does not arrive.
class SimulatedClient {
 public:
  // The references must outlive the client.
  SimulatedClient(SimulatedCluster& cluster, SimulatedRequester& requester,
                  ClientDelegate& delegate, std::uint64_t group, MachineSet world,
                  const std::vector<MachineId>& ranks);

  void StartCall(Duration timeout);
  // Tells the node of `rank` that its results may expire.
  void SendReceipt(MachineId rank, StepId step);

  [[nodiscard]] std::uint32_t GetNextSequence() const { return next_sequence_; }
  [[nodiscard]] std::size_t GetOpenCallCount() const { return calls_.size(); }
  [[nodiscard]] std::map<MachineId, NodeConnection>& GetConnections() { return connections_; }

  // The probability that a connection breaks in the middle of a submission.
  double upload_failure_probability = 0;

 private:
  struct Call {
    Time deadline{};
    StepId earliest_step = 0;
    bool is_decided = false;
    bool is_collected = false;  // No more rows are awaited from the ranks' own nodes.
    std::size_t fetch_count = 0;
    MachineSet notified_ranks;
    std::map<MachineId, Bytes> held_replies;  // Two-call mode, until the barrier.
    CallResult result;
  };

  [[nodiscard]] Call* FindCall(std::uint32_t sequence);
  void SendSubmission(Call& call, NodeConnection& connection);
  void HandleMessage(MachineId rank, const ClientMessageView& message);
  void HandleTwoCallMessage(MachineId rank, const ClientMessageView& message);
  void WatchCall(std::uint32_t sequence);
  void DecideCall(std::uint32_t sequence, const std::optional<Outcome>& outcome);
  void CollectResultsIfDelivered(Call& call);
  void CollectResults(std::uint32_t sequence);
  void EndCalls();

  SimulatedCluster& cluster_;
  Scheduler& scheduler_;
  SimulatedRequester& requester_;
  ClientDelegate& delegate_;
  const std::uint64_t group_;
  const MachineSet world_;
  std::map<MachineId, NodeConnection> connections_;
  std::map<std::uint32_t, Call> calls_;
  std::uint32_t next_sequence_ = 0;
  // Peers may have decided later calls of this group before this client has started them.
  StepId next_earliest_step_ = 0;
};

}  // namespace hulmesh
