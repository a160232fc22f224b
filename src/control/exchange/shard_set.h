#pragma once

#include <vector>

#include "dataplane/api/shard_channel.h"

namespace hulmesh {

// The shards of one machine, with their latest status.
class ShardSet {
 public:
  // The channels must outlive the set.
  explicit ShardSet(std::vector<ShardChannel*> channels)
      : channels_(std::move(channels)), statuses_(channels_.size()) {}

  [[nodiscard]] std::size_t GetCount() const { return channels_.size(); }
  [[nodiscard]] ShardChannel& GetChannel(std::size_t index) const { return *channels_[index]; }
  // A token stays on this shard on every machine. Small batches of different ranks use different
  // shards.
  [[nodiscard]] std::size_t SelectShard(MachineId source, std::uint32_t token_index) const {
    return (source + token_index) % channels_.size();
  }
  void BroadcastCommand(const ShardCommand& command) const {
    for (ShardChannel* channel : channels_) channel->SendCommand(command);
  }

  [[nodiscard]] const std::vector<shard_event::ShardStatus>& GetStatuses() const {
    return statuses_;
  }
  void SetStatus(std::size_t index, shard_event::ShardStatus status) {
    statuses_[index] = std::move(status);
  }

 private:
  const std::vector<ShardChannel*> channels_;
  std::vector<shard_event::ShardStatus> statuses_;
};

}  // namespace hulmesh
