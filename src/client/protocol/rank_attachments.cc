#include "client/protocol/rank_attachments.h"

#include "hulmesh/types.h"
#include "protocol/limits.h"
#include "protocol/wire_sizes.h"

namespace hulmesh {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kAttachRepeatInterval{500};
// How long to wait for more Welcomes after the latest one, so that one Attach covers all ranks.
constexpr milliseconds kWelcomeGracePeriod{200};

}  // namespace

RankAttachments::RankAttachments(const SessionOptions& options, SessionHost& host)
    : options_(options),
      host_(host),
      sends_heartbeats_(options.HasPeers() || options.client.serves_experts),
      ranks_(options.ranks.size()),
      closed_count_(ranks_.size()) {}

Time RankAttachments::Poll(Time now) {
  if (is_stopped_) return kNever;
  // The first connection does not wait for dead nodes.
  const bool has_failed = generation_ > 0 && cluster_ == 0 && !HasOpenConnection();
  if (closed_count_ > 0 && now >= reconnect_time_ && !has_failed) {
    for (std::size_t index = 0; index < ranks_.size(); ++index) Connect(index);
    reconnect_time_ = now + kConnectInterval;
  }
  if (cluster_ == 0 && !HasOpenConnection()) {
    is_stopped_ = true;
    fatal_error_ = std::make_exception_ptr(
        Unavailable(fmt::format("no node of ranks={} accepts connections{}",
                                MachineSet(options_.ranks).ToString(), last_error_)));
    return kNever;
  }
  if (sends_heartbeats_ && now >= heartbeat_time_) {
    for (std::size_t index = 0; index < ranks_.size(); ++index) {
      if (ranks_[index].state != State::kClosed) host_.SendHeartbeat(index);
    }
    heartbeat_time_ = now + kClientHeartbeatInterval / 2;
  }
  if (request_ && now >= repeat_time_) RepeatAttach(now);
  if (!is_connected_) UpdateIsConnected(now);
  const bool awaits_welcomes = unattached_count_ > 0 && now < GetWelcomeDeadline();
  return std::min({closed_count_ > 0 ? reconnect_time_ : kNever,
                   sends_heartbeats_ ? heartbeat_time_ : kNever, request_ ? repeat_time_ : kNever,
                   awaits_welcomes ? GetWelcomeDeadline() : kNever,
                   is_connected_ ? kNever : confirmation_deadline_});
}

void RankAttachments::UpdateIsConnected(Time now) {
  if (attach_number_ == 0 || (request_ && attach_number_ == 1)) return;
  confirmation_deadline_ = std::min(confirmation_deadline_, now + kNodeTimeout);
  is_connected_ = now >= confirmation_deadline_ || AreAllConfirmed();
}

bool RankAttachments::AreAllConfirmed() const {
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    if (GetAvailability(index) != Availability::kAbsent && FindState(index) == nullptr)
      return false;
  }
  return true;
}

void RankAttachments::Connect(std::size_t rank_index) {
  Rank& rank = ranks_[rank_index];
  if (rank.state != State::kClosed) return;
  if (!host_.OpenConnection(rank_index, options_.ranks[rank_index])) return;
  generation_ += 2;
  rank = {State::kAwaitingWelcome, generation_};
  --closed_count_;
  ++awaited_welcome_count_;
  host_.SendMessage(rank_index,
                    EncodeClientMessage(Hello{kProtocolVersion, cluster_, options_.group,
                                              options_.client, options_.has_client_experts}));
  if (!model_state_.has_model) host_.SendMessage(rank_index, EncodeClientMessage(model_state_));
}

void RankAttachments::SetModelState(const ModelState& state) {
  model_state_ = state;
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    if (ranks_[index].state != State::kClosed) host_.SendMessage(index, EncodeClientMessage(state));
  }
}

void RankAttachments::HandleWelcome(std::size_t rank_index, const Welcome& welcome, Time now) {
  Rank& rank = ranks_[rank_index];
  Require<CorruptData>(rank.state == State::kAwaitingWelcome, "the node sent a second Welcome");
  if (cluster_ != 0 && cluster_ != welcome.cluster) {
    return Reject(
        fmt::format("this client connected to cluster {:016x}, but the node of rank {} "
                    "belongs to cluster {:016x}",
                    cluster_, options_.ranks[rank_index], welcome.cluster));
  }
  cluster_ = welcome.cluster;
  if (attach_number_ == 0) connect_position_ = std::max(connect_position_, welcome.position);
  first_unused_call_ = std::max(first_unused_call_, welcome.first_unused_call);
  rank.state = State::kWelcomed;
  --awaited_welcome_count_;
  ++unattached_count_;
  welcome_time_ = now;
  if (request_ && !IsWelcomed(request_rank_index_)) repeat_time_ = now;
}

Time RankAttachments::GetWelcomeDeadline() const {
  return welcome_time_ + (attach_number_ == 0 ? kNodeTimeout : kWelcomeGracePeriod);
}

bool RankAttachments::NeedsAttach(bool is_joining, Time now) const {
  if (is_stopped_ || request_ || unattached_count_ == 0) return false;
  const bool has_attached_rank = std::ranges::any_of(
      ranks_, [](const Rank& rank) { return rank.attach_number != 0 && !rank.is_evicted; });
  if (has_attached_rank) return !is_joining;
  const bool expects_welcome =
      awaited_welcome_count_ > 0 || (attach_number_ > 0 && closed_count_ > 0);
  return !expects_welcome || now >= GetWelcomeDeadline();
}

void RankAttachments::SendAttach(JobId job, CallIndex next_index, CallIndex used_end_index,
                                 Time now) {
  ++attach_number_;
  MachineSet connected_ranks;
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    Rank& rank = ranks_[index];
    if (rank.state != State::kWelcomed || rank.attach_number != 0) continue;
    rank.attach_number = attach_number_;
    rank.begin_index = next_index;
    rank.is_evicted = false;
    connected_ranks.Insert(options_.ranks[index]);
    request_rank_index_ = index;
  }
  unattached_count_ = 0;
  request_ = {.attach_number = attach_number_,
              .client = options_.client,
              .connect_position = connect_position_,
              .group = options_.group,
              .world = MachineRanges(options_.world),
              .job = job,
              .owned_ranks = MachineRanges(MachineSet(options_.ranks)),
              .connected_ranks = MachineRanges(connected_ranks),
              .next_index = next_index,
              .used_end_index = used_end_index,
              .first_unused_call = first_unused_call_};
  host_.SendMessage(request_rank_index_, EncodeClientMessage(*request_));
  repeat_time_ = now + kAttachRepeatInterval;
}

void RankAttachments::RepeatAttach(Time now) {
  repeat_time_ = now + kAttachRepeatInterval;
  for (std::size_t offset = 1; offset <= ranks_.size(); ++offset) {
    const std::size_t index = (request_rank_index_ + offset) % ranks_.size();
    if (!IsWelcomed(index)) continue;
    request_rank_index_ = index;
    return host_.SendMessage(index, EncodeClientMessage(request_.value()));
  }
}

bool RankAttachments::HandleAttachReply(const AttachReply& reply) {
  if (!request_ || reply.attach_number != attach_number_) return false;
  request_.reset();
  if (reply.status == AttachStatus::kRejected) {
    Reject(reply.error);
    return false;
  }
  if (reply.status != AttachStatus::kActive) join_number_ = attach_number_;
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    Rank& rank = ranks_[index];
    if (rank.attach_number == 0) continue;
    // A joining client has lost its other ranks too, although their nodes may not know that yet.
    const bool is_covered = rank.attach_number == attach_number_;
    if (is_covered) {
      rank.job = reply.job;
      rank.epoch = reply.epoch;
    }
    const RankState* state = FindState(index);
    if (reply.status == AttachStatus::kJobEnded ||
        (reply.status == AttachStatus::kJoining && !is_covered) ||
        (state != nullptr && state->status == RankStatus::kLost)) {
      if (!rank.is_evicted) Detach(index);
    } else {
      DetachIfJobHasEnded(index);
    }
    changed_ranks_.push_back(index);
  }
  return true;
}

void RankAttachments::HandleRankState(std::size_t rank_index, RankState state) {
  Rank& rank = ranks_[rank_index];
  if (state.attach_number == 0) {
    rank.first_open_job = state.job;
    return DetachIfJobHasEnded(rank_index);
  }
  rank.log_state = std::move(state);
  const RankState* confirmed = FindState(rank_index);
  if (rank.is_evicted && rank.attach_number < join_number_) return Detach(rank_index);
  if (confirmed == nullptr) return;
  rank.begin_index = confirmed->begin_index;
  changed_ranks_.push_back(rank_index);
  if (confirmed->status == RankStatus::kLost) Detach(rank_index);
}

void RankAttachments::DetachIfJobHasEnded(std::size_t rank_index) {
  const Rank& rank = ranks_[rank_index];
  if (rank.attach_number != 0 && rank.attach_number <= GetAnsweredNumber() &&
      rank.job < rank.first_open_job) {
    Detach(rank_index);
  }
}

void RankAttachments::Detach(std::size_t rank_index) {
  ranks_[rank_index].attach_number = 0;
  ranks_[rank_index].is_evicted = false;
  ++unattached_count_;
  lost_ranks_.push_back(rank_index);
}

void RankAttachments::DetachAll() {
  outdated_number_ = attach_number_;
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    if (ranks_[index].attach_number != 0 && !ranks_[index].is_evicted) Detach(index);
  }
}

void RankAttachments::HandleExclusion(std::size_t rank_index, CallIndex index) {
  if (index >= ranks_[rank_index].begin_index) Evict(rank_index);
}

void RankAttachments::HandleEviction(std::size_t rank_index, Epoch epoch) {
  if (epoch >= ranks_[rank_index].epoch) Evict(rank_index);
}

void RankAttachments::Evict(std::size_t rank_index) {
  if (GetAvailability(rank_index) == Availability::kAbsent) return;
  ranks_[rank_index].is_evicted = true;
  lost_ranks_.push_back(rank_index);
}

void RankAttachments::HandleConnectionClosed(std::size_t rank_index, const std::string& error,
                                             Time now) {
  if (ranks_[rank_index].state == State::kClosed) return;
  if (!error.empty()) {
    last_error_ = fmt::format("; last error on rank {}: {}", options_.ranks[rank_index], error);
  }
  if (closed_count_ == 0) reconnect_time_ = now + kConnectInterval;
  if (request_ && request_rank_index_ == rank_index) repeat_time_ = now;
  Close(rank_index);
}

void RankAttachments::Close(std::size_t rank_index) {
  Rank& rank = ranks_[rank_index];
  if (rank.state == State::kAwaitingWelcome) --awaited_welcome_count_;
  if (rank.state == State::kWelcomed && rank.attach_number == 0) --unattached_count_;
  rank = {};
  ++closed_count_;
  lost_ranks_.push_back(rank_index);
}

void RankAttachments::Reject(const std::string& reason) {
  if (!fatal_error_) fatal_error_ = std::make_exception_ptr(ClientRejected(reason));
  is_stopped_ = true;
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    if (ranks_[index].state == State::kClosed) continue;
    host_.CloseConnection(index);
    Close(index);
  }
}

void RankAttachments::Leave() {
  is_stopped_ = true;
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    const Rank& rank = ranks_[index];
    if (rank.state == State::kWelcomed && !rank.is_evicted) {
      host_.SendMessage(index, EncodeClientMessage(hulmesh::Leave{}));
    } else if (rank.state != State::kClosed) {
      host_.CloseConnection(index);
      Close(index);
    }
  }
}

const RankState* RankAttachments::FindState(std::size_t rank_index) const {
  const Rank& rank = ranks_[rank_index];
  const bool is_answered =
      rank.attach_number >= std::max(join_number_, 1U) && rank.attach_number <= GetAnsweredNumber();
  return is_answered && rank.log_state && rank.log_state->attach_number == rank.attach_number
             ? &*rank.log_state
             : nullptr;
}

RankAttachments::Availability RankAttachments::GetAvailability(std::size_t rank_index) const {
  const Rank& rank = ranks_[rank_index];
  if (rank.attach_number == 0 || rank.attach_number > GetAnsweredNumber() || rank.is_evicted) {
    return Availability::kAbsent;
  }
  const RankState* state = FindState(rank_index);
  if (state == nullptr) return Availability::kStarting;
  return state->status == RankStatus::kActive ? Availability::kActive : Availability::kStarting;
}

std::optional<std::size_t> RankAttachments::FindServingRank() const {
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    if (IsWelcomed(index) && !ranks_[index].is_evicted) return index;
  }
  return std::nullopt;
}

std::string RankAttachments::Describe() const {
  MachineSet disconnected_ranks;
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    if (!IsWelcomed(index) || ranks_[index].is_evicted) {
      disconnected_ranks.Insert(options_.ranks[index]);
    }
  }
  return fmt::format("disconnected ranks: {}{}", disconnected_ranks.ToString(), last_error_);
}

}  // namespace hulmesh
