#pragma once

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <vector>

#include "base/types.h"
#include "io/file_descriptor.h"

namespace hulmesh {

// Waits until one of `descriptors` is ready, or until `deadline`. Returns whether one is.
[[nodiscard]] bool PollDescriptors(std::span<pollfd> descriptors, Time deadline);

// The descriptors that one round of an event loop waits for. Each round names them anew; the kernel
// is told only the differences, so that a wait costs nothing for a descriptor without events.
class PollSet {
 public:
  PollSet();

  void Clear();
  // Watches for input, and for buffer space if `has_output`. Ignores a closed descriptor.
  void Add(const FileDescriptor& descriptor, bool has_output = false);
  // Makes the waits before the next Clear end by `deadline`.
  void AddDeadline(Time deadline) { deadline_ = std::min(deadline_, deadline); }

  // Returns at the first event, or at `deadline` on the clock of ReadClock, rounded up to 1 ms.
  // Returns whether there are events.
  bool WaitUntil(Time deadline);
  // The same without the rounding, at the cost of a second system call.
  [[nodiscard]] bool WaitExactlyUntil(Time deadline);
  // Returns whether there are events, without waiting.
  [[nodiscard]] bool CheckEvents() { return CollectEvents(0); }

  // Errors and hang-ups count as both. A descriptor that was opened after the wait may report the
  // events of a closed one with the same number.
  [[nodiscard]] bool IsReadable(const FileDescriptor& descriptor) const {
    return (GetEvents(descriptor) & ~EPOLLOUT) != 0;
  }
  [[nodiscard]] bool IsWritable(const FileDescriptor& descriptor) const {
    return (GetEvents(descriptor) & ~EPOLLIN) != 0;
  }

 private:
  struct Entry {
    std::uint64_t serial_number = 0;  // Of the registered descriptor, or 0.
    std::uint16_t requested_events = 0;
    std::uint16_t events = 0;
    bool is_added = false;  // Since the latest Clear.
  };

  void RemoveDescriptor(int descriptor);
  bool CollectEvents(int timeout_milliseconds);
  [[nodiscard]] unsigned GetEvents(const FileDescriptor& descriptor) const {
    const auto index = static_cast<std::size_t>(descriptor.Get());
    return index < entries_.size() ? entries_[index].events : 0;
  }

  FileDescriptor epoll_;
  Time deadline_ = kNever;
  std::vector<Entry> entries_;  // Indexed by descriptor.
  std::vector<int> registered_descriptors_;
  std::size_t added_count_ = 0;  // Of the entries with `is_added`.
  std::vector<epoll_event> ready_events_;
  std::size_t ready_count_ = 0;
};

}  // namespace hulmesh
