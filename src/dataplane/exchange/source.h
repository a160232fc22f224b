#pragma once

#include <memory>
#include <optional>

#include "dataplane/exchange/call_state.h"
#include "dataplane/exchange/exchange_context.h"
#include "dataplane/exchange/relay.h"
#include "dataplane/exchange/source_batch.h"
#include "dataplane/exchange/step_progress.h"

namespace hulmesh {

// This rank's part of one call: it takes the client's tokens, sends them at the router's pace, and
// stores and returns their results. A finished token stands; each epoch starts a new round with the
// others. The derived types decide what happens while a token is in flight.
class Source {
 public:
  Source(const Source&) = delete;
  Source& operator=(const Source&) = delete;
  virtual ~Source() = default;

  // These have the contracts of the Exchange methods.
  void AppendRows(ByteView rows);
  void Start(Time worker_deadline);
  [[nodiscard]] virtual SourceState GetState() const;
  [[nodiscard]] virtual CallWait DescribeWait() const;
  virtual void HandleBarrier() {}
  virtual void HandleRegistryChanged() {}
  // Frees the input and the results. The answers for tokens in flight are then ignored.
  void Drop();
  // Keeps the first failure. The source stops in the next Poll.
  void Fail(Failure failure);

  // True if the source takes the answers for the tokens that were started on `relay`.
  [[nodiscard]] bool IsSendingThrough(const Relay& relay) const {
    return IsRunning() && round_->relay == &relay;
  }
  // These have the contracts of the RelayListener methods, for such a relay.
  virtual void HandleTokenComplete(std::uint32_t handle,
                                   std::span<const UnavailableSlots> unavailable,
                                   std::span<const PartialSumView> sums) = 0;
  virtual void HandleTokenDelivered(std::uint32_t /*handle*/, const Delivery& /*delivery*/) {}

  [[nodiscard]] bool IsDropped() const { return is_dropped_; }
  [[nodiscard]] ConnectionId GetConnection() const { return connection_; }
  [[nodiscard]] const StepTag& GetTag() const { return tag_; }
  // True if the source has tokens to send, and has not had a relay in this epoch.
  [[nodiscard]] bool CanBeginRound() const;
  // `relay` must last until EndEpoch.
  void BeginRound(Relay& relay);
  virtual void EndEpoch();

  // True if Poll has nothing to do before the next Start, Fail or EndEpoch.
  [[nodiscard]] bool IsIdle() const;
  // Does a bounded amount of work. Requires a serving node.
  void Poll();
  [[nodiscard]] Time GetNextDeadline() const;
  [[nodiscard]] std::optional<PlacementVersion> GetPlacementVersion() const;
  [[nodiscard]] std::optional<StepProgress> GetProgress() const;

 protected:
  Source(ExchangeContext& context, const CallId& call, ConnectionId connection, ClientId client,
         Submit submit);

  // Adds the constraints of the mode to the request for a round's `token_indexes`. Its spans must
  // stay valid until EndEpoch.
  virtual void ConstrainRound(std::span<const std::uint32_t> /*token_indexes*/,
                              BatchRequest& /*request*/) {}
  [[nodiscard]] virtual bool IsWindowOpen() const { return true; }
  // Must lead to SendToken or FinishToken. It may take the backup paths of `route`.
  virtual void HandleRoutedToken(std::uint32_t token_index, TokenRoute& route) = 0;
  // Sends a token again, at the time that ScheduleRetry has set.
  virtual void RetryToken(std::uint32_t token_index) = 0;

  [[nodiscard]] ExchangeContext& GetContext() const { return context_; }
  // True while the answers for tokens in flight matter. The following methods require it.
  [[nodiscard]] bool IsRunning() const { return round_ != nullptr && !failure_; }
  [[nodiscard]] std::uint32_t GetTokenCount() const { return token_count_; }
  [[nodiscard]] std::span<const ExpertId> GetExpertIds(std::uint32_t token_index) const {
    return batch_->GetExpertIds(token_index);
  }
  [[nodiscard]] Duration GetExpectedDuration() const {
    return round_->router->GetExpectedDuration();
  }
  [[nodiscard]] Time GetWorkerDeadline() const { return worker_deadline_; }
  // True if the router has returned each token of this round.
  [[nodiscard]] bool AreTokensRouted() const;
  // Returns the request for a retry, on the current placement.
  [[nodiscard]] BatchRequest MakeRetryRequest(std::uint32_t token_index) const;
  void ScheduleRetry(std::uint32_t token_index, Duration delay);
  // The relay may call HandleTokenComplete or HandleTokenDelivered before this returns.
  void SendToken(std::uint32_t handle, std::uint32_t token_index, std::span<const RouteNode> nodes);
  void FinishToken(std::uint32_t token_index, SlotMask refused_slots,
                   std::span<const PartialSumView> sums, const BackupPaths& backup_paths);
  void MarkChanged() { context_.changed_calls.push_back(tag_.GetCall()); }

 private:
  // From kStoring on, the store has the call's results.
  enum class Phase : std::uint8_t { kHeld, kStarted, kStoring, kStopped };

  // The sending of the unfinished tokens in one epoch.
  struct Round {
    Relay* relay = nullptr;
    Time start_time{};
    PlacementVersion placement_version = 0;
    std::vector<std::uint32_t> token_indexes;  // Maps the router's indexes to the client's.
    std::vector<ExpertId> expert_ids;
    std::vector<MachineId> backup_holders;
    std::vector<std::uint16_t> announced_counts;  // As in EncodeRoute.
    std::unique_ptr<BatchRouter> router;
    std::size_t routed_count = 0;
    std::multimap<Time, std::uint32_t> retries;
  };

  void AdmitBatch(Submit submit);
  void BeginResults();
  void SendDueTokens();
  [[nodiscard]] bool CanSeal() const;
  void SendSeal();
  void FlushClientOutput();
  void Stop();
  void ReleaseInput();

  ExchangeContext& context_;
  const ConnectionId connection_;
  const ClientId client_;
  const std::uint32_t token_count_;
  StepTag tag_;
  Time worker_deadline_{};
  std::unique_ptr<SourceBatch> batch_;  // Until the tokens are finished, or the source stops.
  MemoryReservation memory_{context_.memory};  // For the rest of the batch and of its results.
  std::vector<bool> is_finished_;              // Padding is finished from the start.
  std::uint32_t unfinished_count_ = 0;
  Phase phase_ = Phase::kHeld;
  bool is_dropped_ = false;
  bool has_sent_seal_ = false;  // In this epoch.
  std::optional<Failure> failure_;
  std::unique_ptr<Round> round_;
  std::optional<PlacementVersion> first_placement_version_;  // Of the first round.
  Bytes client_output_;
};

}  // namespace hulmesh
