#include "client/protocol/client_session.h"

#include "protocol/limits.h"

namespace hulmesh {
namespace {

using std::chrono::milliseconds;
using Availability = RankAttachments::Availability;

// After this long with only some ranks' DispatchComplete, it checks that the others are members.
constexpr milliseconds kPartialDispatchPeriod{200};
// While its caller polls behind a discarded dispatch, it has the root look for paused peers.
constexpr milliseconds kPauseCheckInterval{1000};

}  // namespace

ClientSession::ClientSession(SessionOptions options, SessionHost& host)
    : options_(std::move(options)),
      host_(host),
      has_peers_(options_.HasPeers()),
      ranks_(options_, host),
      spare_(options_, host),
      calls_(options_, host, ranks_, errors_) {}

Time ClientSession::Poll(Time now) {
  if (!std::exchange(has_input_, false) && now < next_poll_time_) return next_poll_time_;
  FollowRankStates();
  // A join lasts until the peers' next call, and a worker must not wait for it to serve a rank.
  if (numbering_.IsJoining() && options_.client.serves_experts && ranks_.HasUnattachedRank())
    ranks_.DetachAll();
  ReleaseLostRanks();
  if (ranks_.NeedsAttach(numbering_.IsJoining(), now)) {
    const auto unsent = std::ranges::find_if(calls_.GetCalls(), [](const CallPointer& call) {
      return call->id && !call->is_sent_ && !call->is_decided_;
    });
    // The log has no call of a non-durable job.
    const CallIndex end_index = options_.is_durable ? numbering_.GetNextIndex() : 0;
    const bool has_unsent_call = options_.is_durable && unsent != calls_.GetCalls().end();
    ranks_.SendAttach(numbering_.GetAttachJob(),
                      has_unsent_call ? (*unsent)->id.value().index : end_index, end_index, now);
  }
  Time next_time = ranks_.Poll(now);
  if (ranks_.GetFatalError() || has_left_) FailAllCalls();
  NumberCalls(now);
  next_time = std::min(next_time, calls_.Poll(activity_time_, now));
  SendSkips(now);
  SendCalls(now);
  next_poll_time_ = std::min(
      {next_time, QueryOutcomes(now), CheckPartialDispatches(now), ExpireBlockingDispatch(now)});
  return next_poll_time_;
}

void ClientSession::ReleaseLostRanks() {
  for (const std::size_t index : ranks_.TakeLostRanks()) {
    for (const CallPointer& call : calls_.GetCalls()) {
      if (call->ranks[index].state != CallRank::State::kSent) continue;
      call->SetRankState(index, CallRank::State::kOrphaned);
    }
  }
}

void ClientSession::FailAllCalls() {
  for (const CallPointer& call : calls_.GetCalls()) {
    call->is_withdrawn_ |= !options_.is_durable;
    if (has_left_)
      calls_.CancelCall(call, "was cancelled by closing", /*fails_step=*/!call->is_discarded);
    calls_.CompleteCall(call, ranks_.GetFatalError());
    call->is_decided_ = true;
  }
}

void ClientSession::FollowRankStates() {
  for (const std::size_t index : ranks_.TakeChangedRanks()) {
    const RankState* state = ranks_.FindState(index);
    if (state == nullptr) continue;
    sent_skip_.reset();
    if (numbering_.GetAttachJob() != 0 && state->job > numbering_.GetJob()) {
      // A late copy of the first Attach has added the rank to a later job, so its own has ended.
      ranks_.Detach(index);
    } else {
      numbering_.HandleRankState(*state);
    }
  }
}

void ClientSession::NumberCalls(Time now) {
  if (numbering_.AwaitsJoinFailure()) {
    // That failure replaces a rejection, but only at the peers' next call, which may wait for this
    // caller's Synchronize.
    for (const CallPointer& call : calls_.GetCalls())
      call->is_decided_ |= !call->id && !call->description.rejection.empty();
  }
  const JoinFailure* join = numbering_.FindUnnoticedJoin();
  // The reply may make every call with an id stale, and the job must start after all of them.
  if (join == nullptr && (!numbering_.CanAssignId() || ranks_.IsAttaching())) return;
  std::optional<CallIndex> first_open_index;
  for (const CallPointer& call : calls_.GetCalls()) {
    if (call->is_decided_) continue;
    if (call->id) {
      if (!first_open_index && !call->is_stale_) first_open_index = call->id->index;
      continue;
    }
    if (join != nullptr) {
      calls_.FailCall(call, {FailureCode::kJoin, join->message}, join->step);
      call->is_decided_ = true;
      continue;
    }
    // If the client has to join again, its job fails every call that has an index.
    if (!first_open_index) first_open_index = numbering_.GetNextIndex();
    if (has_peers_ && numbering_.GetNextIndex() >= *first_open_index + kMaxOpenCallCount) return;
    numbering_.AssignId(*call);
    if (!call->is_complete) {
      // The wait for the job's start may have used up the root's timeout.
      call->cluster_deadline_ =
          std::max(call->cluster_deadline_, now + GetRootTimeout(call->deadline_ - now));
      if (ticket_ids_.contains(call->serial)) ticket_ids_[call->serial] = call->id.value();
    }
    host_.HandleCallChanged(call);
  }
}

void ClientSession::SendSkips(Time now) {
  const bool is_joining = numbering_.IsJoining();
  if (!numbering_.IsSkipping() && !is_joining) return sent_skip_.reset();
  Skip skip{is_joining ? kJoinerSkipIndex : numbering_.GetNextIndex()};
  std::uint64_t timed_serial = 0;
  for (const CallPointer& call : calls_.GetCalls()) {
    if (call->id || call->is_decided_) continue;
    skip.has_call = true;
    if (call->cluster_deadline_ <= now) continue;
    skip.timeout_milliseconds = CallQueue::GetClusterTimeout(*call, now);
    timed_serial = call->serial;
    break;
  }
  if (sent_skip_ && sent_skip_->has_call == skip.has_call &&
      timed_serial <= sent_skip_->timed_serial)
    return;
  sent_skip_ = {skip.has_call, timed_serial};
  for (std::size_t index = 0; index < options_.ranks.size(); ++index) {
    const RankState* state = ranks_.FindState(index);
    if (state == nullptr ||
        state->status != (is_joining ? RankStatus::kJoining : RankStatus::kActive))
      continue;
    host_.SendMessage(index, EncodeClientMessage(skip));
  }
}

void ClientSession::SendCalls(Time now) {
  int call_count = 0;
  std::size_t byte_count = 0;
  // The caller, or the peers of one that has discarded it, may combine a dispatch only after the
  // next call.
  bool follows_open_dispatch = false;
  bool follows_earlier_start = false;  // An undecided non-durable call runs under that start.
  const std::deque<CallPointer>& calls = calls_.GetCalls();
  for (std::size_t position = 0; position < std::min(calls.size(), kMaxOpenCallCount); ++position) {
    const CallPointer& call = calls[position];
    if (!call->id) return;
    if (call->serial > model_change_serial_.value_or(UINT64_MAX)) {
      if (!follows_open_dispatch) return;
      model_change_serial_ = call->serial;
    }
    if (call->is_decided_) continue;
    // It would restart the job, and a late node would run the earlier call with the new model.
    if (!call->is_sent_ && follows_earlier_start) return;
    follows_earlier_start |= call->is_sent_ && call->start_position_ < calls_.GetMinStartPosition();
    if (!call->is_complete) {
      byte_count += call->description.byte_count;
      const bool has_space =
          call_count < options_.window &&
          (call_count == 0 || follows_open_dispatch || byte_count <= kWindowBytes);
      if (!call->is_admitted_ && !has_space) return AwaitAcknowledgements();
      ++call_count;
      follows_open_dispatch |= call->description.is_two_call && !call->is_combined;
    }
    if (!call->is_admitted_) {
      call->is_admitted_ = true;
      call->admission_time = call->wait_start_ = now;
    }
    if (call->counts_.unsent > 0 && (options_.is_durable || !call->is_complete))
      SendCall(call, /*is_pipelined=*/call_count > 1, now);
  }
}

void ClientSession::SendCall(const CallPointer& call, bool is_pipelined, Time now) {
  const CallDescription& description = call->description;
  const CallIndex call_index = call->id.value().index;
  const auto can_send = [&](std::size_t index) {
    return ranks_.GetAvailability(index) == Availability::kActive &&
           call_index >= ranks_.FindState(index)->begin_index;
  };
  if (!call->is_sent_) {
    if (ranks_.IsAttaching()) return;
    for (std::size_t index = 0; index < call->ranks.size() && !call->is_sent_; ++index) {
      call->is_sent_ = can_send(index);
    }
    if (!call->is_sent_) return;
    calls_.SendReceipts();
    if (!options_.is_durable) {
      const auto first = std::ranges::find_if(
          calls_.GetCalls(), [](const CallPointer& other) { return !other->is_stale_; });
      call->open_call_count_ = call_index + 1 - (*first)->id.value().index;
      call->start_position_ = calls_.GetMinStartPosition();
    }
  }
  Submit submit{
      .index = call_index,
      .layer = description.layer,
      .is_two_call = description.is_two_call,
      .dtype = description.dtype,
      .label = description.label,
      .error_end_index = call->error_end_index_,
      .failed_end_index = call->failed_end_index_,
      .timeout_milliseconds = CallQueue::GetClusterTimeout(*call, now),
      .rejection = call->cancellation_,
      .allows_delay = options_.is_durable && is_pipelined && call->serial > awaited_serial_,
      .unresolved_end_index = has_peers_ ? call->unresolved_end_index_ : 0,
      .needs_join = has_peers_ && numbering_.NeedsJoin(),
      .open_call_count = call->open_call_count_,
      .min_start_position = call->start_position_,
      .has_high_priority = options_.has_high_priority,
      .role = description.role,
      .min_rank_count = description.min_rank_count};
  for (std::size_t index = 0; index < call->ranks.size(); ++index) {
    if (call->ranks[index].state != CallRank::State::kUnsent) continue;
    if (can_send(index)) {
      call->SetRankState(index, CallRank::State::kSent);
      has_delayed_call_ |= submit.allows_delay;
      host_.SendSubmit(call, index, submit);
    } else if (call->is_stale_ || ranks_.GetAvailability(index) != Availability::kStarting) {
      call->SetRankState(index, CallRank::State::kExcluded);
      has_input_ = true;
    }
  }
}

Time ClientSession::QueryOutcomes(Time now) {
  const std::optional<std::size_t> serving_rank = ranks_.FindServingRank();
  Time next_time = has_input_ ? now : kNever;
  // Returns whether none of the client's nodes has `call` or is about to get it.
  const auto is_orphaned = [&](const ClientCall& call) {
    return call.is_sent_ ? call.counts_.sent + call.counts_.unsent == 0 : !serving_rank;
  };
  std::vector<ClientCall*> awaited_calls;
  bool is_stalled = false;
  bool follows_open_dispatch = false;
  for (const CallPointer& call : calls_.GetCalls()) {
    if (!call->is_admitted_ || call->is_decided_) continue;
    if (!is_orphaned(*call) && !is_stalled) {
      if (call->is_dispatched && call->AwaitsCombine(has_peers_)) {
        follows_open_dispatch = true;
        if (!call->is_discarded) continue;
      }
      const Time stall_time = std::max(call->wait_start_, activity_time_) + kNodeTimeout;
      is_stalled = now >= stall_time;
      if (!is_stalled) {
        next_time = std::min(next_time, stall_time);
        continue;
      }
    }
    awaited_calls.push_back(call.get());
  }
  const bool uses_spare = !awaited_calls.empty() && (is_stalled || !serving_rank);
  next_time = std::min(next_time, spare_.Poll(uses_spare, ranks_.GetClusterId(), now));
  if (awaited_calls.empty() || (uses_spare && !spare_.IsWelcomed())) return next_time;

  const std::size_t connection = uses_spare ? spare_.GetIndex() : *serving_rank;
  const std::uint64_t generation =
      uses_spare ? spare_.GetGeneration() : ranks_.GetGeneration(connection);
  // Without peers, nobody decides a call whose nodes are dead, or paused and evicted. Behind an
  // open dispatch, no outcome tells of an eviction.
  if (is_stalled && (!has_peers_ || follows_open_dispatch)) {
    next_time = std::min(next_time, QueryMembers(connection, kNodeTimeout, now));
  }
  if (!options_.is_durable) return next_time;
  // The client's own nodes may only be slower to restart than the others.
  const Time forcing_time = uses_spare ? spare_.GetServingTime() + kReconnectTimeout : kNever;
  if (!has_peers_ && now < forcing_time) next_time = std::min(next_time, forcing_time);
  for (ClientCall* call : awaited_calls) {
    // No peer's timeout decides a call of an earlier job either.
    const bool forces =
        call->id.value().job != numbering_.GetJob() ||
        (!has_peers_ && is_orphaned(*call) && (call->is_sent_ || now >= forcing_time));
    if (call->query_generation_ == generation && call->is_query_forcing_ == forces) continue;
    call->query_generation_ = generation;
    call->is_query_forcing_ = forces;
    host_.SendMessage(connection, EncodeClientMessage(OutcomeQuery{call->id.value(), forces}));
  }
  return next_time;
}

Time ClientSession::QueryMembers(std::size_t connection, Duration interval, Time now) {
  if (now >= status_request_time_ + interval) {
    status_request_time_ = now;
    host_.SendMessage(connection, EncodeClientMessage(StatusRequest{}));
  }
  return status_request_time_ + interval;
}

Time ClientSession::CheckPartialDispatches(Time now) {
  for (const CallPointer& call : calls_.GetCalls()) {
    if (call->is_dispatched || call->counts_.dispatched == 0) continue;
    const Time check_time = call->wait_start_ + kPartialDispatchPeriod;
    if (now < check_time) return check_time;
    for (std::size_t index = 0; index < call->ranks.size(); ++index) {
      const CallRank& rank = call->ranks[index];
      if (!rank.is_dispatched || rank.state != CallRank::State::kSent) continue;
      return QueryMembers(index, kPartialDispatchPeriod, now);
    }
  }
  return kNever;
}

ClientCall* ClientSession::FindBlockingDispatch() const {
  const auto oldest = std::ranges::find_if(
      calls_.GetCalls(), [](const CallPointer& call) { return !call->is_decided_; });
  if (oldest == calls_.GetCalls().end()) return nullptr;
  ClientCall& call = **oldest;
  return call.is_discarded && call.is_dispatched && !call.is_complete && !call.has_node_timeout_
             ? &call
             : nullptr;
}

Time ClientSession::ExpireBlockingDispatch(Time now) {
  ClientCall* dispatch = FindBlockingDispatch();
  if (dispatch == nullptr) return kNever;
  Time deadline = kNever;
  Time cluster_deadline = kNever;
  Time check_time = kNever;
  if (const SynchronizeWait& wait = synchronize_wait_; wait.last_serial >= dispatch->serial) {
    // Synchronize fails no step by a short timeout, so the dispatch has at least its own.
    const Duration own_timeout = dispatch->description.timeout;
    const Time own_cluster_deadline = wait.first_start_time + GetRootTimeout(own_timeout);
    const Time end_time = wait.start_time + wait.timeout;
    if (has_peers_ && wait.timeout < GetRootTimeout(own_timeout)) {
      check_time = CheckPausedPeers(*dispatch, own_cluster_deadline, end_time, now);
    } else if (own_cluster_deadline <= end_time) {
      deadline = std::max(wait.first_start_time + own_timeout, end_time);
      cluster_deadline =
          std::max(own_cluster_deadline, wait.start_time + GetRootTimeout(wait.timeout));
    }
  }
  for (const CallPointer& call : calls_.GetCalls()) {
    if (call->deadline_ >= deadline) continue;
    deadline = call->deadline_;
    cluster_deadline = call->cluster_deadline_;
  }
  if (now < cluster_deadline) return std::min(cluster_deadline, check_time);
  // The rest is for the root, which records this failure and then that of the waiting call.
  dispatch->cluster_deadline_ = now + (deadline - now) / 4;
  dispatch->has_node_timeout_ = true;
  SendCombine(*dispatch, now);
  return kNever;
}

Time ClientSession::CheckPausedPeers(const ClientCall& dispatch, Time start_time, Time end_time,
                                     Time now) {
  Time check_time = std::max(start_time, next_pause_check_time_);
  if (check_time <= std::min(now, end_time)) {
    check_time = next_pause_check_time_ = now + kPauseCheckInterval;
    SendToCallRanks(dispatch, Combine{dispatch.id.value().index, kPollCombineTimeout});
  }
  return check_time <= end_time ? check_time : kNever;
}

void ClientSession::HandleMessage(std::size_t connection, const ClientMessageView& message,
                                  Time now) {
  const bool is_spare = connection == spare_.GetIndex();
  if (!is_spare) RecordActivity(now);
  // Returns the call that a message of a rank's connection refers to, or nullptr.
  const auto find_own_call = [&](CallIndex index) {
    const CallPointer* call = calls_.FindCall({numbering_.GetJob(), index});
    return call == nullptr || is_spare ? nullptr : call->get();
  };
  switch (message.type) {
    case ClientMessageType::kSealed: {
      const auto sealed = Decode<Sealed>(message.body);
      ClientCall* call = find_own_call(sealed.index);
      if (call == nullptr) return;
      call->ranks[connection].seal_epoch = sealed.epoch;
      call->ranks[connection].seal_digest = sealed.digest;
      has_input_ |= !std::exchange(call->is_running_, true) || call->is_decided_;
      return;
    }
    case ClientMessageType::kDispatchComplete: {
      ClientCall* call = find_own_call(Decode<DispatchComplete>(message.body).index);
      if (call == nullptr) return;
      if (call->counts_.dispatched == 0) call->wait_start_ = now;
      call->UpdateRank(connection, [](CallRank& rank) { rank.is_dispatched = true; });
      has_input_ |= call->counts_.dispatched == 1 || call->counts_.undispatched == 0;
      return;
    }
    case ClientMessageType::kOutcomeNotice:
      return HandleOutcome(connection, Decode<OutcomeNotice>(message.body).outcome, now);
    case ClientMessageType::kCallEnded: {
      auto ended = Decode<CallEnded>(message.body);
      const CallPointer* call = is_spare ? nullptr : calls_.FindCall(ended.call);
      if (call == nullptr) return;
      CallDecider::HandleCallEnded(**call, connection, std::move(ended));
      has_input_ |= (*call)->counts_.sent == 0 || (*call)->own_failure_;
      return;
    }
    case ClientMessageType::kOutcomeExpired: {
      const auto notice = Decode<OutcomeExpired>(message.body);
      if (const auto* call = calls_.FindCall(notice.call)) {
        (*call)->is_decided_ = true;
        (*call)->is_outcome_missed_ = notice.is_unreachable;
        // The caller cannot learn whether its peers have restarted.
        if (!(*call)->outcome && !(*call)->is_stale_) numbering_.SetNeedsJoin(true);
      }
      break;
    }
    case ClientMessageType::kCallAbandoned:
      if (const auto* call = calls_.FindCall(Decode<CallAbandoned>(message.body).call)) {
        (*call)->is_decided_ = (*call)->is_abandoned_ = true;
      }
      break;
    case ClientMessageType::kRejectionNotice: {
      auto notice = Decode<RejectionNotice>(message.body);
      if (notice.failure.code == FailureCode::kJoin) numbering_.SetNeedsJoin(false);
      const CallPointer* call = calls_.FindCall(notice.call);
      if (call != nullptr && !(*call)->failure_) (*call)->failure_ = std::move(notice.failure);
      break;
    }
    case ClientMessageType::kWelcome:
      if (is_spare) {
        spare_.HandleWelcome(now);
      } else {
        ranks_.HandleWelcome(connection, Decode<Welcome>(message.body), now);
      }
      break;
    case ClientMessageType::kAttachReply:
      HandleAttachReply(Decode<AttachReply>(message.body));
      break;
    case ClientMessageType::kRankState:
      if (!is_spare) ranks_.HandleRankState(connection, Decode<RankState>(message.body));
      break;
    case ClientMessageType::kStatusReply:
      HandleStatus(Decode<StatusReply>(message.body));
      break;
    case ClientMessageType::kFatalError: {
      const auto error = Decode<FatalError>(message.body);
      host_.CloseConnection(connection);
      HandleConnectionClosed(connection, error.reason, now);
      if (error.is_permanent && !has_left_) ranks_.Reject(error.reason);
      break;
    }
    default:
      throw CorruptData(fmt::format("unexpected message type={}", static_cast<int>(message.type)));
  }
  has_input_ = true;
}

void ClientSession::HandleAttachReply(const AttachReply& reply) {
  if (!ranks_.HandleAttachReply(reply) || !numbering_.HandleAttachReply(reply)) return;
  std::ignore = calls_.TakeLatestFailedCall();
  for (const CallPointer& call : calls_.GetCalls()) {
    if (!call->id) break;
    // One that was sent may have been committed before the ranks were lost.
    call->is_stale_ = true;
    call->is_decided_ |= !call->is_sent_;
    for (std::size_t index = 0; index < call->ranks.size(); ++index) {
      const CallRank::State state = call->ranks[index].state;
      if (state == CallRank::State::kSent) call->SetRankState(index, CallRank::State::kOrphaned);
      if (state == CallRank::State::kUnsent) call->SetRankState(index, CallRank::State::kExcluded);
    }
  }
}

void ClientSession::HandleOutcome(std::size_t connection, const Outcome& outcome, Time now) {
  const CallPointer* found = calls_.FindCall(outcome.call);
  if (found == nullptr) return;
  ClientCall& call = **found;
  const bool is_own =
      connection < call.ranks.size() && call.ranks[connection].state == CallRank::State::kSent;
  if (is_own) {
    // The notice is the node's last message about the call.
    call.SetRankState(connection, CallRank::State::kOrphaned);
    has_input_ |= !call.ranks[connection].is_verified;
  }
  call.last_notice_time = now;
  if (call.is_decided_) return;
  has_input_ = true;
  call.is_decided_ = true;
  call.outcome = outcome;
  call.first_notice_time = call.wait_start_ = now;
  if (outcome.failure) call.failure_ = outcome.failure;
  if (outcome.failure && outcome.failure->code == FailureCode::kJoin && !call.is_stale_)
    numbering_.SetNeedsJoin(false);
  if (outcome.failure || call.is_stale_) return;
  for (std::size_t index = 0; index < call.ranks.size(); ++index) {
    if (outcome.ranks.Contains(options_.ranks[index])) continue;
    ranks_.HandleExclusion(index, outcome.call.index);
  }
}

void ClientSession::HandleStatus(const StatusReply& reply) {
  for (std::size_t index = 0; index < options_.ranks.size(); ++index) {
    if (reply.status.members.Contains(options_.ranks[index])) continue;
    ranks_.HandleEviction(index, reply.status.epoch);
  }
}

void ClientSession::HandleConnectionClosed(std::size_t connection, const std::string& error,
                                           Time now) {
  has_input_ = true;
  if (connection == spare_.GetIndex()) return spare_.HandleConnectionClosed(now);
  ranks_.HandleConnectionClosed(connection, error, now);
}

void ClientSession::HandleRowsComplete(ClientCall& call, std::size_t rank_index,
                                       std::uint64_t digest, bool has_tokens) {
  call.UpdateRank(rank_index, [&](CallRank& rank) { rank.digest = digest; });
  call.is_running_ |= has_tokens;
  has_input_ |= call.counts_.without_rows == 0 || call.is_decided_;
}

void ClientSession::HandleFetchReply(ClientCall& call, std::size_t rank_index,
                                     const FetchReply& reply, std::uint64_t digest) {
  if (call.is_complete) return;
  has_input_ = true;
  const StepId step = call.outcome.value().step;
  const MachineId rank = options_.ranks[rank_index];
  if (reply.client != options_.client.id) {
    ranks_.Reject(fmt::format(
        "this client was replaced: step {} has tokens that another client submitted for rank {}",
        step, rank));
  } else if (reply.digest != digest) {
    calls_.CompleteCall(
        *calls_.FindCall(call.id.value()),
        std::make_exception_ptr(CorruptData(fmt::format(
            "the rows that rank {} received differ from those stored for step {}", rank, step))));
  } else {
    call.ranks[rank_index].is_verified = true;
  }
}

void ClientSession::HandleFetchError(const CallPointer& call, std::exception_ptr error) {
  has_input_ = true;
  calls_.CompleteCall(call, std::move(error));
}

void ClientSession::AddCall(const CallPointer& call, Time now) {
  has_input_ = true;
  const bool is_rejection = !call->description.rejection.empty();
  if (is_rejection && !has_peers_) {
    // Nobody else waits for it, so it takes no number.
    call->is_dispatched = call->has_outputs = call->is_complete = true;
    call->error = std::make_exception_ptr(InvalidArgument(call->description.rejection));
    return host_.HandleCallRetired(call);
  }
  numbering_.BeginCall(*call);
  calls_.AddCall(call, now);
  if (is_rejection) RecordErrorDelivery(call);
  NumberCalls(now);
}

void ClientSession::CancelCall(const CallPointer& call, const std::string& cause) {
  if (call->is_complete) return;
  call->is_withdrawn_ = true;
  calls_.CancelCall(call, cause);
  RecordErrorDelivery(call, /*is_thrown=*/false);
}

void ClientSession::CombineCall(ClientCall& call, Duration timeout, Time now) {
  has_input_ = true;
  call.is_combined = true;
  if (call.is_complete) return;
  CallQueue::StartTimeout(call, timeout, now);
  SendCombine(call, now);
}

void ClientSession::SendCombine(const ClientCall& call, Time now) {
  SendToCallRanks(call, Combine{call.id.value().index, CallQueue::GetClusterTimeout(call, now)});
}

void ClientSession::SendToCallRanks(const ClientCall& call, const Combine& combine) {
  const Bytes message = EncodeClientMessage(combine);
  for (std::size_t index = 0; index < call.ranks.size(); ++index) {
    if (call.ranks[index].state == CallRank::State::kSent) host_.SendMessage(index, message);
  }
}

void ClientSession::DiscardCall(ClientCall& call) {
  has_input_ = true;
  call.is_discarded = true;
}

void ClientSession::AwaitAcknowledgements() {
  if (calls_.GetCalls().empty()) return;
  awaited_serial_ = calls_.GetCalls().back()->serial;
  if (!std::exchange(has_delayed_call_, false)) return;
  if (const std::optional<std::size_t> rank_index = ranks_.FindServingRank())
    host_.SendMessage(*rank_index, EncodeClientMessage(AwaitOutcomes{}));
}

void ClientSession::RecordErrorDelivery(const CallPointer& call, bool is_thrown) {
  if (call->serial == 0) return;
  has_input_ = true;
  if (is_thrown || !call->failed_step_) {
    errors_.RecordDelivery(*call);
  } else {
    errors_.RecordCancellation(*call);
  }
  // The caller cannot know yet whether its peers restart, so its next calls fail with this one.
  if (has_peers_ && numbering_.IsUnresolved(*call)) return numbering_.RecordCancellation(call);
  call->is_error_delivered_ = true;
  numbering_.RecordErrorDelivery(call);
}

void ClientSession::RecordOutcomeDelivery(const Outcome& outcome) {
  if (outcome.call.job != numbering_.GetJob()) return;
  numbering_.RecordOutcomeDelivery(outcome.call);
  if (!outcome.failure) return;
  // Peers restart together, so an earlier failure must not make this rank restart again alone.
  errors_.RecordFailedOutcome(has_peers_ ? CallId{} : outcome.call);
  if (const CallPointer call = numbering_.TakeCancelledCall(outcome.call)) {
    numbering_.RecordOutcomeDelivery(call->id.value());
    RecordErrorDelivery(call);
  }
}

void ClientSession::RecordInterrupt() {
  if (calls_.GetCalls().empty()) return numbering_.RecordInterrupt();
  RecordWaitTimeout(calls_.GetCalls().back());
}

void ClientSession::RecordUnansweredQuery(const StepTicket& ticket) {
  if (const CallPointer call = FindCall(ticket)) return RecordWaitTimeout(call);
  if (ticket.client != options_.client.id) return;
  if (ticket.job != 0 || ticket_ids_.contains(ticket.index))
    numbering_.RecordUnansweredQuery(GetCallId(ticket));
}

StepTicket ClientSession::MakeTicket(const ClientCall& call) {
  if (!options_.is_durable) return kNoTicket;
  if (call.id || call.is_complete) return calls_.MakeTicket(call.id.value_or(CallId{}));
  ticket_ids_.try_emplace(call.serial);
  return calls_.MakeTicket({0, call.serial});
}

CallId ClientSession::GetCallId(const StepTicket& ticket) const {
  if (ticket.job != 0) return {ticket.job, ticket.index};
  const auto found = ticket_ids_.find(ticket.index);
  Require(found != ticket_ids_.end(), "this client has no ticket with job=0 and index={}",
          ticket.index);
  return found->second;
}

CallPointer ClientSession::FindCall(const StepTicket& ticket) const {
  if (ticket.client != options_.client.id) return nullptr;
  const auto found = std::ranges::find_if(calls_.GetCalls(), [&](const CallPointer& call) {
    return ticket.job == 0 ? call->serial == ticket.index
                           : call->id == CallId{ticket.job, ticket.index};
  });
  return found == calls_.GetCalls().end() ? nullptr : *found;
}

bool ClientSession::IsQueued(const ClientCall& call) const {
  return !call.is_complete && !call.is_sent_ && (!call.id || ranks_.FindServingRank());
}

std::exception_ptr ClientSession::GetFinalError(const ClientCall& call) {
  if (!call.failure_) return call.error;
  const StepId step = call.outcome ? call.outcome->step : call.failed_step_.value_or(kNoStep);
  return std::make_exception_ptr(MakeStepFailed(*call.failure_, step));
}

std::exception_ptr ClientSession::FindUnreportedFailure() const {
  const CallPointer call = errors_.FindCall(/*is_closing=*/true);
  return call ? GetFinalError(*call) : nullptr;
}

std::uint64_t ClientSession::BeginSynchronize(Duration timeout, Time now) {
  if (calls_.GetCalls().empty()) return 0;
  has_input_ = true;
  AwaitAcknowledgements();
  const std::uint64_t last_serial = calls_.GetCalls().back()->serial;
  const bool is_repeated = synchronize_wait_.last_serial == last_serial;
  synchronize_wait_ = {last_serial, is_repeated ? synchronize_wait_.first_start_time : now, now,
                       timeout};
  return last_serial;
}

void ClientSession::CancelSynchronize(Time start_time) {
  if (synchronize_wait_.start_time == start_time) synchronize_wait_ = {};
}

bool ClientSession::HasOnlyExpiredCalls() const {
  // A rejection or a cancellation must fail a step for the peers.
  return (numbering_.IsSkipping() || numbering_.IsJoining()) &&
         std::ranges::all_of(calls_.GetCalls(), [](const CallPointer& call) {
           return !call->id && call->is_outcome_unknown_ && !call->is_withdrawn_;
         });
}

bool ClientSession::CanSynchronize(std::uint64_t last_serial) const {
  return calls_.GetCalls().empty() || calls_.GetCalls().front()->serial > last_serial ||
         HasOnlyExpiredCalls();
}

OutcomeUnknown ClientSession::HandleSynchronizeTimeout(std::uint64_t last_serial) {
  const std::deque<CallPointer>& calls = calls_.GetCalls();
  const auto end = std::ranges::partition_point(
      calls, [&](const CallPointer& call) { return call->serial <= last_serial; });
  const CallPointer& first = calls.front();
  calls_.WithholdReceipts();
  numbering_.RecordSynchronizeTimeout(first, *std::prev(end));
  const std::string awaited = first->id
                                  ? fmt::format("the outcome of call {}", first->id->index)
                                  : "its job to start with this client and the other ranks' calls";
  return {
      fmt::format("synchronize timed out while waiting for {} ({})", awaited, ranks_.Describe()),
      MakeTicket(*first)};
}

ClientSession::SynchronizeResult ClientSession::Synchronize(std::uint64_t last_serial) {
  has_input_ = true;
  numbering_.RecordWaitEnd(last_serial == 0 ? UINT64_MAX : last_serial);
  if (HasOnlyExpiredCalls()) {
    // The peers may only call again once this caller goes on. They never see these calls fail.
    for (const CallPointer& call : calls_.GetCalls()) {
      call->is_decided_ = true;
      call->failure_ = {
          FailureCode::kTimeout,
          ranks_.FindServingRank()
              ? "timeout: the other ranks have not resumed the job, or this client's machines are "
                "paused or cut off"
              : fmt::format("timeout: this client cannot resume its job ({})", ranks_.Describe())};
      errors_.AddError(call);
      numbering_.SetNeedsJoin(true);
    }
  }
  if (ranks_.GetFatalError()) {
    errors_.RecordAllDelivered(FailureCode::kJoin);
    return {ranks_.GetFatalError()};
  }
  if (const JoinFailure* join = numbering_.FindUnnoticedJoin()) {
    const StepFailed error = MakeStepFailed({FailureCode::kJoin, join->message}, join->step);
    errors_.RecordAllDelivered(FailureCode::kJoin);
    numbering_.NoticeJoin();
    return {std::make_exception_ptr(error), /*has_failed_step=*/true};
  }
  // A call that another thread has made meanwhile has its position in the sequence.
  const CallPointer latest = calls_.GetCalls().empty() ? calls_.TakeLatestFailedCall() : nullptr;
  if (latest) {
    numbering_.NoticeAllFailures(/*skips=*/has_peers_);
    // Its own error may have been another one, or that of a discarded dispatch.
    const bool is_own_rejection =
        latest->is_withdrawn_ && latest->failure_.value().code == FailureCode::kRejected;
    if (!is_own_rejection || !latest->is_error_delivered_) errors_.AddError(latest);
  }
  const CallPointer call = errors_.FindCall(/*is_closing=*/false);
  if (!call) return {};
  if (call->failure_) {
    errors_.RecordAllDelivered(call->failure_->code);
  } else {
    RecordErrorDelivery(call);
  }
  return {GetFinalError(*call), call->failure_.has_value()};
}

void ClientSession::BeginModelChange() {
  Require(!model_change_serial_, "another call is changing the model_id of this client");
  model_change_serial_ = calls_.GetCalls().empty() ? 0 : calls_.GetCalls().back()->serial;
  AwaitAcknowledgements();
}

bool ClientSession::CanChangeModel() const {
  return calls_.GetCalls().empty() || calls_.GetCalls().front()->serial > model_change_serial_;
}

void ClientSession::EndModelChange(std::string model_id) {
  has_input_ = true;
  model_change_serial_.reset();
  if (model_id == GetModelId()) return;
  options_.client.model_id = std::move(model_id);
  ranks_.DetachAll();
}

void ClientSession::Leave() {
  has_input_ = true;
  if (std::exchange(has_left_, true)) return;
  FailAllCalls();
  calls_.SendReceipts();
  ranks_.Leave();
}

}  // namespace hulmesh
