#include "io/poll_set.h"

#include <algorithm>

#include "io/clock.h"

namespace hulmesh {

void PollSet::Clear() {
  for (const pollfd& entry : entries_) events_[entry.fd] = 0;
  entries_.clear();
}

void PollSet::Add(const FileDescriptor& descriptor, bool has_output) {
  if (!descriptor.IsOpen()) return;
  pollfd entry{.fd = descriptor.Get(), .events = POLLIN};
  if (has_output) entry.events |= POLLOUT;
  entries_.push_back(entry);
  events_.resize(std::max(events_.size(), static_cast<std::size_t>(entry.fd) + 1));
}

void PollSet::WaitUntil(Time deadline) {
  const Time now = ReadClock();
  const std::int64_t nanoseconds = (std::max(deadline, now) - now).count();
  const timespec timeout{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
  if (ppoll(entries_.data(), entries_.size(), &timeout, nullptr) < 0 && errno != EINTR) {
    ThrowSystemError(errno, "wait for sockets");
  }
  for (const pollfd& entry : entries_) events_[entry.fd] = entry.revents;
}

}  // namespace hulmesh
