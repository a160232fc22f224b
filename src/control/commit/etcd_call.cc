#include "control/commit/etcd_call.h"

namespace hulmesh {
namespace {

// A large transaction needs longer, and repeating it early would slow etcd down further.
constexpr Duration kRetryIntervalPerByte = std::chrono::nanoseconds(200);

}  // namespace

void EtcdCall::Start(EtcdRequest request, Time now, std::size_t max_response_bytes) {
  request_ = std::move(request);
  max_response_bytes_ = max_response_bytes;
  first_attempt_id_ = next_request_id_;
  start_time_ = now;
  retry_time_ = now;
  Poll(now);
}

bool EtcdCall::AcceptResponse(const EtcdResponse& response) {
  if (!request_ || response.request_id < first_attempt_id_ ||
      response.request_id >= next_request_id_) {
    return false;
  }
  if (response.status == EtcdStatus::kUnknown) {
    if (max_response_bytes_ > 0 && response.request_id + 1 == next_request_id_)
      retry_time_ = std::min(retry_time_, attempt_time_ + kRetryInterval);
    return false;
  }
  request_.reset();
  return true;
}

void EtcdCall::Poll(Time now) {
  if (!request_ || now < retry_time_) return;
  attempt_time_ = now;
  retry_time_ =
      now + kRetryInterval + static_cast<std::int64_t>(max_response_bytes_) * kRetryIntervalPerByte;
  for (const KeyValue& put : request_->puts) {
    retry_time_ += std::ssize(put.value) * kRetryIntervalPerByte;
  }
  request_->request_id = next_request_id_++;
  send_request_(*request_);
}

}  // namespace hulmesh
