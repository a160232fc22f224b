#pragma once

#include <functional>
#include <map>

#include "io/buffered_socket.h"
#include "io/state_directory.h"
#include "net/link/listener.h"
#include "runtime/admin_messages.h"

namespace hulmesh {

// The admin socket of one machine and its connections. It also relays requests to other machines,
// and answers theirs.
class AdminServer {
 public:
  static constexpr std::size_t kMaxConnectionCount = 64;
  using Handler = std::function<NodeReport(const AdminRequest&)>;

  // The references must outlive the server. `node` may be constructed later, before any other call.
  AdminServer(const StateDirectory& state_directory, MachineId machine, Node& node,
              Handler handler);

  void AddTo(PollSet& poll_set) const;
  // Call it after the node has received its link bytes.
  void HandleEvents(const PollSet& poll_set);

 private:
  std::size_t AnswerRequests(ByteView input, std::uint64_t connection_id);
  [[nodiscard]] Bytes ExecuteRequest(const AdminRequest& request) const;
  void HandleMessage(MachineId sender, const AdminMessage& message);

  const StateDirectory& state_directory_;
  const MachineId machine_;
  Node& node_;
  Listener listener_;
  Handler handler_;
  std::map<std::uint64_t, BufferedSocket> connections_;
  std::uint64_t next_connection_id_ = 0;
};

}  // namespace hulmesh
