#pragma once

#include <optional>

#include "base/types.h"
#include "io/tcp_socket.h"

namespace hulmesh {

enum class Progress : std::uint8_t {
  kNormal,
  // Under 1% of the nominal rate, and in several of the seconds hardly a segment, as on a cable
  // with heavy loss. A congested path is slow, but steady.
  kStalled,
  kStopped,  // Not a byte, as on a path that drops large packets.
};

// Detects a TCP connection that stays open, but delivers next to nothing.
// That is too little for the samples of a RateEstimator. Uses no clock or socket.
class ProgressChecker {
 public:
  // `nominal_rate` is in bytes per second, and 0 for an unlimited link.
  explicit ProgressChecker(double nominal_rate);

  [[nodiscard]] bool IsDue(Time now) const { return now >= next_time_; }
  // Takes the counters and the total of written bytes. Returns kNormal unless the same bytes have
  // waited for seconds, although the receiver had room. Time in which the path `is_congested` does
  // not count, until kHangTimeout has passed without a byte.
  [[nodiscard]] Progress CheckProgress(const TcpCounters& counters, std::uint64_t written_bytes,
                                       Time now, bool is_congested = false);
  // True if bytes have waited throughout the latest interval, and few but some were delivered.
  [[nodiscard]] bool HasSlowBacklog() const { return has_slow_backlog_; }

 private:
  struct Backlog {
    Time time{};
    TcpCounters counters;
    std::uint64_t written_bytes = 0;
    Duration backoff_time{};  // The total of the check intervals that delivered hardly a segment.
  };

  // Returns whether the connection was slow since `start`, although the receiver had room.
  [[nodiscard]] bool IsSlow(const Backlog& start, const TcpCounters& counters, Time now) const;

  double min_rate_;
  Time next_time_{};
  Time progress_time_{};  // When bytes were last delivered, or had no reason to be.
  Backlog previous_;      // As of the previous check.
  std::optional<Backlog> backlog_;
  bool has_slow_backlog_ = false;
};

}  // namespace hulmesh
