#pragma once

#include <exception>

#include "client/protocol/session_host.h"

namespace hulmesh {

// Keeps the ranks of a client connected and attached to their job: it connects again, repeats
// Attach, sends heartbeats, and knows which ranks may be sent a call.
class RankAttachments {
 public:
  enum class Availability : std::uint8_t {
    kAbsent,
    kStarting,  // The root has attached it, and its node does not know it as active yet.
    kActive,
  };

  // The references must outlive the object.
  RankAttachments(const SessionOptions& options, SessionHost& host);

  // Connects, and sends heartbeats. Returns the time of the next call.
  [[nodiscard]] Time Poll(Time now);
  // Returns whether SendAttach is due. A joining client waits while any of its ranks is attached.
  [[nodiscard]] bool NeedsAttach(bool is_joining, Time now) const;
  void SendAttach(JobId job, CallIndex next_index, CallIndex used_end_index, Time now);
  void Leave();

  void HandleWelcome(std::size_t rank_index, const Welcome& welcome, Time now);
  // Returns false unless `reply` ends the outstanding request.
  [[nodiscard]] bool HandleAttachReply(const AttachReply& reply);
  void HandleRankState(std::size_t rank_index, RankState state);
  void HandleConnectionClosed(std::size_t rank_index, const std::string& error, Time now);
  // The rank is not in the committed call `index`, or its machine is no member in `epoch`.
  // Its node may be paused, and unable to say so.
  void HandleExclusion(std::size_t rank_index, CallIndex index);
  void HandleEviction(std::size_t rank_index, Epoch epoch);
  // Gives the rank up as lost, so that the next Attach covers it.
  void Detach(std::size_t rank_index);
  // Has the next Attach, which has the client's present description, cover all ranks.
  void DetachAll();
  // Tells the nodes of all present and later connections.
  void SetModelState(const ModelState& state);
  // Closes all connections permanently.
  void Reject(const std::string& reason);

  // Returns the ranks whose nodes have stopped serving their calls since the previous call.
  [[nodiscard]] std::vector<std::size_t> TakeLostRanks() { return std::exchange(lost_ranks_, {}); }
  // Returns the ranks whose attachment or RankState has changed since the previous call.
  [[nodiscard]] std::vector<std::size_t> TakeChangedRanks() {
    return std::exchange(changed_ranks_, {});
  }
  [[nodiscard]] Availability GetAvailability(std::size_t rank_index) const;
  // Returns nullptr unless the rank's node has confirmed its latest attachment.
  [[nodiscard]] const RankState* FindState(std::size_t rank_index) const;
  [[nodiscard]] bool IsWelcomed(std::size_t rank_index) const {
    return ranks_[rank_index].state == State::kWelcomed;
  }
  // Returns a rank whose node is not known to be gone, or std::nullopt.
  [[nodiscard]] std::optional<std::size_t> FindServingRank() const;
  // Nonzero, even, and different for each connection.
  [[nodiscard]] std::uint64_t GetGeneration(std::size_t rank_index) const {
    return ranks_[rank_index].generation;
  }
  // Returns whether a welcomed rank waits for an Attach, and none is outstanding.
  [[nodiscard]] bool HasUnattachedRank() const { return !request_ && unattached_count_ > 0; }
  [[nodiscard]] bool IsAttaching() const { return request_.has_value(); }
  [[nodiscard]] std::uint32_t GetAnsweredNumber() const {
    return attach_number_ - (request_ ? 1 : 0);
  }
  [[nodiscard]] bool IsDescriptionRecorded() const {
    return GetAnsweredNumber() > outdated_number_;
  }
  // Returns whether the nodes of all attached ranks have confirmed their latest attachment.
  [[nodiscard]] bool AreAllConfirmed() const;
  [[nodiscard]] bool IsConnected() const { return is_connected_; }
  [[nodiscard]] bool AreAllWelcomed() const { return closed_count_ + awaited_welcome_count_ == 0; }
  [[nodiscard]] bool HasOpenConnection() const { return closed_count_ < ranks_.size(); }
  [[nodiscard]] std::exception_ptr GetFatalError() const { return fatal_error_; }
  [[nodiscard]] ClusterId GetClusterId() const { return cluster_; }
  [[nodiscard]] std::string Describe() const;

 private:
  enum class State : std::uint8_t { kClosed, kAwaitingWelcome, kWelcomed };
  struct Rank {
    State state = State::kClosed;
    std::uint64_t generation = 0;
    std::uint32_t attach_number = 0;  // Of the request that covers this connection, or 0.
    CallIndex begin_index = 0;
    bool is_evicted = false;
    std::optional<RankState> log_state;
    JobId job = 0;  // Of the reply to that request, as is the next.
    Epoch epoch = 0;
    JobId first_open_job = 0;  // According to its node, the group's earlier jobs take no calls.
  };

  void Connect(std::size_t rank_index);
  void Close(std::size_t rank_index);
  void Evict(std::size_t rank_index);
  // A node that catches up with the log can skip all states of an attachment.
  void DetachIfJobHasEnded(std::size_t rank_index);
  void RepeatAttach(Time now);
  void UpdateIsConnected(Time now);
  [[nodiscard]] Time GetWelcomeDeadline() const;

  const SessionOptions& options_;
  SessionHost& host_;
  const bool sends_heartbeats_;
  std::vector<Rank> ranks_;
  std::size_t closed_count_;
  std::size_t awaited_welcome_count_ = 0;
  std::size_t unattached_count_ = 0;  // Welcomed connections that no request covers.
  std::uint64_t generation_ = 0;
  std::vector<std::size_t> lost_ranks_;
  std::vector<std::size_t> changed_ranks_;

  ClusterId cluster_ = 0;
  LogPosition connect_position_ = 0;
  CallId first_unused_call_;
  std::uint32_t attach_number_ = 0;
  std::uint32_t join_number_ = 0;      // Of the latest request that has voided the earlier ones.
  std::uint32_t outdated_number_ = 0;  // Of the latest request with an earlier description.
  std::optional<Attach> request_;
  std::size_t request_rank_index_ = 0;

  Time reconnect_time_{};
  Time heartbeat_time_{};
  Time repeat_time_ = kNever;
  Time welcome_time_{};  // Of the latest one.
  Time confirmation_deadline_ = kNever;
  ModelState model_state_;
  bool is_connected_ = false;
  bool is_stopped_ = false;
  std::string last_error_;
  std::exception_ptr fatal_error_;
};

}  // namespace hulmesh
