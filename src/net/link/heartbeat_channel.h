#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "io/poll_set.h"
#include "net/link/stall_monitor.h"
#include "operations/deployment/deployment.h"

namespace hulmesh {

// The content of a datagram between neighbors.
struct LinkHeartbeat {
  std::uint32_t session = 0;  // Of the link. It tells the port, and keeps strangers out.
  std::uint8_t interval_milliseconds = 0;  // Until the next one; 0 unless they are periodic.
  std::uint8_t is_wake_up = 0;
  StallReport stall_report;
};

// Exchanges UDP datagrams with the neighbors, on the addresses of the links.
//
// A second thread sends heartbeats. They keep a link alive while its connection is silent although
// both machines run: TCP waits for a retransmission timer, or the event loop waits for a CPU or a
// disk. Measurements: journal/false-suspicions.md. Its own lateness postpones the node's timeouts,
// so it has a normal priority. Other hosts cannot see that it waits for a CPU, so a third thread
// with a real-time priority, where that is permitted, then sends their heartbeats.
//
// The event loop sends wake-ups. They end a neighbor's batching delay, so that control messages do
// not wait at each hop. Measurements: journal/event-loop.md.
class HeartbeatChannel {
 public:
  // To other hosts, while steps run and otherwise. The detection time is a multiple of it.
  static constexpr Duration kActiveInterval = std::chrono::milliseconds(40);
  static constexpr Duration kIdleInterval = std::chrono::milliseconds(100);

  using Handler = std::function<void(Port, const LinkHeartbeat&)>;

  // Binds the UDP ports with the numbers of the node's TCP ports. Throws IoError.
  HeartbeatChannel(const PortAddresses& addresses, Handler handler);

  void SetRemoteAddresses(const PortAddresses& addresses);
  // Publishes a link's session, or 0 to stop its heartbeats, and the time of its latest frame.
  // Postpones the thread's wake-up, so that it sleeps while all neighbors are local and get frames.
  void SetLinkState(Port port, std::uint32_t session, Time last_send_time);
  // Selects kActiveInterval until `time`.
  void SetActiveUntil(Time time) { active_end_.store(time, std::memory_order_relaxed); }
  void SendStallReport(StallReport report) const;
  // Ends the present or the next Sleep of the neighbor.
  void SendWakeUp(Port port) const { SendHeartbeat(port, {.is_wake_up = 1}); }

  void AddTo(PollSet& poll_set) const;
  // Passes each datagram that has the session of a link to the handler.
  void Receive(const PollSet& poll_set);
  // Receives datagrams until `deadline`. Returns false if a wake-up has ended the sleep before.
  [[nodiscard]] bool SleepUntil(Time deadline);

  // Returns how late the thread is now, or was at a wake-up since the previous call if that is
  // more.
  [[nodiscard]] Duration TakeSchedulingDelay(Time now) {
    // The thread writes the two in the opposite order, so one of them shows its delay.
    const Duration current_delay = now - wake_time_.load();
    return std::max(latest_delay_.exchange({}), current_delay);
  }

 private:
  struct LinkState {
    std::optional<LinkAddresses> addresses;
    std::size_t socket_index = 0;
    std::atomic<std::uint32_t> session;
    std::atomic<Time> last_send_time;
  };

  void ReceiveDatagrams(const FileDescriptor& socket);
  // Fills in the session. Called by both threads.
  void SendHeartbeat(Port port, LinkHeartbeat heartbeat) const;
  // Returns the time from which the link needs heartbeats.
  [[nodiscard]] Time GetDueTime(Port port) const;
  // Called by both threads. Neither passes a time after that of the next due heartbeat.
  void ArmTimer(Time due_time);
  void SendHeartbeats(const std::stop_token& stop_token);
  void SendOverdueHeartbeats(const std::stop_token& stop_token) const;

  const Handler handler_;
  std::vector<FileDescriptor> sockets_;
  const FileDescriptor timer_;
  std::array<LinkState, kPortCount> links_{};
  mutable std::mutex remote_address_mutex_;
  bool has_wake_up_ = false;
  std::atomic<Time> active_end_{};
  std::atomic<Time> wake_time_;
  std::atomic<Duration> latest_delay_{};
  // Last, because they use the other members.
  std::jthread thread_;
  std::jthread real_time_thread_;
};

// Returns whether the heartbeat thread of the process `pid` has woken up and not yet slept again,
// as when it waits for a CPU. Returns false for a stopped process, and if /proc does not tell.
[[nodiscard]] bool IsHeartbeatThreadRunnable(pid_t pid);

}  // namespace hulmesh
