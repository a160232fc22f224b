#pragma once

#include <vector>

#include "dataplane/api/shard_events.h"

namespace hulmesh {

// The control plane's end of the two queues of one shard. Each keeps its order, and may delay its
// messages for any time.
class ShardChannel {
 public:
  virtual ~ShardChannel() = default;

  virtual void SendCommand(ShardCommand command) = 0;
  // True if an event has arrived that should not wait for the next periodic poll.
  [[nodiscard]] virtual bool HasUrgentEvents() const = 0;
  // Appends the events that have arrived.
  virtual void ReceiveEvents(std::vector<ShardEvent>& events) = 0;
};

}  // namespace hulmesh
