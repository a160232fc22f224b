#pragma once

#include <algorithm>

#include "base/types.h"
#include "io/tcp_socket.h"

namespace hulmesh {

// The kernel's counters of a link at one time, before anything more is written.
struct TcpObservation {
  // Fewer late bytes, such as a lost heartbeat, say nothing about the rate.
  static constexpr std::uint64_t kMinLateBytes = 8 << 10;

  // One acknowledgement covers several segments, so fewer bytes give a coarse rate.
  [[nodiscard]] std::uint64_t GetSampleBytes() const {
    return std::clamp<std::uint64_t>(10 * counters.segment_bytes, 1, 32 << 10);
  }
  // A receiver may delay the acknowledgement of fewer bytes.
  [[nodiscard]] std::uint64_t GetMinBacklogBytes() const {
    return std::max(kMinLateBytes, 2 * counters.segment_bytes);
  }
  [[nodiscard]] std::uint64_t GetUnacknowledgedBytes() const {
    return written_bytes - std::min(written_bytes, counters.acknowledged_bytes);
  }
  // Returns the bytes that the network has carried since `start`, with the packets' headers.
  [[nodiscard]] double GetWireBytesSince(const TcpObservation& start) const {
    constexpr double kPacketHeaderBytes = 66;  // Ethernet, IPv4, and TCP with timestamps.
    return static_cast<double>(counters.acknowledged_bytes - start.counters.acknowledged_bytes) +
           kPacketHeaderBytes * (counters.packet_count - start.counters.packet_count);
  }
  // Returns bytes per second.
  [[nodiscard]] double GetRateSince(const TcpObservation& start) const {
    return GetWireBytesSince(start) / ConvertToSeconds(time - start.time);
  }
  // A receiver that waits for a CPU closes its window, and says nothing about the network.
  [[nodiscard]] bool IsReceiverLateSince(const TcpObservation& start) const {
    return 10 * (counters.receiver_limited_time - start.counters.receiver_limited_time) >
           time - start.time;
  }
  // Returns the longest silence of a path that delivers `rate` bytes per second. A receiver that
  // does not read delays its acknowledgements for longer, well before its window closes.
  [[nodiscard]] Duration GetMaxSilence(double rate) const {
    constexpr Duration kMaxTickTime = std::chrono::milliseconds(10);
    constexpr double kSegmentCount = 2.5;  // Every second one is acknowledged.
    return kMaxTickTime + counters.min_round_trip_time +
           ConvertToDuration(kSegmentCount * static_cast<double>(counters.segment_bytes) / rate);
  }

  Time time{};
  TcpCounters counters;
  std::uint64_t written_bytes = 0;
};

}  // namespace hulmesh
