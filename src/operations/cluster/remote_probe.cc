#include "operations/cluster/remote_probe.h"

#include <set>

#include "io/buffered_socket.h"
#include "io/clock.h"
#include "io/unix_socket.h"
#include "operations/cluster/node_probe.h"

namespace hulmesh {
namespace {

// Replies have control priority, so their number in flight is limited.
constexpr std::size_t kMaxOpenRequestCount = 128;
// A new epoch drops the requests and the replies in flight.
constexpr Duration kFirstRetryTime = std::chrono::seconds(1);

BufferedSocket ConnectToServingNode(const StateDirectory& state_directory) {
  NodeProbe probe(state_directory);
  for (const MachineId machine : ListLocalMachines(state_directory)) {
    const auto report = probe.SendCommand(AdminCommand::kReport, {&machine, 1})[machine];
    if (!report || !report->status.is_serving) continue;
    FileDescriptor socket = ConnectToUnixSocket(state_directory.GetAdminSocketPath(machine));
    if (socket.IsOpen()) return BufferedSocket(std::move(socket));
  }
  throw Error(fmt::format("no node of {} serves", state_directory.GetRoot().native()));
}

// Passes each whole reply at the start of `input` to `handle_reply`, and returns their size.
template <typename Handler>
std::size_t ParseReplies(ByteView input, Handler handle_reply) {
  ByteView rest = input;
  while (rest.size() >= sizeof(RemoteReplyHeader)) {
    const auto header = LoadUnaligned<RemoteReplyHeader>(rest.data());
    if (rest.size() < sizeof(header) + header.content_size) break;
    handle_reply(header, rest.subspan(sizeof(header), header.content_size));
    rest = rest.subspan(sizeof(header) + header.content_size);
  }
  return input.size() - rest.size();
}

}  // namespace

std::vector<std::optional<Bytes>> SendRemoteRequests(const StateDirectory& state_directory,
                                                     AdminRequest request,
                                                     std::span<const MachineId> machines,
                                                     Duration timeout) {
  std::vector<std::optional<Bytes>> replies(LoadClusterConfig(state_directory).GetMachineCount());
  BufferedSocket socket = ConnectToServingNode(state_directory);
  const auto send_request = [&](MachineId machine) {
    request.destination = machine;
    socket.Queue(ViewAsBytes(request));
  };
  std::set<MachineId> open_machines;
  Time reply_time = ReadClock();
  Duration retry_time = kFirstRetryTime;
  const auto handle_reply = [&](const RemoteReplyHeader& header, ByteView content) {
    if (open_machines.erase(header.machine) == 0) return;
    if (header.is_member) replies[header.machine].emplace(content.begin(), content.end());
    reply_time = ReadClock();
    retry_time = kFirstRetryTime;
  };
  while ((!machines.empty() || !open_machines.empty()) && ReadClock() < reply_time + timeout) {
    for (; !machines.empty() && open_machines.size() < kMaxOpenRequestCount;
         machines = machines.subspan(1)) {
      open_machines.insert(machines.front());
      send_request(machines.front());
    }
    if (ReadClock() >= reply_time + retry_time) {
      retry_time *= 2;
      if (socket.HasEnded()) socket = ConnectToServingNode(state_directory);
      for (const MachineId machine : open_machines) send_request(machine);
    }
    socket.Flush();
    PollSet poll_set;
    if (!socket.HasEnded()) socket.AddTo(poll_set);
    poll_set.WaitUntil(reply_time + std::min(retry_time, timeout));
    socket.Receive([&](ByteView input) { return ParseReplies(input, handle_reply); });
  }
  return replies;
}

}  // namespace hulmesh
