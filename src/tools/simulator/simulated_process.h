#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "node/node.h"
#include "tools/simulator/scheduler.h"
#include "tools/simulator/simulated_plane.h"
#include "tools/simulator/simulated_wire.h"

namespace hulmesh {

class SimulatedCluster;

// Both ends of one client connection.
struct SimulatedSocket {
  ConnectionId id = 0;
  MachineId machine = 0;
  std::string client_name;
  // The client's handlers. The bytes are whole messages. Neither is called after a local close.
  std::function<void(ByteView)> on_bytes;
  std::function<void()> on_close;
  bool is_closed_by_client = false;
  bool is_closed_by_node = false;
  OrderedChannel to_node;
  OrderedChannel to_client;
};

// One run of the daemon on one machine: the production Node and the event loop around it. Events
// hold it by weak pointer, so that those of a killed process have no effect.
class SimulatedProcess final : public NodeEnvironment,
                               public std::enable_shared_from_this<SimulatedProcess> {
 public:
  // The references must outlive the process.
  SimulatedProcess(SimulatedCluster& cluster, MachineId machine, Disk& disk);

  [[nodiscard]] const Node& GetNode() const { return node_; }
  [[nodiscard]] std::uint64_t GetReservedStepBytes() const { return memory_.GetStepBytes(); }
  // These two include the planes.
  [[nodiscard]] LinkByteCounts GetLinkByteCounts(Port port) const;
  [[nodiscard]] std::size_t GetOpenTokenCount() const;
  [[nodiscard]] LinkMonitor& GetLinkMonitor() { return node_.GetLinkMonitor(); }
  [[nodiscard]] MachineId GetMachine() const { return machine_; }
  [[nodiscard]] bool IsPaused() const { return is_paused_; }
  void SetPaused(bool is_paused);
  // Schedules a round of the event loop.
  void WakeAt(Time time);

  // Each of these runs in the process's next round after `time`.
  void DeliverLinkUp(Time time, Port port, std::uint32_t session);
  // A link's connection 0 is the node's, and the others are those of its planes.
  void DeliverLinkBytes(Time time, Port port, int connection, std::uint32_t session, Bytes bytes);
  void DeliverLinkDown(Time time, Port port, std::uint32_t session);
  void DeliverClientBytes(Time time, ConnectionId client, Bytes bytes);
  void DeliverClientClose(Time time, ConnectionId client);
  void DeliverDirectRequest(Time time, std::uint64_t request_id, Bytes message);
  void DeliverDirectResponse(Time time, std::uint64_t request_id, Bytes message);

  void SetLinkRate(Port port, double bytes_per_second);
  void AcceptClient(const std::shared_ptr<SimulatedSocket>& socket);
  void CloseAllClients();

 private:
  struct Link {
    SimulatedWire wire;
    std::uint32_t session = 0;  // 0 while the link is down.
    Bytes unconsumed_bytes;
    std::vector<InterfaceCounters> counters;  // Of each connection.
    int next_connection = 0;                  // They take turns on the wire.
  };
  struct Client {
    std::shared_ptr<SimulatedSocket> socket;
    Bytes unconsumed_bytes;
  };

  void SendToClient(ConnectionId client, ByteView bytes, ByteView row) override;
  void CloseClient(ConnectionId client) override;
  void ResetLink(Port port) override;
  void SendEtcdRequest(const EtcdRequest& request) override;
  void SendDirectRequest(std::uint64_t request_id, MachineId destination,
                         ByteView message) override;
  void SendDirectResponse(std::uint64_t request_id, ByteView message) override;
  void Log(LogLevel level, std::string_view message) override;
  std::uint64_t GetAvailableMemory() override;
  [[nodiscard]] bool HasLocalNodeExited(MachineId machine) override;
  Duration GetWallClockTime() override;

  void DeliverInput(Time time, Scheduler::Action input);
  void RunRound();
  // Sends at most one frame, and returns whether it did.
  bool TransmitFrame(Port port);
  [[nodiscard]] LinkEndpoint& GetEndpoint(int connection);
  // Returns the next connection of `port` with queued bytes.
  [[nodiscard]] std::optional<int> FindSendingConnection(Port port);

  SimulatedCluster& cluster_;
  Scheduler& scheduler_;
  const MachineId machine_;
  std::vector<Link> links_;
  std::map<ConnectionId, Client> clients_;
  std::vector<Scheduler::Action> inputs_;
  bool is_paused_ = false;
  Time wake_time_ = kNever;
  Time busy_end_time_{};  // Until then, the process works on the records that it has sent.
  Node node_;
  MemoryAdmission& memory_ = node_.GetMemoryAdmission();
  std::deque<SimulatedPlane> planes_;
};

}  // namespace hulmesh
