#pragma once

#include <optional>

#include "base/types.h"
#include "io/tcp_socket.h"

namespace hulmesh {

// Detects a TCP connection that stays open, but delivers next to nothing, as on a cable with heavy
// loss. That is too little for the samples of a RateEstimator. Uses no clock or socket.
class ProgressChecker {
 public:
  // `nominal_rate` is in bytes per second, and 0 for an unlimited link.
  explicit ProgressChecker(double nominal_rate);

  [[nodiscard]] bool IsDue(Time now) const { return now >= next_time_; }
  // Takes the counters and the total of written bytes. Returns true if the same bytes have waited
  // for seconds, although the receiver had room, while under 1% of the nominal rate got through,
  // and in several of these seconds hardly a segment. A congested path is slow, but steady.
  [[nodiscard]] bool DetectStall(const TcpCounters& counters, std::uint64_t written_bytes,
                                 Time now);

 private:
  struct Backlog {
    Time time{};
    TcpCounters counters;
    std::uint64_t written_bytes = 0;
    Duration backoff_time{};  // The total of the check intervals that delivered hardly a segment.
  };

  double min_rate_;
  Time next_time_{};
  Time previous_time_{};
  std::uint64_t previous_acknowledged_bytes_ = 0;
  std::optional<Backlog> backlog_;
};

}  // namespace hulmesh
