#pragma once

#include <map>
#include <set>

#include "control/leadership.h"
#include "control/report_aggregator.h"
#include "transport/link_monitor.h"
#include "transport/transport.h"

namespace hulmesh {

// What the control plane needs from its node. A method may call SendReport and SendTelemetry.
class ControlHost {
 public:
  virtual ~ControlHost() = default;

  // The current epoch is about to end.
  virtual void HandleEpochEnd() = 0;
  // The ClusterState and the transport have the new epoch.
  virtual void HandleEpochBegin() = 0;
  virtual void HandleViewChanged() = 0;
  // The history has skipped outcomes that are too old to obtain. HandleOutcome follows.
  virtual void HandleHistoryGap() = 0;
  virtual void HandleOutcome(const Outcome& outcome, ByteView encoded_outcome,
                             bool needs_telemetry) = 0;
  virtual void HandleGuidance(const GuidanceMessage& guidance) = 0;
  virtual void HandleBarrier(const CallId& key) = 0;
  // Must lead to a report of ReportKind::kPlacement.
  virtual void HandlePlacementPreparation(const PlacementPreparation& preparation) = 0;

  virtual void SaveCheckpoint(const Checkpoint& checkpoint) = 0;
  virtual void SendToClient(ConnectionId client, ByteView messages) = 0;
  virtual void SendStoreRequest(const StoreRequest& request) = 0;
  virtual void Log(LogLevel level, std::string_view message) = 0;
};

// Spreads link states, epochs and outcomes, and carries reports up and guidance down the spanning
// tree. Methods that take messages throw CorruptData, and Error if etcd has contradicted this
// machine's checkpoint.
class ControlPlane : private RootHost {
 public:
  // The references must outlive the control plane. `now` is the node's clock.
  ControlPlane(ClusterState& state, Transport& transport, LinkMonitor& monitor, ControlHost& host,
               const Time& now);

  void HandleLinkUp(Port port);
  // `port` is set for a message from a neighbor; otherwise `sender` sent it by unicast.
  void HandleMessage(std::optional<Port> port, MachineId sender, ByteView message);
  void HandleStoreResponse(const StoreResponse& response) {
    leadership_.HandleStoreResponse(response, now_);
  }

  void SendReport(const Report& report) {
    SendControl(state_.machine, EncodeControlMessage(report));
  }
  void SendProgress(const Report& report) {
    SendControl(state_.record.root, EncodeControlMessage(Progress{report}));
  }
  // Contributes to a report of all members.
  void SendMemberReport(const ReportId& id, Bytes items, std::string error);
  // Sends an encoded client message to the root, in each epoch until the root answers the client.
  void ForwardToRoot(ConnectionId client, Bytes client_message);
  void HandleClientClosed(ConnectionId client);

  void Poll(std::uint32_t under_replicated_count);
  [[nodiscard]] Time GetNextDeadline() const;
  [[nodiscard]] bool IsDecisionInDoubt() const { return leadership_.IsDecisionInDoubt(); }

 private:
  struct Neighbor {
    Epoch epoch = 0;  // The latest that it is known to have.
    Epoch placement_version = 0;
    std::optional<StepId> next_step;  // Set for a child that has subscribed in this epoch.
  };
  struct ForwardedRequest {
    ConnectionId client = 0;
    Bytes client_message;
  };

  void AdoptEpoch(const EpochAnnouncement& announcement) override;
  void AdoptOutcome(const OutcomeAnnouncement& announcement) override;
  void SendControl(MachineId destination, ByteView message) override;
  void SendStoreRequest(const StoreRequest& request) override { host_.SendStoreRequest(request); }
  void Log(LogLevel level, std::string_view message) override { host_.Log(level, message); }

  void HandleNeighborMessage(Port port, ControlMessageType type, ByteView body);
  void HandleReport(const Report& report);
  void HandleRootReply(const RootReply& reply);
  void HandleLinkStatesChanged();
  void InstallEpoch(const EpochAnnouncement& announcement);
  void AnnounceEpoch(Port port);
  void SendOutcomes(Port port);
  void SendHistoryReports();
  void SendToChildren(ByteView message);
  void SendForwardedRequest(std::uint64_t request_id, const ForwardedRequest& request);
  void FloodLinkStates();
  void UpdateView();

  ClusterState& state_;
  Transport& transport_;
  LinkMonitor& monitor_;
  ControlHost& host_;
  const Time& now_;
  ReportAggregator aggregator_;
  Leadership leadership_;
  std::array<Neighbor, kPortCount> neighbors_;
  std::set<CallId> steps_with_telemetry_;
  std::uint32_t next_history_round_ = 0;
  std::map<std::uint64_t, ForwardedRequest> forwarded_requests_;
  std::uint64_t next_request_id_ = 0;
  Time flood_time_ = kNever;
  Time last_flood_time_{};
};

}  // namespace hulmesh
