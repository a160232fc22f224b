#pragma once

#include <chrono>

#include "io/poll_set.h"

namespace hulmesh {

// A listening socket. When accept fails, for example for lack of descriptors, the connection stays
// pending and the socket stays readable. The listener then pauses, so the event loop does not spin.
class Listener {
 public:
  static constexpr Duration kPauseTime = std::chrono::milliseconds(100);

  explicit Listener(FileDescriptor socket) : socket_(std::move(socket)) {}

  void AddTo(PollSet& poll_set) const;
  // Returns a closed descriptor if no connection is pending, or none can be accepted now.
  [[nodiscard]] FileDescriptor Accept(const PollSet& poll_set);

 private:
  FileDescriptor socket_;
  Time resume_time_{};  // Zero unless the latest accept failed.
  Time next_warning_time_{};
};

}  // namespace hulmesh
