#pragma once

#include "dataplane/transport/transport.h"
#include "routing/router.h"

namespace hulmesh {

// Polls the router of a member, and queues its messages. Returns its next deadline.
[[nodiscard]] inline Time PollRouter(Router& router, Transport& transport, Time now) {
  std::array<LinkUsage, kPortCount> links;
  for (Port port = 0; port < kPortCount; ++port) {
    const LinkByteCounts& counts = transport.GetByteCounts(port);
    links[port] = {
        counts.control_bytes + counts.dispatch_bytes + counts.combine_bytes + counts.storage_bytes,
        transport.GetQueuedBytes(port)};
  }
  const Time deadline = router.Poll(now, links);
  for (RouterMessage& message : router.TakeMessages()) {
    message.content.insert(message.content.begin(),
                           static_cast<std::uint8_t>(ControlMessageType::kRouting));
    transport.SendAdvisoryMessage(message.port, message.content);
  }
  return deadline;
}

}  // namespace hulmesh
