#pragma once

#include <map>
#include <optional>
#include <set>

#include "control/control_plane.h"
#include "exchange/exchange.h"
#include "node/node.h"
#include "storage/result_store.h"

namespace hulmesh {

// Serves the client protocol of one node by passing each message to the part that handles it.
class ClientGateway {
 public:
  // The references must outlive the gateway.
  ClientGateway(const ClusterState& state, NodeEnvironment& environment, ControlPlane& control,
                Exchange& exchange, ResultStore& store);

  // Has the contract of Node::HandleClientBytes.
  [[nodiscard]] std::size_t HandleBytes(ConnectionId client, ByteView bytes);
  void HandleClosed(ConnectionId client);
  // Welcomes the waiting clients once the machine is serving.
  void Poll();

  void HandlePlacementPreparation(const PlacementPreparation& preparation);
  void HandleEpochEnd() {
    preparation_.reset();
    deferred_preparation_.reset();
  }

 private:
  struct Connection {
    Hello hello;
    bool is_welcomed = false;
  };
  struct Preparation {
    ConnectionId worker = 0;
    std::uint64_t request_id = 0;
    std::uint32_t proposal = 0;
  };

  void HandleHello(ConnectionId client, const ClientMessageView& message);
  void HandleMessage(ConnectionId client, std::uint64_t group, const ClientMessageView& message);
  void HandleSubmit(ConnectionId client, std::uint64_t group, Submit submit);
  void HandleReceipt(StepId step);
  void SendWelcome(ConnectionId client, Connection& connection);
  void ReportPreparation(std::uint32_t proposal, std::string error);
  template <typename Message>
  void ForwardToRoot(ConnectionId client, ByteView body);

  const ClusterState& state_;
  NodeEnvironment& environment_;
  ControlPlane& control_;
  Exchange& exchange_;
  ResultStore& store_;
  std::map<ConnectionId, Connection> connections_;
  std::set<StepId> early_receipts_;
  std::optional<Preparation> preparation_;
  std::optional<PlacementPreparation> deferred_preparation_;
  std::uint64_t preparation_count_ = 0;
};

}  // namespace hulmesh
