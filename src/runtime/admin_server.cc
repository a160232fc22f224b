#include "runtime/admin_server.h"

#include "io/files.h"
#include "io/unix_socket.h"

namespace hulmesh {
namespace {

Bytes CopyBytes(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

}  // namespace

AdminServer::AdminServer(const StateDirectory& state_directory, MachineId machine, Node& node,
                         Handler handler)
    : state_directory_(state_directory),
      machine_(machine),
      node_(node),
      listener_(ListenOnUnixSocket(state_directory.GetAdminSocketPath(machine)),
                kReservedDescriptorCount),
      handler_(std::move(handler)) {}

void AdminServer::AddTo(PollSet& poll_set) const {
  if (connections_.size() < kMaxConnectionCount) listener_.AddTo(poll_set);
  for (const auto& [id, connection] : connections_) connection.AddTo(poll_set);
}

void AdminServer::HandleEvents(const PollSet& poll_set) {
  for (const auto& [sender, message] : node_.TakeAdminMessages()) HandleMessage(sender, message);
  for (auto& [id, connection] : connections_) {
    if (poll_set.IsReadable(connection.GetDescriptor())) {
      connection.Receive([this, connection_id = id](ByteView input) {
        return AnswerRequests(input, connection_id);
      });
    }
    connection.Flush();
  }
  std::erase_if(connections_, [](const auto& entry) { return entry.second.HasEnded(); });
  FileDescriptor descriptor = listener_.Accept(poll_set);
  if (descriptor.IsOpen()) connections_.emplace(next_connection_id_++, std::move(descriptor));
}

std::size_t AdminServer::AnswerRequests(ByteView input, std::uint64_t connection_id) {
  BufferedSocket& connection = connections_.at(connection_id);
  std::size_t offset = 0;
  for (; offset + sizeof(AdminRequest) <= input.size(); offset += sizeof(AdminRequest)) {
    const auto request = LoadUnaligned<AdminRequest>(&input[offset]);
    const MachineId destination = request.destination;
    if (destination == kNoMachine) {
      connection.Queue(ExecuteRequest(request));
    } else if (destination == machine_) {
      HandleMessage(machine_, {connection_id, true, ExecuteRequest(request)});
    } else if (!node_.SendAdminMessage(destination,
                                       {connection_id, false, CopyBytes(ViewAsBytes(request))})) {
      connection.Queue(ViewAsBytes(RemoteReplyHeader{destination}));
    }
  }
  return offset;
}

Bytes AdminServer::ExecuteRequest(const AdminRequest& request) const {
  if (request.command != AdminCommand::kReadMeasurements) {
    NodeReport report = handler_(request);
    report.request_id = request.request_id;
    return CopyBytes(ViewAsBytes(report));
  }
  try {
    const std::string content = ReadWholeFile(GetMeasurementsPath(state_directory_, request.step));
    return {content.begin(), content.end()};
  } catch (const IoError&) {
    return {};  // The benchmark has not written them yet.
  }
}

void AdminServer::HandleMessage(MachineId sender, const AdminMessage& message) {
  if (message.is_reply) {
    const auto entry = connections_.find(message.connection_id);
    if (entry == connections_.end()) return;
    entry->second.Queue(ViewAsBytes(RemoteReplyHeader{sender, true, message.content.size()}));
    entry->second.Queue(message.content);
  } else if (message.content.size() == sizeof(AdminRequest)) {
    node_.SendAdminMessage(sender,
                           {message.connection_id, true,
                            ExecuteRequest(LoadUnaligned<AdminRequest>(message.content.data()))});
  }
}

}  // namespace hulmesh
