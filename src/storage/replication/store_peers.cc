#include "storage/replication/store_peers.h"

#include <utility>

namespace hulmesh {

void StorePeers::SetEpoch(ClusterId cluster, Epoch epoch, MachineId root,
                          const MachineSet& members) {
  cluster_ = cluster;
  epoch_ = epoch;
  root_ = root;
  members_ = members;
  member_list_ = members.ToVector();
  reply_handlers_.clear();
  local_messages_.clear();
}

MachineId StorePeers::GetTracker(MachineId rank) const {
  if (IsMember(rank) || member_list_.empty()) return rank;
  return member_list_[rank % member_list_.size()];
}

void StorePeers::SendBytes(MachineId destination, StoragePriority priority, ByteView message) {
  if (!IsMember(destination)) return;
  if (destination == machine_) {
    local_messages_.emplace_back(message.begin(), message.end());
  } else {
    environment_.SendStorageMessage(destination, priority, message);
  }
}

void StorePeers::HandleReply(std::uint64_t request_id, ByteView fields) {
  const auto entry = reply_handlers_.extract(request_id);
  if (!entry.empty()) entry.mapped()(fields);
}

std::vector<Bytes> StorePeers::TakeLocalMessages() { return std::exchange(local_messages_, {}); }

}  // namespace hulmesh
