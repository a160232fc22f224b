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
  // for seconds, although the receiver had room, while under 1% of the nominal rate got through.
  [[nodiscard]] bool DetectStall(const TcpCounters& counters, std::uint64_t written_bytes,
                                 Time now);

 private:
  struct Backlog {
    Time time{};
    TcpCounters counters;
    std::uint64_t written_bytes = 0;
  };

  double min_rate_;
  Time next_time_{};
  std::optional<Backlog> backlog_;
};

}  // namespace hulmesh
