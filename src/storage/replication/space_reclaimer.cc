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

// The tracker's removals leave dead bytes on other machines, which the next round frees.
void SpaceReclaimer::Poll() {
  has_awaited_tracker_ = !commands_.empty() && (has_awaited_tracker_ || tracker_.MayRemoveCopies());
  if (log_.IsReclaiming() || tracker_.MayRemoveCopies()) return;
  const bool has_freed_space = std::exchange(has_awaited_tracker_, false) ||
                               log_.GetRemovedFileCount() > removed_file_count_;
  for (const ReplyAddress& address : std::exchange(commands_, {}))
    peers_.SendReply(address, ReclaimCommand::Reply{has_freed_space});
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
