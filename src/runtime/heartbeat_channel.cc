#include "runtime/heartbeat_channel.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "io/clock.h"
#include "transport/link_monitor.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Within a host no frame is lost, so a datagram is needed only if the next frame is overdue.
constexpr Duration kOverdueTime = LinkMonitor::kHeartbeatInterval + 20ms;
// Per round, so that a flood of datagrams cannot hold up the event loop.
constexpr int kMaxReceiveCount = 512;

// Lets the calling thread preempt the event loops on its CPU when it wakes up. Linux 6.12 and later
// need a short time slice for that. A refusal only lengthens the timeouts, and is ignored.
void RequestShortTimeSlice() {
  // The first version of struct sched_attr, which glibc 2.36 does not declare.
  struct SchedulingAttributes {
    std::uint32_t size = sizeof(SchedulingAttributes);
    std::uint32_t policy = SCHED_OTHER;
    std::uint64_t flags = 0;
    std::int32_t nice = 0;
    std::uint32_t priority = 0;
    std::uint64_t runtime_nanoseconds = 100'000;
    std::uint64_t deadline_nanoseconds = 0;
    std::uint64_t period_nanoseconds = 0;
  };
  const SchedulingAttributes attributes{.nice = nice(0)};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

HeartbeatChannel::HeartbeatChannel(const TcpAddress& address, Neighbors neighbors)
    : socket_(BindUdpSocket(address)),
      neighbors_(std::move(neighbors)),
      wake_time_(ReadClock()),
      thread_([this](const std::stop_token& stop_token) { SendHeartbeats(stop_token); }) {}

void HeartbeatChannel::Receive(const PollSet& poll_set,
                               const std::function<void(std::uint32_t)>& handle_heartbeat) const {
  if (!poll_set.IsReadable(socket_)) return;
  for (int count = 0; count < kMaxReceiveCount; ++count) {
    std::uint32_t session = 0;
    const ssize_t size = recv(socket_.Get(), &session, sizeof(session), MSG_TRUNC);
    if (size < 0) return;
    if (size == sizeof(session) && session != 0) handle_heartbeat(session);
  }
}

void HeartbeatChannel::SendHeartbeats(const std::stop_token& stop_token) {
  RequestShortTimeSlice();
  while (!stop_token.stop_requested()) {
    const Time now = ReadClock();
    for (Port port = 0; port < kPortCount; ++port) {
      const std::uint32_t session = links_[port].session;
      const std::optional<Neighbor>& neighbor = neighbors_[port];
      if (session == 0 || !neighbor) continue;
      if (neighbor->is_remote || now >= links_[port].last_send_time.load() + kOverdueTime) {
        SendDatagram(socket_, neighbor->address,
                     {reinterpret_cast<const std::uint8_t*>(&session), sizeof(session)});
      }
    }
    latest_delay_ = ReadClock() - wake_time_.load();
    if (latest_delay_.load() > kInterval) {
      spdlog::debug("heartbeats were sent {} ms late", latest_delay_.load() / 1ms);
    }
    wake_time_ = ReadClock() + kInterval;
    std::this_thread::sleep_for(kInterval);
  }
}

}  // namespace hulmesh
