#include "net/link/listener.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "base/backoff.h"
#include "base/check.h"
#include "hulmesh/error.h"
#include "io/clock.h"
#include "io/unix_socket.h"

namespace hulmesh {

void Listener::AddTo(PollSet& poll_set) const {
  if (resume_time_ != Time{} && ReadClock() < resume_time_) {
    poll_set.AddDeadline(resume_time_);
  } else {
    poll_set.Add(socket_);
  }
}

// A new descriptor has the lowest free number, so the connections never take the highest ones.
void Listener::RequireFreeDescriptors() const {
  rlimit limit{};
  CheckSystemCall(getrlimit(RLIMIT_NOFILE, &limit), "query the limit on open files");
  const FileDescriptor lowest(
      CheckSystemCall(fcntl(socket_.Get(), F_DUPFD_CLOEXEC, 0), "accept a connection"));
  Require<IoError>(std::cmp_less(lowest.Get() + reserved_count_, limit.rlim_cur),
                   "cannot accept a connection: the last {} of {} file descriptors are reserved",
                   reserved_count_, limit.rlim_cur);
}

FileDescriptor Listener::Accept(const PollSet& poll_set) {
  if (!poll_set.IsReadable(socket_)) return {};
  resume_time_ = {};
  try {
    if (reserved_count_ > 0) RequireFreeDescriptors();
    return AcceptConnection(socket_);
  } catch (const IoError& error) {
    const Time now = ReadClock();
    resume_time_ = now + kMaxRetryDelay;
    if (warning_limiter_.TryAcquire(now)) spdlog::warn("{}", error.what());
    return {};
  }
}

}  // namespace hulmesh
