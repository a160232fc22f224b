#pragma once

#include <array>
#include <deque>

#include "net/link/cable_checker.h"
#include "net/link/direct_client.h"
#include "net/link/direct_server.h"
#include "net/link/heartbeat_channel.h"
#include "net/link/link.h"
#include "net/link/link_comparator.h"
#include "net/link/stall_monitor.h"
#include "node/node.h"

namespace hulmesh {

using LinkFractions = std::array<double, kPortCount>;  // See link_fault.h.

// A connection that the LinkSet has established for one of the node's planes.
struct PlaneConnection {
  int shard_index = 0;
  Port port = 0;
  std::uint32_t session = 0;
  BufferedSocket socket;
};

// All links of one machine, with their connections, heartbeats and measurements. The event loop
// waits through it, because frames on an emulated wire and datagrams are handled without a round.
class LinkSet {
 public:
  // The references must outlive the object. `node` may be constructed later, before any other call.
  // Throws IoError if one of the machine's ports is in use.
  LinkSet(const StateDirectory& state_directory, const ClusterConfig& config,
          const Deployment& deployment, MachineId machine, Node& node);

  // Takes the addresses after a host has been replaced. Established connections stay.
  void SetDeployment(const Deployment& deployment);
  // Applies the faults of the emulated wires to the node's connections.
  void SetFractions(const LinkFractions& fractions);
  // These four are as in Link.
  void SetNominalRate(double rate);
  void RequestReset(Port port) { links_[port].RequestReset(); }
  void StartMeasurement(Duration duration);
  [[nodiscard]] std::array<PortReport, kPortCount> MakeReports() const;

  // For the planes. Any thread may call the first two, and pass the link to Link::ShareWire.
  [[nodiscard]] LinkAddresses GetAddresses(Port port) const {
    return addresses_[port].value_or(LinkAddresses{});
  }
  [[nodiscard]] const Link& GetLink(Port port) const { return links_[port]; }
  [[nodiscard]] std::vector<PlaneConnection> TakePlaneConnections() {
    return std::exchange(plane_connections_, {});
  }

  // For the requests that bypass the links. Receive passes their input to the node.
  [[nodiscard]] DirectClient& GetDirectClient() { return direct_client_; }
  [[nodiscard]] DirectServer& GetDirectServer() { return direct_server_; }

  // Ignores all connections until `deadline`, or until a neighbor's wake-up.
  void SleepUntil(Time deadline);
  void AddTo(PollSet& poll_set, bool expects_input);  // As in Link.
  // Returns the latest time for the next round.
  [[nodiscard]] Time GetNextDeadline() const;
  // Returns the latest time for the next SleepUntil, WaitUntil or round.
  [[nodiscard]] Time GetNextReleaseTime() const;
  // Like poll_set.WaitUntil.
  void WaitUntil(PollSet& poll_set, Time deadline);
  // Passes on the frames whose latency has elapsed. Returns false if a socket is full, which only
  // the next round can wait for.
  bool ReleaseFrames();
  void RecordPolling(Duration duration) { stalls_.RecordPolling(duration); }

  // Both return the number of bytes moved.
  std::size_t Receive(const PollSet& poll_set);
  std::size_t Transmit(const PollSet& poll_set);
  // Tells the node how late the heartbeat thread is, and which silent neighbors on this host only
  // wait for a CPU. Call it directly before Node::Poll.
  void ReportSchedulingDelay(Time now);
  // Takes the bytes that the round moved, and the delay before the next one.
  void FinishRound(std::size_t link_bytes, Duration batching_delay);

 private:
  // A neighbor's CPU time when its reply first was overdue in the silence since `input_time`.
  struct OverdueReply {
    Time input_time = kNever;
    Duration cpu_time{};
  };

  [[nodiscard]] LinkConnector::Demands GetDemands() const;
  void HandleHeartbeat(Port port, const LinkHeartbeat& heartbeat);
  void PublishSessions();
  void CompareUnlimitedLinks();
  [[nodiscard]] bool IsReplyWaitingForCpu(Port port);
  void WakeNeighbors();
  // Calls `wait` with `deadline`, and returns its result.
  template <typename Wait>
  bool MeasureWait(Time deadline, Wait wait);

  const ClusterConfig& config_;
  const MachineId machine_;
  Node& node_;
  const PortAddresses addresses_;
  const LinkConnector::KeyLoader load_keys_;
  LinkConnector connector_;
  DirectClient direct_client_;
  DirectServer direct_server_;
  CableChecker cables_;
  std::deque<Link> links_;
  std::vector<PlaneConnection> plane_connections_;
  HeartbeatChannel heartbeats_;
  ThreadTimeReader thread_times_;
  StallMonitor stalls_;
  std::array<OverdueReply, kPortCount> overdue_replies_;
  LinkComparator comparator_;
  bool wakes_neighbors_ = false;
  std::uint64_t decided_step_count_ = 0;
};

}  // namespace hulmesh
