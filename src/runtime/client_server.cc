#include "runtime/client_server.h"

#include "io/clock.h"
#include "io/unix_socket.h"
#include "protocol/client_messages.h"

namespace hulmesh {
namespace {

// Holds the results of a typical step, so that a late client costs no further wake-ups.
constexpr int kSendBufferBytes = 1 << 20;
// Most of the smallest send buffer that a client may have.
constexpr std::size_t kBacklogBytes = 160 << 10;

}  // namespace

ClientServer::ClientServer(const std::filesystem::path& socket_path)
    : listener_(ListenOnUnixSocket(socket_path)) {}

void ClientServer::AddTo(PollSet& poll_set) const {
  poll_set.Add(listener_);
  for (const auto& [id, client] : clients_) client.socket.AddTo(poll_set);
}

bool ClientServer::Receive(const PollSet& poll_set, Node& node) {
  bool has_backlog = false;
  for (auto& entry : clients_) {
    Client& client = entry.second;
    if (!poll_set.IsReadable(client.socket.GetDescriptor())) continue;
    const auto consume = [&node, &entry](ByteView bytes) {
      return entry.second.is_closing ? bytes.size()
                                     : node.HandleClientBytes(entry.first, bytes, ReadClock());
    };
    has_backlog |= client.socket.Receive(consume) >= kBacklogBytes;
    if (client.socket.HasEnded() && !std::exchange(client.is_closing, true)) {
      node.HandleClientClosed(entry.first, ReadClock());
    }
  }
  if (poll_set.IsReadable(listener_)) AcceptClients();
  return has_backlog;
}

void ClientServer::Flush(const PollSet& poll_set) {
  for (auto entry = clients_.begin(); entry != clients_.end();) {
    Client& client = entry->second;
    if (!client.is_blocked || poll_set.IsWritable(client.socket.GetDescriptor())) {
      client.socket.Flush();
      client.is_blocked = client.socket.HasOutput();
    }
    const bool is_finished = client.is_closing && (!client.is_blocked || client.socket.HasEnded());
    entry = is_finished ? clients_.erase(entry) : std::next(entry);
  }
}

void ClientServer::SendToClient(ConnectionId client, ByteView bytes) {
  const auto found = clients_.find(client);
  if (found != clients_.end() && !found->second.is_closing) found->second.socket.Queue(bytes);
}

void ClientServer::CloseClient(ConnectionId client) {
  const auto found = clients_.find(client);
  if (found != clients_.end()) found->second.is_closing = true;
}

void ClientServer::AcceptClients() {
  for (FileDescriptor descriptor; (descriptor = AcceptConnection(listener_)).IsOpen();) {
    SetSendBufferSize(descriptor, kSendBufferBytes);
    BufferedSocket socket(std::move(descriptor));
    if (clients_.size() < kMaxClientCount) {
      clients_.emplace(++last_client_id_, Client{std::move(socket)});
      continue;
    }
    Bytes message;
    AppendClientMessage(
        FatalError{fmt::format("the node has its maximum of {} clients", kMaxClientCount)},
        message);
    socket.Send(message);
  }
}

}  // namespace hulmesh
