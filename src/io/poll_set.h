#pragma once

#include <poll.h>

#include <vector>

#include "base/types.h"
#include "io/file_descriptor.h"

namespace hulmesh {

// The descriptors that one round of an event loop waits for.
class PollSet {
 public:
  void Clear();
  // Watches for input, and for buffer space if `has_output`. Ignores a closed descriptor.
  void Add(const FileDescriptor& descriptor, bool has_output = false);
  // Returns at the first event, or at `deadline` on the clock of ReadClock.
  void WaitUntil(Time deadline);

  // Errors and hang-ups count as both. A descriptor that was opened after the wait may report the
  // events of a closed one with the same number.
  [[nodiscard]] bool IsReadable(const FileDescriptor& descriptor) const {
    return (GetEvents(descriptor) & ~POLLOUT) != 0;
  }
  [[nodiscard]] bool IsWritable(const FileDescriptor& descriptor) const {
    return (GetEvents(descriptor) & ~POLLIN) != 0;
  }

 private:
  [[nodiscard]] int GetEvents(const FileDescriptor& descriptor) const {
    const auto index = static_cast<std::size_t>(descriptor.Get());
    return index < events_.size() ? events_[index] : 0;
  }

  std::vector<pollfd> entries_;
  std::vector<int> events_;  // Indexed by descriptor.
};

}  // namespace hulmesh
