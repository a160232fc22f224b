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
  void SetLinkState(Port port, std::uint32_t session, Time last_send_time) {
    links_[port].session.store(session, std::memory_order_relaxed);
    links_[port].last_send_time.store(last_send_time, std::memory_order_relaxed);
  }

  void AddTo(PollSet& poll_set) const { poll_set.Add(socket_); }
  // Passes the session of each received heartbeat to `handle_heartbeat`.
  void Receive(const PollSet& poll_set,
               const std::function<void(std::uint32_t)>& handle_heartbeat) const;

  // Returns how late the thread was at its latest wake-up, or is now, whichever is larger.
  [[nodiscard]] Duration GetSchedulingDelay(Time now) const {
    return std::max(latest_delay_.load(), now - wake_time_.load());
  }

 private:
  struct LinkState {
    std::atomic<std::uint32_t> session;
    std::atomic<Time> last_send_time;
  };

  void SendHeartbeats(const std::stop_token& stop_token);

  const FileDescriptor socket_;
  const Neighbors neighbors_;
  std::array<LinkState, kPortCount> links_{};
  std::atomic<Time> wake_time_;
  std::atomic<Duration> latest_delay_{};
  std::jthread thread_;  // Last, because it uses the other members.
};

}  // namespace hulmesh
