#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <optional>
#include <thread>

#include "io/poll_set.h"
#include "io/tcp_socket.h"

namespace hulmesh {

// Exchanges heartbeats with the neighbors in UDP datagrams, which a second thread sends. They keep
// a link alive while its connection is silent although both machines run: TCP waits for a
// retransmission timer, or the event loop waits for a CPU or a disk. A datagram holds the link's
// session and nothing else. Measurements: journal/false-suspicions.md.
class HeartbeatChannel {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(100);

  struct Neighbor {
    TcpAddress address;
    bool is_remote = false;  // On another host.
  };
  using Neighbors = std::array<std::optional<Neighbor>, kPortCount>;

  // Binds the UDP port with the number of the node's TCP port. Throws IoError.
  HeartbeatChannel(const TcpAddress& address, Neighbors neighbors);

  // Publishes a link's session, or 0 to stop its heartbeats, and the time of its latest frame.
  // Postpones the thread's wake-up, so that it sleeps while all neighbors are local and get frames.
  void SetLinkState(Port port, std::uint32_t session, Time last_send_time);

  void AddTo(PollSet& poll_set) const { poll_set.Add(socket_); }
  // Passes the session of each received heartbeat to `handle_heartbeat`.
  void Receive(const PollSet& poll_set,
               const std::function<void(std::uint32_t)>& handle_heartbeat) const;

  // Returns how late the thread is now, or was at a wake-up since the previous call if that is
  // more.
  [[nodiscard]] Duration TakeSchedulingDelay(Time now) {
    return std::max(latest_delay_.exchange({}), now - wake_time_.load());
  }

 private:
  struct LinkState {
    std::atomic<std::uint32_t> session;
    std::atomic<Time> last_send_time;
  };

  // Returns the time from which the link needs heartbeats.
  [[nodiscard]] Time GetDueTime(Port port) const;
  // Called by both threads. Neither passes a time after that of the next due heartbeat.
  void ArmTimer(Time due_time);
  void SendHeartbeats(const std::stop_token& stop_token);

  const FileDescriptor socket_;
  const FileDescriptor timer_;
  const Neighbors neighbors_;
  std::array<LinkState, kPortCount> links_{};
  std::atomic<Time> wake_time_;
  std::atomic<Duration> latest_delay_{};
  std::jthread thread_;  // Last, because it uses the other members.
};

}  // namespace hulmesh
