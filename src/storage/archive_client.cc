#include "storage/archive_client.h"

#include <utility>

namespace hulmesh {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(200);

}  // namespace

void ArchiveClient::ReadRange(KeyRange range, Callback callback) {
  operations_.push_back({{.reads = {std::move(range)}}, std::move(callback)});
}

void ArchiveClient::DeleteKeys(std::vector<KeyRange> keys) {
  operations_.push_back({{.deletions = std::move(keys)}});
}

void ArchiveClient::CancelRequests() {
  operations_.clear();
  is_awaiting_response_ = false;
}

void ArchiveClient::HandleResponse(const StoreResponse& response) {
  if (!is_awaiting_response_ || response.request_id != request_id_) return;
  is_awaiting_response_ = false;
  if (response.status == StoreStatus::kUnknown) return;
  retry_time_ = {};
  const Callback callback = std::move(operations_.front().callback);
  operations_.pop_front();
  if (callback) callback(response.values);
}

void ArchiveClient::Poll(Time now) {
  if (operations_.empty() || is_awaiting_response_ || now < retry_time_) return;
  is_awaiting_response_ = true;
  retry_time_ = now + kRetryInterval;
  operations_.front().request.request_id = ++request_id_;
  host_.SendStoreRequest(operations_.front().request);
}

}  // namespace hulmesh
