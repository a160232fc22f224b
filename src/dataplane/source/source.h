#pragma once

#include <map>
#include <memory>
#include <optional>

#include "dataplane/api/step_progress.h"
#include "dataplane/relay/relay.h"
#include "dataplane/relay/shard_context.h"
#include "dataplane/source/attempt_table.h"

namespace hulmesh {

// One shard's tokens of this rank in one call. It sends them at the router's pace, and stores and
// returns their results. Each epoch starts a new round with the tokens that are neither finished
// nor in flight. A token's latest attempt is replaced if it may be lost, or if it crosses an
// unresponsive link or worker. The derived types choose the hosts, and handle their answers.
class Source {
 public:
  Source(const Source&) = delete;
  Source& operator=(const Source&) = delete;
  virtual ~Source();

  [[nodiscard]] virtual shard_event::SourceProgress DescribeProgress() const;
  // Returns the workers that the tokens wait for to connect or to load.
  [[nodiscard]] virtual MachineSet FindLoadingHosts() const = 0;
  // Returns CallWait::awaited_hosts.
  [[nodiscard]] virtual MachineSet FindAwaitedHosts() const { return {}; }
  virtual void HandleBarrier() {}
  virtual void HandleSnapshotChanged() {}
  void HandleLinksChanged();
  // Sends the tokens that wait for a busy worker to other replicas.
  void HandleBusyHostsChanged();
  void HandleAllRows();
  // Reports the first failure. The source then ends.
  void Fail(decltype(shard_event::SourceFailed::cause) cause);

  // True if the source takes the answers for the tokens that were started on `relay`.
  [[nodiscard]] bool IsSendingThrough(const Relay& relay) const;
  // These have the contracts of the RelayListener methods, for such a relay.
  virtual void HandleTokenComplete(std::uint32_t handle,
                                   std::span<const UnavailableSlots> unavailable,
                                   std::span<const PartialSumView> sums) = 0;
  virtual void HandleTokenDelivered(std::uint32_t /*handle*/, const Delivery& /*delivery*/) {}

  [[nodiscard]] const StepTag& GetTag() const { return tag_; }
  // Requires that the source is not over. `relay` must last until EndEpoch.
  void BeginRound(Relay& relay, shard_command::BeginRound command);
  virtual void EndEpoch();

  // The source adds its call to ShardContext::woken_calls when one of these three becomes true.
  [[nodiscard]] bool HasEnded() const { return has_failed_ || unfinished_count_ == 0; }
  [[nodiscard]] bool HasRetries() const { return IsRunning() && !round_->retries.empty(); }
  [[nodiscard]] bool HasNewTokens() const;
  // Requires HasEnded. Frees the input and leaves the window; the source is then *over*.
  void Close();
  // These two do a bounded amount of work, which is due at the times that the next two return.
  void SendRetries();
  void SendNewTokens();
  [[nodiscard]] Time GetNextRetryTime() const;
  [[nodiscard]] Time GetNextSendTime() const;
  // The window takes no new token of the job's later calls before this time.
  [[nodiscard]] Time GetLaterCallsOpenTime() const {
    return window_->GetLaterCallsOpenTime(&SendWindow::TokenCounts::pending_count,
                                          GetWindowTokenCount());
  }
  [[nodiscard]] const std::shared_ptr<SendWindow>& GetWindow() const { return window_; }
  [[nodiscard]] std::optional<PlacementVersion> GetPlacementVersion() const;
  [[nodiscard]] std::optional<StepProgress> GetProgress() const;

 protected:
  using Attempt = AttemptTable::Attempt;
  using Stage = AttemptTable::Stage;

  Source(ShardContext& context, shard_command::OpenSource command,
         std::shared_ptr<SendWindow> window);

  // Adds the constraints of the mode to the request for a round's `token_indexes`. Its spans must
  // stay valid until EndEpoch.
  virtual void ConstrainRound(std::span<const std::uint32_t> /*token_indexes*/,
                              BatchRequest& /*request*/) {}
  // Must lead to SendAttempt, ScheduleResend or FinishToken. It may take the paths of `route`.
  virtual void HandleRoutedToken(std::uint32_t token_index, TokenRoute& route) = 0;
  // Sends a token again, at the time that ScheduleResend has set.
  virtual void RetryToken(std::uint32_t token_index) = 0;
  // Routes a further attempt of a token that is in flight, around the suspects where it can.
  virtual void RouteHedge(std::uint32_t token_index, TokenRoute& route) = 0;
  // A round has begun, or the table's pending count has become or ceased to be 0.
  virtual void HandlePendingChanged() {}

  [[nodiscard]] ShardContext& GetContext() const { return context_; }
  [[nodiscard]] bool IsFinished(std::uint32_t token_index) const {
    return !is_unfinished_[token_index];
  }
  [[nodiscard]] const AttemptTable& GetAttempts() const { return attempts_; }
  Attempt RemoveAttempt(std::uint32_t handle) { return attempts_.RemoveAttempt(handle); }
  // The backup paths and the placement of an earlier epoch may no longer exist.
  [[nodiscard]] bool IsOfThisEpoch(const Attempt& attempt) const {
    return IsRunning() && attempt.epoch == round_->relay->GetTag().epoch;
  }
  [[nodiscard]] const BackupPaths& GetBackupPaths(const Attempt& attempt) const;
  void SetStage(std::uint32_t token_index, Stage stage);
  // Between two rounds, the token waits for the next one instead.
  void ScheduleResend(std::uint32_t token_index, Duration delay = {});
  // The same, for a host that is not ready yet. Doubles `delay`.
  void ScheduleRetry(std::uint32_t token_index, Duration& delay);
  // The same, for the awaited attempt if a machine has dropped a part of it. Shrinks the window.
  void HandleDroppedAttempt(const Attempt& attempt);
  // Requires an unfinished token, but no round.
  void FinishToken(std::uint32_t token_index, SlotMask refused_slots,
                   std::span<const PartialSumView> sums, const BackupPaths& backup_paths);
  // True while tokens can be sent. The following methods require it.
  [[nodiscard]] bool IsRunning() const { return round_ != nullptr && !has_failed_; }
  [[nodiscard]] std::uint32_t GetTokenCount() const { return batch_->GetTokenCount(); }
  [[nodiscard]] std::span<const ExpertId> GetExpertIds(std::uint32_t token_index) const {
    return batch_->GetExpertIds(token_index);
  }
  [[nodiscard]] bool IsLongStep() const;
  [[nodiscard]] Time GetWorkerDeadline() const { return worker_deadline_; }
  // True if the router has returned each token of this round.
  [[nodiscard]] bool AreTokensRouted() const;
  // Returns the request for a retry, on the current placement.
  [[nodiscard]] BatchRequest MakeRetryRequest(std::uint32_t token_index) const;
  // The relay may call HandleTokenComplete or HandleTokenDelivered before this returns.
  void SendAttempt(std::uint32_t token_index, TokenRoute& route);
  void MarkChanged() { context_.changed_calls.push_back(tag_.GetCall()); }

 private:
  // The sending of tokens in one epoch.
  struct Round {
    Relay* relay = nullptr;
    Time start_time{};
    std::uint32_t unfinished_count = 0;  // At the start.
    PlacementVersion placement_version = 0;
    std::vector<std::uint32_t> token_indexes;  // Maps the router's indexes to the client's.
    std::vector<ExpertId> expert_ids;
    std::vector<MachineId> backup_holders;
    std::vector<std::uint16_t> announced_counts;  // As in EncodeRoute.
    std::unique_ptr<BatchRouter> router;
    std::size_t routed_count = 0;
    std::uint32_t first_token_count = 0;  // Those that had their rows at the start.
    std::multimap<Time, std::uint32_t> retries;
  };

  [[nodiscard]] bool IsOver() const { return batch_ == nullptr; }
  void RequestPoll() { context_.woken_calls.push_back(id_.call); }
  // Like SetStage, but without HandlePendingChanged.
  void UpdateStage(std::uint32_t token_index, Stage stage);
  // Returns the size of the job's window while no attempts are dropped.
  [[nodiscard]] std::size_t GetWindowTokenCount() const;
  // Returns the time from which the window takes a new token.
  [[nodiscard]] Time GetWindowOpenTime() const;
  // True while a one-call round has only tokens left whose rows have not arrived. It then needs no
  // placement, so that a paused client delays no change of that.
  [[nodiscard]] bool IsAwaitingRows() const;
  // Returns the tokens whose latest attempt precedes `epoch` and may have lost a record.
  [[nodiscard]] std::vector<std::uint32_t> ListLostTokens(Epoch epoch) const;
  // True if a one-call token with this route needs the worker of one of `machines`.
  [[nodiscard]] bool NeedsWorker(const TokenRoute& route, const MachineSet& machines) const;
  // True if the route has an unresponsive link, or a worker that it needs is unresponsive or busy.
  [[nodiscard]] bool IsBlocked(const TokenRoute& route) const;
  [[nodiscard]] bool ReachesSuspect(const TokenRoute& route) const;
  void ReturnResult(const TokenResult& result);
  void FlushClientOutput(ByteView row = {});

  ShardContext& context_;
  const SourceId id_;
  const StepTag tag_;
  const ConnectionId connection_;
  const Time worker_deadline_;
  std::shared_ptr<const SourceBatch> batch_;
  std::uint32_t row_count_;          // As in OpenSource.
  std::vector<bool> is_unfinished_;  // By token index; false for those of other shards.
  std::uint32_t unfinished_count_;
  const std::uint32_t other_token_count_;  // Of the batch, on other shards.
  std::uint32_t refused_count_ = 0;
  std::uint64_t digest_ = 0;
  AttemptTable attempts_;
  std::uint32_t admitted_attempt_count_ = 0;
  std::shared_ptr<SendWindow> window_;  // Until the source is over.
  const SendWindow::Calls::iterator window_call_;
  bool has_failed_ = false;
  std::unique_ptr<Round> round_;
  // Of the first round.
  std::optional<Epoch> first_epoch_;
  std::optional<PlacementVersion> first_placement_version_;
  Bytes client_output_;
};

}  // namespace hulmesh
