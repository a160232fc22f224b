#pragma once

#include <map>
#include <optional>

#include "control/commit/log_limits.h"
#include "control/plane/cluster_state.h"
#include "dataplane/transport/transport.h"

namespace hulmesh {

// Carries control messages of any size within an epoch, in fragments where they are large.
class ControlChannel {
 public:
  // The references must outlive the channel.
  ControlChannel(const ClusterState& state, const LogLimits& limits, Transport& transport)
      : state_(state), limits_(limits), transport_(transport) {}

  void SendToNeighbor(Port port, ByteView message);
  void SendToChildren(ByteView message);
  void SendToMachine(MachineId destination, ByteView message);
  void SendReply(const Requester& requester, ByteView client_message) {
    SendToMachine(requester.machine,
                  EncodeControlMessage(RootReply{requester.request_id, client_message}));
  }

  // Takes a fragment from the neighbor behind `port`, or else from `sender`. Returns the message
  // that it completes. Throws CorruptData.
  [[nodiscard]] std::optional<Bytes> AppendFragment(std::optional<Port> port, MachineId sender,
                                                    const Fragment& fragment);
  void HandleEpochEnd() { partial_messages_.clear(); }

 private:
  template <typename Send>
  void SendFragments(ByteView message, Send send) const;

  const ClusterState& state_;
  const LogLimits& limits_;
  Transport& transport_;
  std::map<std::pair<std::optional<Port>, MachineId>, Bytes> partial_messages_;
};

}  // namespace hulmesh
