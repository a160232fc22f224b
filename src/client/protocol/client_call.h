#pragma once

#include <exception>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/client_messages.h"
#include "protocol/cluster_status.h"

namespace hulmesh {

// Bounds the sum of CallDescription::byte_count over the calls in flight, unless there is only one.
inline constexpr std::size_t kWindowBytes = 64 << 20;

// What a ClientSession needs to know about a call. The rows stay with the SessionHost.
struct CallDescription {
  std::uint16_t layer = 0;
  bool is_two_call = false;
  DispatchDtype dtype = DispatchDtype::kBf16;
  std::uint64_t label = 0;
  Duration timeout{};
  std::size_t byte_count = 0;  // Its share of kWindowBytes.
  // If not empty, the call only fails its step, and the caller has had its exception.
  std::string rejection;
  CallRole role = CallRole::kOrdinary;
  std::uint16_t min_rank_count = 0;
};

// One rank's part of a call.
struct CallRank {
  enum class State : std::uint8_t {
    kUnsent,
    kSent,      // The rank's present connection has it.
    kOrphaned,  // Its node may have had it, but sends nothing more.
    kExcluded,  // It is never sent.
  };

  State state = State::kUnsent;
  bool is_dispatched = false;  // Its DispatchComplete has arrived.
  bool is_verified = false;    // Its rows are the committed ones.
  bool is_fetching = false;
  std::optional<std::uint64_t> digest;  // Of its rows, once the host has all of them.
  Epoch seal_epoch = 0;
  std::uint64_t seal_digest = 0;
};

// One call of a client. A SessionHost derives from it to add the rows, and only reads the rest.
class ClientCall {
 public:
  ClientCall() = default;
  ClientCall(const ClientCall&) = delete;
  ClientCall& operator=(const ClientCall&) = delete;
  virtual ~ClientCall() = default;

  // Returns whether the caller gets rows of the rank. Requires `has_outputs`.
  [[nodiscard]] bool HasRows(std::size_t rank_index) const {
    return is_complete ? ranks[rank_index].is_verified : ranks[rank_index].digest.has_value();
  }

  CallDescription description;
  std::uint64_t serial = 0;  // Counts the calls of the client from 1.
  std::optional<CallId> id;
  std::vector<CallRank> ranks;     // In the order of the client's ranks.
  std::optional<Outcome> outcome;  // In a non-durable job it is the client's, and has kNoStep.

  // Each implies the earlier ones, and stays set. With `has_outputs`, the host must stop using the
  // caller's memory. `is_complete` without `error` is the acknowledgement.
  bool is_dispatched = false;
  bool has_outputs = false;
  bool is_complete = false;
  std::exception_ptr error;  // One of the exceptions of hulmesh/types.h.

  Time admission_time{};  // At which the window let it pass.
  Time first_notice_time{};
  Time last_notice_time{};
  bool is_combined = false;
  bool is_discarded = false;

  [[nodiscard]] bool IsWithdrawn() const { return is_withdrawn_; }
  [[nodiscard]] bool HasFailed() const { return failed_step_.has_value(); }  // With StepFailed.
  [[nodiscard]] bool IsDecided() const { return is_decided_; }
  // Returns whether its outcome waits for the caller's Combine, or may wait for that of a peer
  // which has kept the handle that the caller has discarded.
  [[nodiscard]] bool AwaitsCombine(bool has_peers) const {
    return description.is_two_call && !is_combined && (has_peers || !is_discarded) && !is_complete;
  }

 private:
  friend class CallDecider;
  friend class CallNumbering;
  friend class CallQueue;
  friend class ClientSession;
  friend class UnreportedErrors;

  // How many ranks are in each condition, so that no message costs a pass over the ranks.
  struct RankCounts {
    int unsent = 0;
    int sent = 0;
    int dispatched = 0;
    int undispatched = 0;  // Unsent, or sent and still without its DispatchComplete.
    int without_rows = 0;  // Not excluded, and without a `digest`.
    int orphaned_without_rows = 0;
  };

  void CountRank(const CallRank& rank, int sign) {
    const int is_unsent = rank.state == CallRank::State::kUnsent ? sign : 0;
    const int is_sent = rank.state == CallRank::State::kSent ? sign : 0;
    counts_.unsent += is_unsent;
    counts_.sent += is_sent;
    counts_.dispatched += rank.is_dispatched ? sign : 0;
    counts_.undispatched += rank.is_dispatched ? 0 : is_unsent + is_sent;
    counts_.without_rows += rank.state != CallRank::State::kExcluded && !rank.digest ? sign : 0;
    counts_.orphaned_without_rows +=
        rank.state == CallRank::State::kOrphaned && !rank.digest ? sign : 0;
  }
  template <typename Update>
  void UpdateRank(std::size_t rank_index, Update update) {
    CountRank(ranks[rank_index], -1);
    update(ranks[rank_index]);
    CountRank(ranks[rank_index], 1);
  }
  void SetRankState(std::size_t rank_index, CallRank::State state) {
    UpdateRank(rank_index, [&](CallRank& rank) { rank.state = state; });
  }

  RankCounts counts_;
  Time deadline_ = kNever;
  Time cluster_deadline_ = kNever;  // At which the root fails the step; before `deadline_`.
  Time wait_start_{};               // Of its latest advance.
  std::string cancellation_;        // Sent as the rejection to the ranks that do not have the call.
  std::optional<Failure> failure_;  // From the outcome, a RejectionNotice or the client's join.
  std::optional<StepId> failed_step_;  // Set if `error` is a StepFailed.
  FailureCode failed_code_{};          // Of that StepFailed. The outcome may have another one.
  std::uint64_t delivery_count_ = 0;   // Of the exceptions that had reached the caller before it.
  bool is_withdrawn_ = false;          // The caller has rejected or cancelled it.
  bool is_error_delivered_ = false;
  bool is_result_delivered_ = false;    // Or its early outputs.
  bool needs_delivery_ = false;         // For its receipts. See CallQueue::WithholdReceipts.
  bool has_withheld_receipts_ = false;  // It has retired without them.
  bool is_admitted_ = false;            // By the window.
  bool is_sent_ = false;                // To at least one node.
  bool is_decided_ = false;             // It has an outcome, or never gets one.
  bool is_abandoned_ = false;           // Its job has ended without it.
  bool is_outcome_missed_ = false;      // As OutcomeExpired::is_unreachable.
  bool is_outcome_unknown_ = false;     // `error` is an OutcomeUnknown.
  bool has_node_timeout_ = false;       // It is discarded, and its nodes have been sent a Combine.
  bool is_stale_ = false;               // The client has had to join again since it made the call.
  bool is_running_ = false;             // A row or a seal shows that the job has started it.
  std::uint64_t query_generation_ = 0;  // Of the connection on which its outcome was asked for.
  bool is_query_forcing_ = false;

  // The latest calls whose exception, and StepFailed, had reached the caller before this call.
  std::shared_ptr<const ClientCall> error_call_;
  std::shared_ptr<const ClientCall> failed_call_;
  CallIndex error_end_index_ = 0;
  CallIndex failed_end_index_ = 0;
  // The same for an OutcomeUnknown that the caller had not resolved.
  std::shared_ptr<const ClientCall> unresolved_call_;
  CallId queried_id_;  // The same for a retired call.
  CallIndex unresolved_end_index_ = 0;

  // Of a non-durable call.
  std::uint16_t open_call_count_ = 0;   // As in the Submit of all ranks.
  LogPosition start_position_ = 0;      // The `min_start_position` of those Submits.
  std::optional<Failure> own_failure_;  // The first that a node or the client has found.
  NonDurableTotals totals_;             // Of the ranks that have finished, with the longest time.
  LogPosition min_start_position_ = 0;  // From the CallEnded with that failure.
};

using CallPointer = std::shared_ptr<ClientCall>;

}  // namespace hulmesh
