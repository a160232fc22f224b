#include "control/jobs/broadcast_log.h"

#include <algorithm>

namespace hulmesh {
namespace {

CallId GetCall(const Broadcast& broadcast) {
  return std::visit([](const auto& content) { return content.call; }, broadcast.content);
}

}  // namespace

// A parent omits only those that its log or a later broadcast has made obsolete.
bool BroadcastLog::AddBroadcast(const Broadcast& broadcast) {
  if (broadcast.number <= last_number_) return false;
  last_number_ = broadcast.number;
  if (jobs_.IsDecided(GetCall(broadcast))) return false;
  std::erase_if(broadcasts_, [&](const Broadcast& other) {
    return other.content.index() == broadcast.content.index() &&
           GetCall(other) == GetCall(broadcast);
  });
  broadcasts_.push_back(broadcast);
  return true;
}

std::vector<JobMessage> BroadcastLog::TakeUnsentMessages(Port port) {
  const std::uint64_t sent_number = std::exchange(sent_numbers_[port], last_number_);
  return {std::ranges::upper_bound(broadcasts_, sent_number, {}, &Broadcast::number),
          broadcasts_.end()};
}

bool BroadcastLog::HasSyncRequest() const {
  return std::ranges::any_of(broadcasts_, [](const Broadcast& broadcast) {
    return std::holds_alternative<SyncRequest>(broadcast.content);
  });
}

void BroadcastLog::DropDecidedCalls() {
  std::erase_if(broadcasts_,
                [&](const Broadcast& broadcast) { return jobs_.IsDecided(GetCall(broadcast)); });
}

void BroadcastLog::HandleEpochEnd() {
  broadcasts_.clear();
  last_number_ = 0;
  sent_numbers_ = {};
}

}  // namespace hulmesh
