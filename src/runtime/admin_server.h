#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "io/buffered_socket.h"
#include "link/listener.h"
#include "runtime/admin_messages.h"

namespace hulmesh {

// The admin socket of one machine and its connections.
class AdminServer {
 public:
  static constexpr std::size_t kMaxConnectionCount = 64;
  using Handler = std::function<NodeReport(const AdminRequest&)>;

  AdminServer(const std::filesystem::path& socket_path, Handler handler);

  void AddTo(PollSet& poll_set) const;
  void HandleEvents(const PollSet& poll_set);

 private:
  std::size_t AnswerRequests(ByteView input, BufferedSocket& connection);

  Listener listener_;
  Handler handler_;
  std::vector<BufferedSocket> connections_;
};

}  // namespace hulmesh
