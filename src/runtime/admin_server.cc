#include "runtime/admin_server.h"

#include "io/unix_socket.h"

namespace hulmesh {

AdminServer::AdminServer(const std::filesystem::path& socket_path, Handler handler)
    : listener_(ListenOnUnixSocket(socket_path)), handler_(std::move(handler)) {}

void AdminServer::AddTo(PollSet& poll_set) const {
  if (connections_.size() < kMaxConnectionCount) listener_.AddTo(poll_set);
  for (const BufferedSocket& connection : connections_) connection.AddTo(poll_set);
}

void AdminServer::HandleEvents(const PollSet& poll_set) {
  for (BufferedSocket& connection : connections_) {
    if (poll_set.IsReadable(connection.GetDescriptor())) {
      connection.Receive([&](ByteView input) { return AnswerRequests(input, connection); });
    }
    connection.Flush();
  }
  std::erase_if(connections_, std::mem_fn(&BufferedSocket::HasEnded));
  FileDescriptor descriptor = listener_.Accept(poll_set);
  if (descriptor.IsOpen()) connections_.emplace_back(std::move(descriptor));
}

std::size_t AdminServer::AnswerRequests(ByteView input, BufferedSocket& connection) {
  std::size_t offset = 0;
  for (; offset + sizeof(AdminRequest) <= input.size(); offset += sizeof(AdminRequest)) {
    const auto request = LoadUnaligned<AdminRequest>(&input[offset]);
    NodeReport report = handler_(request);
    report.request_id = request.request_id;
    connection.Queue(ViewAsBytes(report));
  }
  return offset;
}

}  // namespace hulmesh
