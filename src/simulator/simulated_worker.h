#pragma once

#include "simulator/node_connection.h"

namespace hulmesh {

// Returns the encoded ExpertReply of the built-in experts.
[[nodiscard]] Bytes MakeExpertReply(const ClusterConfig& config, const ExpertRequest& request);

// The client that hosts the experts of one machine in `--expert-mode client`.
class SimulatedWorker {
 public:
  // Replies leave in any order, after at most `max_reply_delay`.
  SimulatedWorker(SimulatedCluster& cluster, MachineId machine, Duration max_reply_delay);

  [[nodiscard]] NodeConnection& GetConnection() { return connection_; }

 private:
  void HandleMessage(const ClientMessageView& message);

  SimulatedCluster& cluster_;
  const Duration max_reply_delay_;
  NodeConnection connection_;
};

}  // namespace hulmesh
