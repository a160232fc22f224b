#pragma once

#include <functional>
#include <optional>

#include "protocol/etcd_messages.h"

namespace hulmesh {

using EtcdSender = std::function<void(const EtcdRequest&)>;

// Repeats one etcd transaction until etcd gives a definite answer.
class EtcdCall {
 public:
  static constexpr Duration kRetryInterval = std::chrono::milliseconds(200);
  // After this time a caller may give up. It outlasts an election of etcd's leader.
  static constexpr Duration kTimeout = std::chrono::seconds(3);

  // The request ids ascend from `first_request_id`; each instance needs a range of its own.
  EtcdCall(EtcdSender send_request, std::uint64_t first_request_id)
      : send_request_(std::move(send_request)), next_request_id_(first_request_id) {}

  // A request with large values is repeated later. So is one with `max_response_bytes`, unless its
  // attempt has failed.
  void Start(EtcdRequest request, Time now, std::size_t max_response_bytes = 0);
  // Forgets the transaction, which may still apply.
  void Abandon() { request_.reset(); }
  // Returns true, and ends the call, if `response` is a definite answer to any of its attempts.
  [[nodiscard]] bool AcceptResponse(const EtcdResponse& response);
  void Poll(Time now);

  [[nodiscard]] bool IsBusy() const { return request_.has_value(); }
  [[nodiscard]] Time GetStartTime() const { return start_time_; }
  [[nodiscard]] Time GetNextDeadline() const { return request_ ? retry_time_ : kNever; }

 private:
  EtcdSender send_request_;
  std::optional<EtcdRequest> request_;
  std::uint64_t next_request_id_;
  std::uint64_t first_attempt_id_ = 0;
  Time start_time_{};
  Time attempt_time_{};
  Time retry_time_{};
  std::size_t max_response_bytes_ = 0;
};

}  // namespace hulmesh
