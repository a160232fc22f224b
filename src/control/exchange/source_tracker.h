#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "control/exchange/call_state.h"
#include "control/exchange/exchange_context.h"

namespace hulmesh {

// This rank's part of one call, as the control plane sees it. It takes the client's tokens, divides
// them among the shards, merges their progress, and seals the results.
class SourceTracker {
 public:
  SourceTracker(ExchangeContext& context, const SourceId& id, ConnectionId connection,
                ClientId client, Submit submit);

  // These have the contracts of the Exchange methods.
  void AppendRows(ByteView rows);
  void Start(Time worker_deadline);
  void Drop();
  void HandleBarrier();
  void HandleConnectionClosed(ConnectionId connection);
  void EndEpoch();
  [[nodiscard]] SourceState GetState() const;
  [[nodiscard]] MachineSet GetAwaitedHolders() const;

  void HandleEvent(std::size_t shard_index, const shard_event::SourceProgress& progress);
  void HandleEvent(std::size_t shard_index, const shard_event::SourceFailed& event);
  void HandleEvent(std::size_t shard_index, const shard_event::BarrierPassed& event);
  // Keeps the first failure, and stops the source.
  void Fail(Failure failure);

  [[nodiscard]] const SourceId& GetId() const { return id_; }
  [[nodiscard]] bool IsDurable() const { return tag_.IsDurable(); }
  [[nodiscard]] bool IsDropped() const { return is_dropped_; }
  [[nodiscard]] bool IsStoring() const { return phase_ == Phase::kStoring; }
  // True if Poll has nothing to do before the next Start or EndEpoch.
  [[nodiscard]] bool IsIdle() const {
    return phase_ == Phase::kStopped || phase_ == Phase::kHeld || has_sent_seal_;
  }
  [[nodiscard]] bool NeedsPoll() const;
  // Requires a serving node.
  void Poll();

 private:
  // From kStoring on, the shards have the tokens, and the store has the call's results.
  enum class Phase : std::uint8_t { kHeld, kStarted, kStoring, kStopped };

  void OpenShardSources();
  void BeginRound();
  void SendSeal();
  void Stop();
  [[nodiscard]] bool AreTokensFinished() const;
  [[nodiscard]] bool IsDelivered() const;
  [[nodiscard]] Failure DescribeWorkerConflict(const UnavailableSlots& answer) const;
  void MarkChanged() { context_.changed_calls.push_back(id_.call); }

  ExchangeContext& context_;
  const SourceId id_;
  const ConnectionId connection_;
  const ClientId client_;
  StepTag tag_;
  Time worker_deadline_{};
  std::shared_ptr<SourceBatch> batch_;  // Until the shards have all of it, or the source stops.
  Phase phase_ = Phase::kHeld;
  bool is_dropped_ = false;
  std::optional<Failure> failure_;
  std::vector<shard_event::SourceProgress> shard_progress_;  // By shard, from kStoring on.
  std::optional<Epoch> round_epoch_;  // Set once the shards have a round in this epoch.
  bool has_sent_seal_ = false;        // In this epoch.
  bool has_passed_barrier_ = false;
  MachineRanges barrier_lost_ranks_;     // Those that the barrier has not awaited.
  std::size_t barrier_shard_count_ = 0;  // The shards that have passed it.
};

}  // namespace hulmesh
