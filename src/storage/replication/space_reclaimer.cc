#include "storage/replication/space_reclaimer.h"

#include <algorithm>
#include <utility>

namespace hulmesh {

void SpaceReclaimer::EndEpoch() {
  commands_.clear();
  next_requests_.clear();
  round_requests_.clear();
}

void SpaceReclaimer::HandleRequest(const ReplyAddress& address, const ReclaimRequest& request) {
  next_requests_.push_back(address);
  next_required_bytes_ = std::max(next_required_bytes_, request.required_bytes);
  StartRound();
}

void SpaceReclaimer::HandleCommand(const ReplyAddress& address, const ReclaimCommand& command) {
  commands_.push_back(address);
  removed_file_count_ = log_.GetRemovedFileCount();
  log_.StartReclamation(command.required_bytes);
  Poll();
}

void SpaceReclaimer::Poll() {
  if (log_.IsReclaiming()) return;
  for (const ReplyAddress& address : std::exchange(commands_, {})) {
    peers_.SendReply(address,
                     ReclaimCommand::Reply{log_.GetRemovedFileCount() > removed_file_count_});
  }
}

void SpaceReclaimer::StartRound() {
  if (!round_requests_.empty() || next_requests_.empty()) return;
  round_requests_.swap(next_requests_);
  awaited_reply_count_ = peers_.GetMembers().size();
  has_freed_space_ = false;
  const auto count_reply = [this](const ReclaimCommand::Reply& reply) {
    has_freed_space_ |= reply.has_freed_space;
    if (--awaited_reply_count_ > 0) return;
    for (const ReplyAddress& address : std::exchange(round_requests_, {})) {
      peers_.SendReply(address, ReclaimRequest::Reply{has_freed_space_});
    }
    StartRound();
  };
  const ReclaimCommand command{std::exchange(next_required_bytes_, 0)};
  for (const MachineId member : peers_.GetMembers())
    peers_.SendRequest(member, command, count_reply);
}

}  // namespace hulmesh
