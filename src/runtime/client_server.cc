#include "runtime/client_server.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "io/clock.h"
#include "io/scheduling.h"
#include "io/unix_socket.h"
#include "protocol/client_messages.h"

namespace hulmesh {
namespace {

// The modes of the directories admit the clients.
constexpr mode_t kSocketMode = 0666;
// Holds the fetched results of a typical step.
constexpr int kSendBufferBytes = 1 << 20;
constexpr std::size_t kBacklogBytes = 512 << 10;

// Returns a pidfd of the peer. A peer in another pid namespace has pid 0 and is not watched.
FileDescriptor WatchPeerProcess(ClientSocket& socket) {
  const pid_t pid = GetPeerCredentials(socket.GetDescriptor()).pid;
  FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  // The process has exited, or the node lacks resources and the client must connect again.
  if (!process.IsOpen() && (errno == ESRCH || errno == EMFILE || errno == ENFILE))
    socket.Shutdown();
  return process;
}

}  // namespace

ClientServer::ClientServer(const std::filesystem::path& socket_path, ClientOutputLimit limit)
    : listener_(ListenOnUnixSocket(socket_path, kSocketMode), kReservedDescriptorCount),
      output_limit_(limit) {}

void ClientServer::AddTo(PollSet& poll_set) const {
  listener_.AddTo(poll_set);
  for (const auto& [id, client] : clients_) {
    client.socket.AddTo(poll_set);
    poll_set.Add(client.process);
  }
}

bool ClientServer::HasInput() const {
  return std::ranges::any_of(clients_,
                             [](const auto& entry) { return entry.second.socket.HasInput(); });
}

bool ClientServer::PrepareToWait() {
  return std::ranges::all_of(clients_,
                             [](auto& entry) { return entry.second.socket.PrepareToWait(); });
}

void ClientServer::SetPollingHint(PollingLayout hint) {
  if (std::exchange(polling_hint_, hint) == hint) return;
  const std::lock_guard lock(output_mutex_);
  for (auto& [id, client] : clients_) client.socket.SetPollingHint(hint);
}

bool ClientServer::IsAnyComputing() const {
  return std::ranges::any_of(
      clients_, [](const auto& entry) { return entry.second.socket.IsPeerComputing(); });
}

bool ClientServer::Receive(const PollSet& poll_set, Handler& handler) {
  bool has_backlog = false;
  for (auto& entry : clients_) {
    Client& client = entry.second;
    if (poll_set.IsReadable(client.process)) {
      client.process.Close();
      const std::lock_guard lock(output_mutex_);
      client.socket.Shutdown();
    }
    const auto consume = [&handler, &entry](ByteView bytes) {
      return entry.second.is_closing ? bytes.size() : handler.HandleClientBytes(entry.first, bytes);
    };
    has_backlog |= client.socket.Receive(poll_set, consume) >= kBacklogBytes;
    if (client.socket.HasEnded() && !client.is_closing) {
      CloseClient(entry.first);
      handler.HandleClientClosed(entry.first);
    }
  }
  AcceptClients(poll_set);
  return has_backlog;
}

void ClientServer::Flush(const PollSet& poll_set) {
  std::unique_lock lock(output_mutex_);
  for (auto entry = clients_.begin(); entry != clients_.end();) {
    Client& client = entry->second;
    if (client.socket.Flush(poll_set, lock)) {
      RecordOutputProgress(client);
    } else {
      EnforceOutputLimit(client);
    }
    const bool is_finished = client.is_closing && client.writer_count == 0 &&
                             (client.socket.GetOutputBytes() == 0 || client.socket.HasEnded());
    entry = is_finished ? clients_.erase(entry) : std::next(entry);
  }
}

void ClientServer::RecordOutputProgress(Client& client) {
  client.stall_start = client.socket.GetOutputBytes() > 0 ? ReadClock() : kNever;
}

bool ClientServer::WriteToSharedMemory(ConnectionId client, ByteView bytes, ByteView row) {
  std::unique_lock lock(output_mutex_);
  const auto found = clients_.find(client);
  if (found == clients_.end() || !found->second.socket.HasSharedMemory()) return false;
  if (found->second.is_closing) return true;
  ++found->second.writer_count;
  found->second.socket.Queue(bytes, row, lock);
  --found->second.writer_count;
  return true;
}

void ClientServer::FlushSharedMemory(ConnectionId client) {
  std::unique_lock lock(output_mutex_);
  const auto found = clients_.find(client);
  if (found == clients_.end()) return;
  ++found->second.writer_count;
  if (found->second.socket.FlushSharedMemory(lock)) RecordOutputProgress(found->second);
  --found->second.writer_count;
}

void ClientServer::ReleaseOutputPages() {
  const std::lock_guard lock(output_mutex_);
  for (auto& [id, client] : clients_) {
    if (client.has_output) client.socket.ReleaseOutputPages();
  }
}

void ClientServer::SendToClient(ConnectionId client, ByteView bytes, ByteView row) {
  std::unique_lock lock(output_mutex_);
  const auto found = clients_.find(client);
  if (found == clients_.end() || found->second.is_closing) return;
  found->second.has_output = true;
  found->second.socket.Queue(bytes, row, lock);
}

std::size_t ClientServer::GetUnreadBytes(ConnectionId client) const {
  const std::lock_guard lock(output_mutex_);
  const auto found = clients_.find(client);
  return found == clients_.end() ? 0 : found->second.socket.GetOutputBytes();
}

std::size_t ClientServer::GetBufferedBytes(ConnectionId client) {
  const std::lock_guard lock(output_mutex_);
  const auto found = clients_.find(client);
  return found == clients_.end() ? 0 : found->second.socket.GetBufferedBytes();
}

bool ClientServer::IsClientOwner(ConnectionId client) const {
  const uid_t user = GetPeerCredentials(clients_.at(client).socket.GetDescriptor()).uid;
  return user == geteuid() || user == 0;
}

bool ClientServer::IsClientRunnable(ConnectionId client) const {
  const auto found = clients_.find(client);
  if (found == clients_.end()) return false;
  const ClientSocket& socket = found->second.socket;
  // A thread may write its heartbeat and sleep again while /proc is read.
  return socket.HasInput() || socket.IsPeerRunnable() || socket.HasInput();
}

void ClientServer::CloseClient(ConnectionId client) {
  const std::lock_guard lock(output_mutex_);
  const auto found = clients_.find(client);
  if (found != clients_.end()) found->second.is_closing = true;
}

void ClientServer::AcceptClients(const PollSet& poll_set) {
  for (FileDescriptor descriptor; (descriptor = listener_.Accept(poll_set)).IsOpen();) {
    SetSendBufferSize(descriptor, kSendBufferBytes);
    if (clients_.size() < kMaxConnectionCount) {
      ClientSocket socket(std::move(descriptor), floor_bytes_);
      FileDescriptor process = WatchPeerProcess(socket);
      const std::lock_guard lock(output_mutex_);
      clients_.emplace(++last_client_id_, Client{std::move(socket), std::move(process)});
      continue;
    }
    Bytes message;
    AppendClientMessage(
        FatalError{fmt::format("the node has its maximum of {} connections", kMaxConnectionCount)},
        message);
    BufferedSocket(std::move(descriptor)).Send(message);
  }
}

void ClientServer::EnforceOutputLimit(Client& client) const {
  if (client.socket.GetOutputBytes() <= output_limit_.max_unread_bytes) return;
  const Duration stall_time = ReadClock() - client.stall_start;
  if (stall_time < output_limit_.max_stall_time) return;
  spdlog::warn("disconnected client process {}: it has read nothing for {:.0f} s and {} MiB wait",
               GetPeerCredentials(client.socket.GetDescriptor()).pid, ConvertToSeconds(stall_time),
               client.socket.GetOutputBytes() >> 20U);
  client.socket.Shutdown();
}

}  // namespace hulmesh
