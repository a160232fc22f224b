#pragma once

#include <deque>
#include <random>

#include "dataplane/api/shard_channel.h"
#include "dataplane/shard/data_shard.h"

namespace hulmesh {

// Connects a shard that runs on the control plane's thread and shares its transport. Without a
// delay, it applies each command at once. With one, it stands for a shard on another thread: each
// command and event waits for a random time, but an EndEpoch and the commands before it cannot.
class LocalShardChannel final : public ShardChannel {
 public:
  // The references must outlive the channel.
  LocalShardChannel(DataShard& shard, const Time& now, Duration max_delay = {},
                    std::uint64_t seed = 0)
      : shard_(shard), now_(now), max_delay_(max_delay), random_(seed) {}

  void SendCommand(ShardCommand command) override;
  [[nodiscard]] bool HasUrgentEvents() const override;
  void ReceiveEvents(std::vector<ShardEvent>& events) override;

  // These two include the shard's own.
  void Poll();
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  [[nodiscard]] bool IsDelayed() const { return max_delay_ > Duration{}; }
  [[nodiscard]] Time DrawDeliveryTime();
  void ApplyCommands(Time end_time);

  DataShard& shard_;
  const Time& now_;
  const Duration max_delay_;
  std::minstd_rand random_;
  bool has_snapshot_ = false;
  // With their delivery times. A message also waits for the earlier ones.
  std::deque<std::pair<Time, ShardCommand>> commands_;
  std::deque<std::pair<Time, ShardEvent>> events_;
};

}  // namespace hulmesh
