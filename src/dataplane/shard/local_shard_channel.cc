#include "dataplane/shard/local_shard_channel.h"

namespace hulmesh {

void LocalShardChannel::SendCommand(ShardCommand command) {
  if (!IsDelayed() || !std::exchange(has_snapshot_, true))
    return shard_.ApplyCommand(std::move(command));
  const bool ends_epoch = std::holds_alternative<shard_command::EndEpoch>(command);
  commands_.emplace_back(DrawDeliveryTime(), std::move(command));
  if (ends_epoch) ApplyCommands(kNever);
}

bool LocalShardChannel::HasUrgentEvents() const {
  if (!IsDelayed()) return shard_.HasUrgentEvents();
  return !events_.empty() && events_.front().first <= now_;
}

void LocalShardChannel::ReceiveEvents(std::vector<ShardEvent>& events) {
  if (!IsDelayed()) return shard_.TakeEvents(events);
  for (; HasUrgentEvents(); events_.pop_front())
    events.push_back(std::move(events_.front().second));
}

void LocalShardChannel::Poll() {
  ApplyCommands(now_);
  shard_.Poll();
  if (!IsDelayed()) return;
  std::vector<ShardEvent> events;
  shard_.TakeEvents(events);
  for (ShardEvent& event : events) events_.emplace_back(DrawDeliveryTime(), std::move(event));
}

Time LocalShardChannel::GetNextDeadline() const {
  if (shard_.HasUrgentEvents()) return now_;
  return std::min({shard_.GetNextDeadline(), commands_.empty() ? kNever : commands_.front().first,
                   events_.empty() ? kNever : events_.front().first});
}

// Most delays are short, so that long ones reorder a message with many other inputs.
Time LocalShardChannel::DrawDeliveryTime() {
  constexpr unsigned kHalvingCount = 12;
  return now_ + max_delay_ / (1U << (random_() % kHalvingCount));
}

void LocalShardChannel::ApplyCommands(Time end_time) {
  for (; !commands_.empty() && commands_.front().first <= end_time; commands_.pop_front())
    shard_.ApplyCommand(std::move(commands_.front().second));
}

}  // namespace hulmesh
