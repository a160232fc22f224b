#pragma once

#include "control/exchange/exchange.h"
#include "control/jobs/job_service.h"
#include "control/plane/control_plane.h"
#include "control/rebalancer/demand_collector.h"
#include "node/client_message_reader.h"
#include "node/node_shards.h"
#include "node/placement_admission.h"
#include "storage/replication/result_store.h"

namespace hulmesh {

// Decodes the client protocol of one node, and passes each message to the part that handles it.
class ClientGateway {
 public:
  // The references must outlive the gateway.
  ClientGateway(const ClusterState& state, ClientChannel& clients, ControlPlane& control,
                JobService& jobs, Exchange& exchange, NodeShards& shards, ResultStore& store,
                DemandRecorder& demand_recorder, DemandCollector& demand_collector,
                MemoryAdmission& memory, PlacementAdmission& placement_admission);

  // Has the contract of Node::HandleClientBytes.
  [[nodiscard]] std::size_t HandleBytes(ConnectionId connection, ByteView bytes);
  // Returns whether any message but an ExpertReply has arrived since the previous call.
  [[nodiscard]] bool TakeControlFlag() { return std::exchange(has_control_input_, false); }
  void HandleClosed(ConnectionId connection);
  // Sends `error` and closes the connection.
  void RefuseConnection(ConnectionId connection, const FatalError& error);
  // Tells all parts about the connections that the sessions have closed.
  void ReleaseClosedConnections();

 private:
  void HandleHello(ConnectionId connection, const ClientMessageView& message);
  void HandleMessage(ConnectionId connection, const ClientMessageView& message);
  // Throws Unavailable unless the request has a reply for `failure`.
  void HandleRefusedMessage(ConnectionId connection, const ClientMessageView& head,
                            const Failure& failure);
  void HandleSubmit(const CallTracker::Caller& caller, Submit submit);
  void HandleDemandRequest(ConnectionId connection, const DemandRequest& request);
  template <typename Message>
  void ForwardToRoot(ConnectionId connection, ByteView body);
  // Throws InvalidArgument for a member of the client group.
  void RequireOwner(ConnectionId connection) const;

  const ClusterState& state_;
  ClientChannel& clients_;
  ControlPlane& control_;
  JobService& jobs_;
  Exchange& exchange_;
  NodeShards& shards_;
  ResultStore& store_;
  DemandRecorder& demand_recorder_;
  DemandCollector& demand_collector_;
  PlacementAdmission& placement_admission_;
  ClientMessageReader reader_;
  int demand_request_count_ = 0;  // Open ones.
  bool has_control_input_ = false;
};

}  // namespace hulmesh
