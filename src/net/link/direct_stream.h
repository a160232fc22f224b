#pragma once

#include <chrono>
#include <optional>

#include "io/buffered_socket.h"

namespace hulmesh {

// Carries one direct request and its response on an authenticated connection. Each message follows
// its size and its checksum.
class DirectStream {
 public:
  // Includes the time that the server's disk takes for a read.
  static constexpr Duration kIdleTimeout = std::chrono::seconds(10);

  // `socket` may have buffered input.
  DirectStream(BufferedSocket socket, Time now);

  void AddTo(PollSet& poll_set) const { socket_.AddTo(poll_set); }
  void SendMessage(ByteView message, Time now);
  // Moves the bytes that are ready. Returns the peer's message when it is complete, once.
  [[nodiscard]] std::optional<Bytes> HandleEvents(const PollSet& poll_set, Time now);
  [[nodiscard]] bool HasOutput() const { return socket_.HasOutput(); }
  // True if the peer has closed the connection, or has sent a corrupt or a second message.
  [[nodiscard]] bool HasEnded() const { return is_corrupt_ || socket_.HasEnded(); }
  // Returns kIdleTimeout after the latest transfer of bytes.
  [[nodiscard]] Time GetDeadline() const { return progress_time_ + kIdleTimeout; }

 private:
  [[nodiscard]] std::size_t ConsumeBytes(ByteView bytes);

  BufferedSocket socket_;
  Time progress_time_;
  std::optional<Bytes> message_;
  bool has_received_message_ = false;
  bool is_corrupt_ = false;
};

}  // namespace hulmesh
