#pragma once

#include <vector>

#include "tools/simulator/scheduler.h"
#include "topology/topology.h"

namespace hulmesh {

class SimulatedCluster;

// The connections between neighbors: ordered delivery, handshakes, and link faults. All LinkIds are
// directed and must be connected in the topology.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(SimulatedCluster& cluster);

  // Called by the process at the sending end of `link`.
  void SendFrame(LinkId link, int connection, std::uint32_t session, Bytes bytes,
                 Time departure_time);
  void CloseConnection(LinkId link, std::uint32_t session);

  // The machine's process has started or resumed.
  void HandleProcessReady(MachineId machine);
  // Unless `is_silent`, the neighbors see the connections close.
  void HandleProcessEnded(MachineId machine, bool is_silent);

  // Sets the remaining part of the nominal rate; 0 drops all bytes silently.
  void SetFraction(LinkId link, double fraction);
  // Closes the connection at the sending end.
  void ResetConnection(LinkId link);
  // Delays all later bytes until `duration` has passed, as retransmissions do.
  void StallLink(LinkId link, Duration duration);
  // Inverts one bit of the next frame.
  void CorruptNextFrame(LinkId link) { wires_[link].corrupts_next_frame = true; }

 private:
  struct Wire {
    std::vector<OrderedChannel> channels;  // Of each connection.
    double fraction = 1;
    std::uint32_t session = 0;  // Of the latest handshake.
    bool is_open = false;       // The sending end has not closed that session.
    bool has_lost_bytes = false;
    bool corrupts_next_frame = false;
    bool is_connecting = false;
  };

  [[nodiscard]] Time DrawArrivalTime(LinkId link, int connection = 0, Time departure_time = {});
  void DelayConnections(LinkId link, Time time);
  void SendClose(LinkId link);
  void ScheduleHandshake(LinkId link);
  void AttemptHandshake(LinkId link);
  void ApplyRate(LinkId link);

  SimulatedCluster& cluster_;
  Scheduler& scheduler_;
  const Topology& topology_;
  std::vector<Wire> wires_;
  std::uint32_t session_count_ = 0;
};

}  // namespace hulmesh
