#pragma once

#include "commit/log_limits.h"
#include "control/cluster_state.h"
#include "control/control_host.h"
#include "transport/link_monitor.h"
#include "transport/transport.h"

namespace hulmesh {

// Spreads link states, epochs and the decision log, and on the root records them in etcd. Methods
// that take messages or responses throw CorruptData for a malformed one, and Error if the machine
// must stop, because etcd contradicts its checkpoint or belongs to another cluster.
class ControlPlane : public OutcomeFinder {
 public:
  // The references must outlive the control plane. `now` is the node's clock.
  ControlPlane(ClusterState& state, Transport& transport, LinkMonitor& monitor, ControlHost& host,
               const Time& now, const LogLimits& limits = {});

  // Takes what the machine's disk holds. Must precede any input.
  void SetCheckpoint(const Checkpoint& checkpoint);
  void HandleLinkUp(Port port);
  // `port` is set for a message from a neighbor; otherwise `sender` sent it by unicast.
  void HandleMessage(std::optional<Port> port, MachineId sender, ByteView message);
  void HandleStoreResponse(const StoreResponse& response);

  // Takes an encoded StatusRequest or ApplyPlacementRequest, and answers it with SendToClient.
  void ForwardToRoot(ConnectionId connection, Bytes client_message);
  void HandleConnectionClosed(ConnectionId connection);

  // A call or a step that the registry has not decided gets nullptr, as does one of format 1.
  void FindOutcome(const CallId& call, Handler handler) override;
  void FindOutcome(StepId step, Handler handler) override;

  void Poll();
  [[nodiscard]] Time GetNextDeadline() const;
  // True on the epoch's root while it waits for etcd, and after it has given up its role.
  [[nodiscard]] bool IsDecisionInDoubt() const;
};

}  // namespace hulmesh
