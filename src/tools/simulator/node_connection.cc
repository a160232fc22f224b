#include "tools/simulator/node_connection.h"

#include <utility>

#include "protocol/wire_sizes.h"

namespace hulmesh {
namespace {

constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(300);

}  // namespace

NodeConnection::NodeConnection(SimulatedCluster& cluster, MachineId machine,
                               MessageHandler handle_message)
    : cluster_(cluster), machine_(machine), handle_message_(std::move(handle_message)) {
  Connect();
}

void NodeConnection::SendBytes(Bytes messages) {
  cluster_.SendToNode(*socket_, std::move(messages));
}

void NodeConnection::Reconnect() {
  DropSocket();
  Scheduler& scheduler = cluster_.GetScheduler();
  scheduler.ScheduleAfter(scheduler.DrawLogUniform(kMinReconnectDelay, kMaxReconnectDelay),
                          [this] { Connect(); });
}

void NodeConnection::Close() {
  is_closed_ = true;
  DropSocket();
}

void NodeConnection::Connect() {
  if (socket_ || is_closed_) return;
  socket_ = cluster_.ConnectClient(machine_);
  if (!socket_) {
    Reconnect();
    return;
  }
  socket_->on_bytes = [this](ByteView bytes) { HandleBytes(bytes); };
  socket_->on_close = [this] { Reconnect(); };
  SendBytes(EncodeClientMessage(
      Hello{.protocol_version = kProtocolVersion, .client = {.id = 2 * socket_->id}}));
}

void NodeConnection::DropSocket() {
  if (socket_) cluster_.CloseSocket(*socket_);
  socket_.reset();
}

void NodeConnection::HandleBytes(ByteView bytes) {
  while (socket_) {
    const std::optional<ClientMessageView> message = TakeClientMessage(bytes);
    if (!message) return;
    if (message->type == FatalError::kType) {
      const auto error = Decode<FatalError>(message->body);
      Require<Error>(!error.is_permanent, "machine {} rejected a valid client: {}", machine_,
                     error.reason);
      return;
    }
    handle_message_(*message);
  }
}

}  // namespace hulmesh
