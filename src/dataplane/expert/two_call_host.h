#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "dataplane/expert/expert_host.h"

namespace hulmesh {

// Gives the tokens of one two-call step to this rank's own caller, and never to the worker. The
// caller sees each slot of a token once, so requests and replies are kept for the tokens that their
// sources send again: around a lost or unresponsive link, or after the loss of another host. A
// caller that is the worker gets only the slots of experts that it has confirmed.
class TwoCallHost {
 public:
  // Below the shard's index, a request id has the host's number, and then 32 bits of index.
  static constexpr std::uint32_t kNumberMask =
      (1U << (ShardContext::kLocalRequestIdBitCount - 32)) - 1;
  [[nodiscard]] static std::uint32_t GetHostNumber(std::uint64_t request_id) {
    return (request_id >> 32U) & kNumberMask;
  }

  // `number` is at most kNumberMask.
  TwoCallHost(ShardContext& context, ExpertHost& expert_host, const CallId& call,
              std::uint32_t number)
      : context_(context), expert_host_(expert_host), call_(call), number_(number) {}

  [[nodiscard]] std::uint32_t GetNumber() const { return number_; }
  // Set if the tokens that arrived did not fit the memory.
  [[nodiscard]] const std::optional<Failure>& GetFailure() const { return failure_; }
  [[nodiscard]] bool HasOpenRequests() const;

  // The local rank has submitted the call. It gets the tokens that came earlier.
  void SetCaller(ConnectionId connection);
  // The open requests, and any new ones, are answered as unavailable.
  void RemoveCaller();
  // Returns true if a caller was waiting for the barrier.
  bool PassBarrier();
  void HandleSnapshotChanged();
  // Has the contract of RelayListener::RunExperts.
  [[nodiscard]] Delivery AddToken(const ExpertWork& work);
  void HandleReply(ConnectionId connection, const ExpertReply& reply);
  // The relays of the epochs before `epoch` are about to be destroyed.
  void RemoveEarlierAttempts(Epoch epoch);

 private:
  static constexpr std::uint32_t kNoRequest = UINT32_MAX;

  enum class State : std::uint8_t { kAwaitingCaller, kDispatching, kCombining, kWithoutCaller };

  struct Request : RetainedRequest {
    std::uint32_t next_index = kNoRequest;  // Of a request for other slots of the token.
  };

  [[nodiscard]] Delivery AddAttempt(const ExpertWork& work);
  // Returns what becomes of slots for which there is no request yet.
  [[nodiscard]] Delivery AdmitSlots(const ExpertWork& work);
  // The caller may return a term for each slot, and their sum then waits for its link.
  [[nodiscard]] std::uint64_t GetReplyBytes(SlotMask slots) const;
  void AddRequest(const ExpertWork& work, std::uint32_t& first_index);
  void SendHeldRequests();
  void RecordComputeTime();
  void FailOpenRequests();
  // Later tokens get new requests.
  void ForgetTokens();
  // False if the tokens of this start are stale, or if no caller will come for them.
  [[nodiscard]] bool TakesTokens(LogPosition start_position) const;

  ShardContext& context_;
  ExpertHost& expert_host_;
  const CallId call_;
  const std::uint32_t number_;
  State state_ = State::kAwaitingCaller;
  ConnectionId connection_ = 0;
  LogPosition start_position_ = 0;  // Of the tokens in `first_indexes_`.
  // The latest epoch of an attempt that was rejected. Its source may have moved that slot, so an
  // earlier attempt, which it no longer awaits, must not add a request for it.
  Epoch rejection_epoch_ = 0;
  std::deque<Bytes> held_messages_;       // For the caller that is awaited.
  LogPosition held_change_position_ = 0;  // Of the placement, at the first of them.
  std::vector<Request> requests_;
  std::unordered_map<std::uint64_t, std::uint32_t> first_indexes_;  // By source and token index.
  MemoryReservation memory_{context_.memory};  // For the replies that are awaited.
  std::optional<Failure> failure_;
  bool has_dropped_terms_ = false;          // `memory_` has the shortage.
  std::optional<Time> compute_start_time_;  // From the barrier until the caller's first reply.
};

}  // namespace hulmesh
