#pragma once

#include <deque>

#include "node/node.h"
#include "node/shard_plane.h"
#include "tools/simulator/scheduler.h"

namespace hulmesh {

// Returns a delay of at most `max_delay`. Most are short, so that a long one reorders its message
// with many other inputs.
[[nodiscard]] Duration DrawShardDelay(Scheduler& scheduler, Duration max_delay);

// One data thread of a SimulatedProcess: the production ShardPlane, and the two queues between it
// and the Node. Each batch of messages waits for a random time, and for the earlier batches.
class SimulatedPlane {
 public:
  // The references must outlive the object.
  SimulatedPlane(const ClusterConfig& config, MachineId machine, int index, Node& node,
                 Scheduler& scheduler, Duration max_delay);

  [[nodiscard]] ShardPlane& GetPlane() { return plane_; }
  [[nodiscard]] const ShardPlane& GetPlane() const { return plane_; }
  // Takes bytes of the port's connection. They wait until the plane knows of their session.
  void AddLinkBytes(Port port, std::uint32_t session, ByteView bytes);
  // Gives the node the output that is due.
  void DeliverOutput();
  // Follows the node's Poll.
  void RunRound();
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Socket {
    std::uint32_t session = 0;
    Bytes unconsumed_bytes;
  };
  template <typename Message>
  using Queue = std::deque<std::pair<Time, std::vector<Message>>>;

  template <typename Message>
  void SendBatch(std::vector<Message> batch, Queue<Message>& queue);

  const int index_;
  Node& node_;
  Scheduler& scheduler_;
  const Duration max_delay_;
  ShardPlane plane_;
  std::array<Socket, kPortCount> sockets_;
  Queue<PlaneInput> input_;
  Queue<PlaneOutput> output_;
};

}  // namespace hulmesh
