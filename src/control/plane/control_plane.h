#pragma once

#include "control/commit/outcome_lookup.h"
#include "control/commit/placement_coordinator.h"
#include "control/plane/exit_detector.h"
#include "control/plane/leadership.h"
#include "control/plane/link_state_flooder.h"
#include "control/plane/request_forwarder.h"
#include "control/plane/status_service.h"
#include "control/plane/subtree_aggregator.h"
#include "protocol/admin_message.h"

namespace hulmesh {

// Spreads link states, epochs and the decision log, and on the root records them in etcd. Methods
// that take messages or responses throw CorruptData for a malformed one, and Error if the machine
// must stop, because etcd contradicts its checkpoint or belongs to another cluster.
class ControlPlane : public OutcomeFinder, private LeadershipEnvironment {
 public:
  // The references must outlive the control plane. `now` is the node's clock.
  ControlPlane(ClusterState& state, Transport& transport, LinkMonitor& monitor,
               ControlEnvironment& environment, const Time& now, const LogLimits& limits = {});

  // Takes what the machine's disk holds. Must precede any input.
  void SetCheckpoint(const Checkpoint& checkpoint) { follower_.SetCheckpoint(checkpoint); }
  // As in Node.
  void SetHostAddresses(std::vector<HostAddress> addresses) {
    flooder_.SetHostAddresses(std::move(addresses));
  }
  void HandleLinkUp(Port port) { flooder_.HandleLinkUp(port); }
  // The link is being reset because nothing has arrived on it.
  void HandleLinkSilent(Port port) { flooder_.HandleLinkSilent(port); }
  // Returns whether all paths to the neighbor are down or suspected, while this machine's side
  // can continue without it.
  [[nodiscard]] bool IsNeighborCutOff(Port port) const;
  // `port` is set for a message from a neighbor; otherwise `sender` sent it by unicast.
  void HandleMessage(std::optional<Port> port, MachineId sender, ByteView message);
  void HandleEtcdResponse(const EtcdResponse& response);

  // Answers with SendToClient.
  // Requires that this machine is the root.
  [[nodiscard]] std::optional<PlacementWait> FindPlacementWait() const;
  void RequestStatus(ConnectionId connection, const StatusRequest& request) {
    status_.AddRequest(connection, request, now_);
  }
  // Takes an encoded ApplyPlacementRequest, DrainRequest, StoppableRequest or SettingsRequest, and
  // answers it with SendToClient.
  void ForwardToRoot(ConnectionId connection, Bytes client_message) {
    forwarder_.AddRequest(connection, std::move(client_message));
  }
  void HandleConnectionClosed(ConnectionId connection) {
    forwarder_.HandleConnectionClosed(connection);
    status_.HandleConnectionClosed(connection);
  }

  // These two are as in Node.
  bool SendAdminMessage(MachineId destination, const AdminMessage& message);
  [[nodiscard]] std::vector<ReceivedAdminMessage> TakeAdminMessages() {
    return std::exchange(admin_messages_, {});
  }

  // A call or a step that the registry has not decided gets nullptr, as does one of format 1.
  void FindOutcome(const CallId& call, Handler handler) override {
    lookup_.FindOutcome(call, std::move(handler));
  }
  void FindOutcome(StepId step, Handler handler) override {
    lookup_.FindOutcome(step, std::move(handler));
  }

  void Poll();
  [[nodiscard]] Time GetNextDeadline() const;
  // True on the epoch's root while it waits for etcd, and after it has given up its role.
  [[nodiscard]] bool IsDecisionInDoubt() const {
    return state_.IsRoot() && !leadership_.CanPropose();
  }

 private:
  void AdoptEpoch(EpochRecord record) override;
  [[nodiscard]] std::vector<LogEntry> CollectEntries() override;
  void Log(LogLevel level, std::string_view message) override { environment_.Log(level, message); }

  [[nodiscard]] UnixMilliseconds GetUnixTime() const override { return environment_.GetUnixTime(); }

  void HandleWholeMessage(std::optional<Port> port, MachineId sender, ByteView message);
  void HandleNeighborMessage(Port port, ControlMessageType type, ByteView body);
  void HandleAnnouncement(Port port, EpochAnnouncement announcement);
  void HandleRootRequest(MachineId sender, const RootRequest& request);
  void HandleDrainRequest(const Requester& requester, DrainRequest request);
  void RequestDrainChanges();
  void InstallEpoch(const PathTree& tree);
  void UpdateView();
  void RecordWorkerChanges();
  void PublishReports(const LocalFacts& facts);
  [[nodiscard]] const SubtreeReport* FindPlacementProgress() const;

  ClusterState& state_;
  Transport& transport_;
  ControlEnvironment& environment_;
  const Time& now_;
  const LogLimits limits_;
  LinkStateFlooder flooder_;
  ExitDetector exit_detector_{state_, environment_};
  ControlChannel channel_;
  LogFollower follower_;
  OutcomeLookup lookup_;
  Leadership leadership_;
  SubtreeAggregator durability_reports_;
  SubtreeAggregator placement_reports_;
  PlacementCoordinator placement_coordinator_;
  TelemetryCollector telemetry_;
  StatusService status_;
  RequestForwarder forwarder_;
  std::vector<ReceivedAdminMessage> admin_messages_;
  std::vector<DrainRequest> drain_changes_;  // That Leadership does not have yet.
  std::uint64_t link_change_count_ = 0;      // Of the link states, when Leadership was last told.
  std::uint64_t view_change_count_ = 0;      // Of the link states, at the latest UpdateView.
  MachineSet recorded_workers_;              // The available ones, as of the latest event.
  Time worker_event_time_ = kNever;
  LogPosition placement_change_position_ = 0;
  Time placement_change_time_{};  // When this machine applied that position.
};

}  // namespace hulmesh
