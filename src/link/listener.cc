#include "link/listener.h"

#include <spdlog/spdlog.h>

#include "hulmesh/error.h"
#include "io/clock.h"
#include "io/unix_socket.h"

namespace hulmesh {
namespace {

constexpr Duration kWarningInterval = std::chrono::seconds(60);

}  // namespace

void Listener::AddTo(PollSet& poll_set) const {
  if (resume_time_ != Time{} && ReadClock() < resume_time_) {
    poll_set.AddDeadline(resume_time_);
  } else {
    poll_set.Add(socket_);
  }
}

FileDescriptor Listener::Accept(const PollSet& poll_set) {
  if (!poll_set.IsReadable(socket_)) return {};
  resume_time_ = {};
  try {
    return AcceptConnection(socket_);
  } catch (const IoError& error) {
    const Time now = ReadClock();
    resume_time_ = now + kPauseTime;
    if (now >= next_warning_time_) {
      next_warning_time_ = now + kWarningInterval;
      spdlog::warn("{}", error.what());
    }
    return {};
  }
}

}  // namespace hulmesh
