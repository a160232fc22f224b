#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "dataplane/api/shard_channel.h"

namespace hulmesh {

// The shards of one machine, with their latest status.
class ShardSet {
 public:
  // Applies to the batches of at most `max_token_count` tokens. The last of several shards gets
  // them unless `are_planes_polling`, and gets no others.
  struct SmallBatchRule {
    std::size_t max_token_count = 0;
    std::function<bool()> are_planes_polling;
    // The second of two planes shares a CPU with the worker, for whose batches its tokens wait. It
    // then gets 3 tokens in 8. Measurements: journal/time-decode.md.
    bool is_second_plane_shared = false;
  };

  // The channels must outlive the set.
  explicit ShardSet(std::vector<ShardChannel*> channels, std::optional<SmallBatchRule> rule = {})
      : channels_(std::move(channels)), rule_(std::move(rule)), statuses_(channels_.size()) {}

  [[nodiscard]] std::size_t GetCount() const { return channels_.size(); }
  [[nodiscard]] ShardChannel& GetChannel(std::size_t index) const { return *channels_[index]; }
  // A token stays on this shard on every machine, so only its source decides. Neither
  // `token_index` nor `token_count` counts padding.
  [[nodiscard]] std::size_t SelectShard(MachineId source, std::uint32_t token_index,
                                        std::uint32_t token_count) const {
    const std::size_t count = GetCount() - (rule_ ? 1 : 0);
    if (count == 0) return 0;
    if (rule_ && token_count <= rule_->max_token_count) {
      if (!rule_->are_planes_polling()) return count;
      if (rule_->is_second_plane_shared)
        return (source * token_count + token_index) * 3 % 8 < 3 ? 1 : 0;
    }
    return (source + token_index) % count;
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
  const std::optional<SmallBatchRule> rule_;
  std::vector<shard_event::ShardStatus> statuses_;
};

}  // namespace hulmesh
