#pragma once

#include <functional>
#include <vector>

#include "dataplane/api/shard_channel.h"

namespace hulmesh {

// The shards of one machine, with their latest status.
class ShardSet {
 public:
  // The channels must outlive the set. With `get_max_small_token_count`, the last of several shards
  // gets the batches of at most that many tokens, and no others.
  explicit ShardSet(std::vector<ShardChannel*> channels,
                    std::function<std::size_t()> get_max_small_token_count = {})
      : channels_(std::move(channels)),
        get_max_small_token_count_(std::move(get_max_small_token_count)),
        statuses_(channels_.size()) {}

  [[nodiscard]] std::size_t GetCount() const { return channels_.size(); }
  [[nodiscard]] ShardChannel& GetChannel(std::size_t index) const { return *channels_[index]; }
  // A token stays on this shard on every machine, so only its source decides.
  [[nodiscard]] std::size_t SelectShard(MachineId source, std::uint32_t token_index,
                                        std::uint32_t token_count) const {
    const std::size_t count = GetCount() - (get_max_small_token_count_ ? 1 : 0);
    const bool is_small = get_max_small_token_count_ && token_count <= get_max_small_token_count_();
    return count == 0 || is_small ? count : (source + token_index) % count;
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
  const std::function<std::size_t()> get_max_small_token_count_;
  std::vector<shard_event::ShardStatus> statuses_;
};

}  // namespace hulmesh
