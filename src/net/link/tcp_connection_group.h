#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "io/tcp_socket.h"

namespace hulmesh {

// The TCP connections of one link: the node's, and those of its planes. They compete for one
// network path, so only the sum of their counters shows its rate. Thread-safe.
class TcpConnectionGroup {
 public:
  // One channel's part of the group. Only that channel's thread may call it.
  class Member {
   public:
    explicit Member(TcpConnectionGroup& group) : group_(group) {}

    // `socket` must stay open until the next call, which may pass nullptr.
    void SetSocket(const FileDescriptor* socket);
    void SetWrittenBytes(std::uint64_t byte_count) { written_bytes_ = byte_count; }

   private:
    friend class TcpConnectionGroup;

    TcpConnectionGroup& group_;
    const FileDescriptor* socket_ = nullptr;
    TcpCounters counters_;                  // Of `socket_`, as last read.
    std::uint64_t read_written_bytes_ = 0;  // At that time.
    std::atomic<std::uint64_t> written_bytes_ = 0;
  };

  // The cumulative counters never decrease, also when a member's socket is replaced. The silence is
  // the shortest of the members whose backlog has lasted since the previous call, and zero if
  // packets of one wait in this host's interface.
  struct Totals {
    TcpCounters counters;
    std::uint64_t written_bytes = 0;
  };

  // The member is valid as long as the group.
  [[nodiscard]] Member& AddMember();
  // Returns whether more bytes have been written than the latest ReadTotals saw acknowledged.
  [[nodiscard]] bool HasUnacknowledgedBytes();
  [[nodiscard]] Totals ReadTotals();

  std::atomic<double> rate = 0;  // Both as in RateEstimator.
  std::atomic<bool> is_congested = false;
  std::atomic<bool> has_stalled = false;
  std::atomic<bool> has_slow_backlog = false;
  std::atomic<bool> has_congested_uplink = false;  // As in LinkMonitor::IsCongested.

 private:
  std::mutex mutex_;  // Guards the following, and the sockets and counters of the members.
  std::list<Member> members_;
  TcpCounters counters_;
};

}  // namespace hulmesh
