#pragma once

#include "client_protocol/client_call.h"
#include "protocol/client_messages.h"

namespace hulmesh {

// Gives each call its index in the job, and the failures that its caller had noticed. The rules,
// and why ranks stay paired under them, are in journal/jobs-and-pairing.md.
class CallNumbering {
 public:
  // Records what the caller has noticed so far. Calls pass here, and then AssignId, in their order.
  void BeginCall(ClientCall& call) const;
  // False while the client has no job, joins, skips, or has not told its caller about its join.
  [[nodiscard]] bool CanAssignId() const { return mode_ == Mode::kNumbered && !is_join_unnoticed_; }
  void AssignId(ClientCall& call);
  void RecordErrorDelivery(const CallPointer& call);

  // Returns whether the calls that have an id are now stale.
  [[nodiscard]] bool HandleAttachReply(const AttachReply& reply);
  void HandleRankState(const RankState& state);
  // Counts all failures as noticed. With `skips`, no call gets an id until the job starts again.
  void NoticeAllFailures(bool skips);
  void NoticeJoin() { is_join_unnoticed_ = false; }

  // Returns the failure with which every call ends until the caller has noticed it, or nullptr.
  [[nodiscard]] const JoinFailure* FindUnnoticedJoin() const {
    return is_join_unnoticed_ && join_failure_ ? &*join_failure_ : nullptr;
  }
  [[nodiscard]] bool IsJoining() const { return mode_ == Mode::kJoining; }
  [[nodiscard]] bool IsSkipping() const { return mode_ == Mode::kSkipping; }
  [[nodiscard]] JobId GetJob() const { return job_; }
  [[nodiscard]] JobId GetAttachJob() const { return is_newcomer_ ? 0 : job_; }
  [[nodiscard]] CallIndex GetNextIndex() const { return next_index_; }

 private:
  enum class Mode : std::uint8_t { kWithoutJob, kNumbered, kJoining, kSkipping };

  // Continues at `index`, and counts all earlier calls as noticed.
  void ContinueAt(CallIndex index);

  Mode mode_ = Mode::kWithoutJob;
  JobId job_ = 0;
  bool is_newcomer_ = true;  // It has never been active in `job_`.
  CallIndex next_index_ = 0;
  CallIndex noticed_end_index_ = 0;
  std::shared_ptr<const ClientCall> error_call_;
  std::shared_ptr<const ClientCall> failed_call_;

  bool is_join_unnoticed_ = false;
  std::optional<JoinFailure> join_failure_;  // Of the latest join, once it is known.
};

}  // namespace hulmesh
