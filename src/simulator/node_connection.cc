#include "simulator/node_connection.h"

#include <utility>

#include "protocol/wire_sizes.h"

namespace hulmesh {
namespace {

constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(300);

}  // namespace

NodeConnection::NodeConnection(SimulatedCluster& cluster, MachineId machine, std::uint64_t group,
                               bool serves_experts, MessageHandler handle_message)
    : cluster_(cluster),
      machine_(machine),
      hello_{kProtocolVersion, group, serves_experts},
      handle_message_(std::move(handle_message)) {
  Connect();
}

void NodeConnection::SendBytes(Bytes messages) {
  if (IsReady()) cluster_.SendToNode(*socket_, std::move(messages));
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
  socket_->group = hello_.group;
  socket_->to_node = closed_channel_;
  socket_->on_bytes = [this](ByteView bytes) { HandleBytes(bytes); };
  socket_->on_close = [this] { Reconnect(); };
  cluster_.SendToNode(*socket_, EncodeClientMessage(hello_));
}

void NodeConnection::DropSocket() {
  if (socket_) {
    cluster_.CloseSocket(*socket_);
    closed_channel_ = socket_->to_node;
  }
  socket_.reset();
  ready_time_ = kNever;
}

void NodeConnection::HandleBytes(ByteView bytes) {
  while (socket_) {
    const std::optional<ClientMessageView> message = TakeClientMessage(bytes);
    if (!message) return;
    if (message->type == FatalError::kType) {
      throw Error(fmt::format("machine {} rejected a valid client: {}", machine_,
                              Decode<FatalError>(message->body).reason));
    }
    if (message->type == Welcome::kType) ready_time_ = cluster_.GetScheduler().GetTime();
    handle_message_(*message);
  }
}

}  // namespace hulmesh
