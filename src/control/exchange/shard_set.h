#pragma once

#include <optional>
#include <vector>

#include "dataplane/api/shard_channel.h"

namespace hulmesh {

// The shards of one machine, with their latest status.
class ShardSet {
 public:
  // The channels must outlive the set. With a `max_small_token_count`, the last of several shards
  // gets the batches of at most that many tokens, and no others.
  explicit ShardSet(std::vector<ShardChannel*> channels,
                    std::optional<std::uint32_t> max_small_token_count = std::nullopt)
      : channels_(std::move(channels)),
        max_small_token_count_(max_small_token_count),
        statuses_(channels_.size()) {}

  [[nodiscard]] std::size_t GetCount() const { return channels_.size(); }
  [[nodiscard]] ShardChannel& GetChannel(std::size_t index) const { return *channels_[index]; }
  // A token stays on this shard on every machine, so only its source decides.
  [[nodiscard]] std::size_t SelectShard(MachineId source, std::uint32_t token_index,
                                        std::uint32_t token_count) const {
    const std::size_t count = GetCount() - (max_small_token_count_ ? 1 : 0);
    return count == 0 || token_count <= max_small_token_count_ ? count
                                                               : (source + token_index) % count;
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
  const std::optional<std::uint32_t> max_small_token_count_;
  std::vector<shard_event::ShardStatus> statuses_;
};

}  // namespace hulmesh
