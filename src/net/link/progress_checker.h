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
  // waited for seconds, although the receiver had room.
  [[nodiscard]] Progress CheckProgress(const TcpCounters& counters, std::uint64_t written_bytes,
                                       Time now);

 private:
  struct Backlog {
    Time time{};
    TcpCounters counters;
    std::uint64_t written_bytes = 0;
    Time progress_time{};
    Duration backoff_time{};  // The total of the check intervals that delivered hardly a segment.
  };

  double min_rate_;
  Time next_time_{};
  Time previous_time_{};
  std::uint64_t previous_acknowledged_bytes_ = 0;
  std::optional<Backlog> backlog_;
};

}  // namespace hulmesh
