#pragma once

#include "io/poll_set.h"
#include "io/warning_limiter.h"

namespace hulmesh {

// The descriptors that connections other than links leave to a node's links, files and etcd.
inline constexpr int kReservedDescriptorCount = 32;

// A listening socket. When accept fails, for example for lack of descriptors, the connection stays
// pending and the socket stays readable. The listener then pauses, so the event loop does not spin.
class Listener {
 public:
  // Accepts no connection that would leave fewer than `reserved_count` descriptors free.
  explicit Listener(FileDescriptor socket, int reserved_count = 0)
      : socket_(std::move(socket)), reserved_count_(reserved_count) {}

  void AddTo(PollSet& poll_set) const;
  // Returns a closed descriptor if no connection is pending, or none can be accepted now.
  [[nodiscard]] FileDescriptor Accept(const PollSet& poll_set);

 private:
  void RequireFreeDescriptors() const;

  FileDescriptor socket_;
  int reserved_count_;
  Time resume_time_{};  // Zero unless the latest accept failed.
  WarningLimiter warning_limiter_;
};

}  // namespace hulmesh
