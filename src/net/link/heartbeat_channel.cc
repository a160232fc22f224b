#include "net/link/heartbeat_channel.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include "dataplane/transport/link_monitor.h"
#include "io/clock.h"
#include "io/scheduling.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Within a host no frame is lost, so a datagram is needed only if the next frame is overdue.
constexpr Duration kOverdueTime = LinkMonitor::kHeartbeatInterval + 20ms;
// Per round, so that a flood of datagrams cannot hold up the event loop.
constexpr int kMaxReceiveCount = 512;
constexpr const char* kThreadName = "heartbeat";

// Lets the calling thread preempt the event loops on its CPU when it wakes up. A refusal only
// lengthens the timeouts, and is ignored.
void RequestPreemption() {
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_OTHER, &parameters);
  SetTimeSlice(kShortTimeSlice);
}

}  // namespace

HeartbeatChannel::HeartbeatChannel(const PortAddresses& addresses, Handler handler)
    : handler_(std::move(handler)),
      timer_(CheckSystemCall(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC),
                             "create the heartbeat timer")),
      wake_time_(ReadClock()) {
  std::vector<TcpAddress> bound_addresses;
  for (Port port = 0; port < kPortCount; ++port) {
    const std::optional<LinkAddresses>& link = links_[port].addresses = addresses[port];
    if (!link) continue;
    links_[port].socket_index =
        std::ranges::find(bound_addresses, link->local) - bound_addresses.begin();
    if (links_[port].socket_index < sockets_.size()) continue;
    bound_addresses.push_back(link->local);
    // The link's listener checks the address, if it must exist.
    sockets_.push_back(BindUdpSocket(link->local, AddressCheck::kNone));
  }
  thread_ = std::jthread([this](const std::stop_token& stop_token) { SendHeartbeats(stop_token); });
  if (std::ranges::none_of(addresses, [](const auto& link) { return link && link->uses_tcp; }))
    return;
  real_time_thread_ = std::jthread(
      [this](const std::stop_token& stop_token) { SendOverdueHeartbeats(stop_token); });
}

void HeartbeatChannel::SetRemoteAddresses(const PortAddresses& addresses) {
  const std::lock_guard lock(remote_address_mutex_);
  for (Port port = 0; port < kPortCount; ++port) {
    std::optional<LinkAddresses>& link = links_[port].addresses;
    if (link) link->remote = addresses[port].value_or(*link).remote;
  }
}

void HeartbeatChannel::SetLinkState(Port port, std::uint32_t session, Time last_send_time) {
  links_[port].session.store(session, std::memory_order_relaxed);
  links_[port].last_send_time.store(last_send_time, std::memory_order_relaxed);
  // A shorter postponement is not worth a system call.
  const Time threshold_time = wake_time_.load() + kActiveInterval;
  if (last_send_time + kOverdueTime < threshold_time) return;
  Time due_time = kNever;
  for (Port index = 0; index < kPortCount; ++index) {
    due_time = std::min(due_time, GetDueTime(index));
  }
  if (due_time >= threshold_time) ArmTimer(due_time);
}

void HeartbeatChannel::SendStallReport(StallReport report) const {
  for (Port port = 0; port < kPortCount; ++port) SendHeartbeat(port, {.stall_report = report});
}

void HeartbeatChannel::AddTo(PollSet& poll_set) const {
  for (const FileDescriptor& socket : sockets_) poll_set.Add(socket);
}

void HeartbeatChannel::Receive(const PollSet& poll_set) {
  for (const FileDescriptor& socket : sockets_) {
    if (poll_set.IsReadable(socket)) ReceiveDatagrams(socket);
  }
}

bool HeartbeatChannel::SleepUntil(Time deadline) {
  std::array<pollfd, kPortCount> entries{};
  for (std::size_t index = 0; index < sockets_.size(); ++index) {
    entries[index] = {.fd = sockets_[index].Get(), .events = POLLIN};
  }
  while (!has_wake_up_ && ReadClock() < deadline &&
         PollDescriptors(std::span(entries).first(sockets_.size()), deadline)) {
    for (std::size_t index = 0; index < sockets_.size(); ++index) {
      if (entries[index].revents != 0) ReceiveDatagrams(sockets_[index]);
    }
  }
  return !std::exchange(has_wake_up_, false);
}

void HeartbeatChannel::ReceiveDatagrams(const FileDescriptor& socket) {
  for (int count = 0; count < kMaxReceiveCount; ++count) {
    LinkHeartbeat heartbeat;
    const ssize_t size = recv(socket.Get(), &heartbeat, sizeof(heartbeat), MSG_TRUNC);
    if (size < 0) return;
    if (size != sizeof(heartbeat) || heartbeat.session == 0) continue;
    for (Port port = 0; port < kPortCount; ++port) {
      if (links_[port].session.load(std::memory_order_relaxed) != heartbeat.session) continue;
      has_wake_up_ |= heartbeat.is_wake_up != 0;
      handler_(port, heartbeat);
    }
  }
}

void HeartbeatChannel::SendHeartbeat(Port port, LinkHeartbeat heartbeat) const {
  const LinkState& link = links_[port];
  heartbeat.session = link.session;
  if (heartbeat.session == 0 || !link.addresses) return;
  std::unique_lock lock(remote_address_mutex_);
  const TcpAddress address = link.addresses->remote;
  lock.unlock();
  SendDatagram(sockets_[link.socket_index], address, ViewAsBytes(heartbeat));
}

Time HeartbeatChannel::GetDueTime(Port port) const {
  const LinkState& link = links_[port];
  if (link.session == 0 || !link.addresses) return kNever;
  return link.addresses->uses_tcp ? Time{} : link.last_send_time.load() + kOverdueTime;
}

void HeartbeatChannel::ArmTimer(Time due_time) {
  const Time now = ReadClock();
  // Bounded, so that the thread notices a new session and a stop request.
  const Time wake_time = std::clamp(due_time, now, now + kOverdueTime);
  wake_time_ = wake_time;
  const itimerspec expiration{
      .it_value = {.tv_sec = wake_time / 1s, .tv_nsec = wake_time % 1s / 1ns}};
  CheckSystemCall(timerfd_settime(timer_.Get(), TFD_TIMER_ABSTIME, &expiration, nullptr),
                  "arm the heartbeat timer");
}

void HeartbeatChannel::SendHeartbeats(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), kThreadName);
  RequestPreemption();
  while (!stop_token.stop_requested()) {
    const Time now = ReadClock();
    const Time scheduled_time = wake_time_;
    Time next_due_time = kNever;
    const Duration interval = now < active_end_.load() ? kActiveInterval : kIdleInterval;
    for (Port port = 0; port < kPortCount; ++port) {
      Time due_time = GetDueTime(port);
      if (now >= due_time) {
        const bool is_periodic = due_time == Time{};
        SendHeartbeat(port, {.interval_milliseconds =
                                 static_cast<std::uint8_t>(is_periodic ? interval / 1ms : 0)});
        due_time = now + (is_periodic ? interval : kIdleInterval);
      }
      next_due_time = std::min(next_due_time, due_time);
    }
    const Duration delay = ReadClock() - scheduled_time;
    latest_delay_ = delay;
    if (delay > kIdleInterval) spdlog::debug("heartbeats were sent {} ms late", delay / 1ms);
    ArmTimer(next_due_time);
    std::uint64_t expiration_count = 0;
    std::ignore = read(timer_.Get(), &expiration_count, sizeof(expiration_count));
  }
}

void HeartbeatChannel::SendOverdueHeartbeats(const std::stop_token& stop_token) const {
  const sched_param parameters{.sched_priority = 1};
  if (sched_setscheduler(0, SCHED_FIFO, &parameters) != 0) {
    spdlog::debug("SCHED_FIFO is not permitted; heartbeats to other hosts can wait for a CPU");
    return;
  }
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kIdleInterval)) {
    if (ReadClock() < wake_time_.load() + kActiveInterval) continue;
    for (Port port = 0; port < kPortCount; ++port) {
      if (GetDueTime(port) == Time{}) SendHeartbeat(port, {});
    }
  }
}

bool IsHeartbeatThreadRunnable(pid_t pid) { return HasRunnableThread(pid, kThreadName); }

}  // namespace hulmesh
