#pragma once

#include <functional>
#include <map>

#include "net/link/direct_stream.h"
#include "protocol/limits.h"

namespace hulmesh {

// Receives the direct requests of other machines, one per connection, and sends their responses.
class DirectServer {
 public:
  // Each call must lead to one SendResponse, which may precede its return.
  using RequestHandler = std::function<void(std::uint64_t request_id, ByteView message)>;
  // Bounds the memory of the responses.
  static constexpr std::size_t kMaxRequestCount = kMaxServedDirectRequestCount;

  // Takes an authenticated connection. Closes it if kMaxRequestCount requests are pending, and the
  // peer then dials again.
  void AddConnection(BufferedSocket socket, Time now);
  void SendResponse(std::uint64_t request_id, ByteView message, Time now);

  void AddTo(PollSet& poll_set) const;
  [[nodiscard]] Time GetNextDeadline() const;
  void HandleEvents(const PollSet& poll_set, Time now, const RequestHandler& handle_request);

 private:
  enum class Stage : std::uint8_t { kReceiving, kHandling, kResponding };
  struct Request {
    std::optional<DirectStream> stream;  // Empty if it has closed during kHandling.
    Stage stage = Stage::kReceiving;
  };

  std::uint64_t request_id_ = 0;
  std::map<std::uint64_t, Request> requests_;
};

}  // namespace hulmesh
