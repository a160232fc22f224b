#include "storage/replication/archive_client.h"

#include <utility>

#include "base/backoff.h"

namespace hulmesh {

void ArchiveClient::ReadRanges(std::vector<KeyRange> ranges, Handler handler) {
  reads_.push_back({{.reads = std::move(ranges)}, std::move(handler)});
}

void ArchiveClient::HandleResponse(const EtcdResponse& response) {
  if (!is_awaiting_response_ || response.request_id != request_id_) return;
  is_awaiting_response_ = false;
  if (response.status == EtcdStatus::kUnknown) return;
  retry_time_ = {};
  const Handler handler = std::move(reads_.front().handler);
  reads_.pop_front();
  handler(response.values);
}

void ArchiveClient::Poll(Time now) {
  if (now < GetNextDeadline()) return;
  is_awaiting_response_ = true;
  retry_time_ = now + kMaxRetryDelay;
  reads_.front().request.request_id = ++request_id_;
  environment_.SendEtcdRequest(reads_.front().request);
}

Time ArchiveClient::GetNextDeadline() const {
  return reads_.empty() || is_awaiting_response_ ? kNever : retry_time_;
}

}  // namespace hulmesh
