#pragma once

#include <array>
#include <chrono>
#include <optional>

#include "base/types.h"
#include "io/tcp_socket.h"
#include "topology/network_view.h"

namespace hulmesh {

// Estimates what a real network carries for one TCP connection, from the kernel's counters. The
// rate shows only while bytes wait for the network, so a link counts as healthy until it has been
// slow for three samples in a row, and a slow link without a backlog asks for probes. Uses no clock
// or socket. Measurements: journal/real-links.md.
class RateEstimator {
 public:
  // Twice the delay of an acknowledgement.
  static constexpr Duration kSampleTime = std::chrono::milliseconds(80);
  // After this time without a sample, a healthy link forgets its samples.
  static constexpr Duration kSampleLifetime = std::chrono::seconds(2);

  // `nominal_rate` is in bytes per second, and positive.
  explicit RateEstimator(double nominal_rate) : nominal_rate_(nominal_rate) {}

  // Takes the counters and the total of written bytes, before anything more is written.
  void RecordCounters(const TcpCounters& counters, std::uint64_t written_bytes, Time now);

  // Says that a frame is written after the latest RecordCounters.
  void RecordWrite(Time now);

  // Returns the fraction of the nominal rate: exactly 1 unless the link is clearly slower.
  [[nodiscard]] double GetFraction() const;
  // True while a backlog has lately drained at under kMaxSlowCapacity. That ends before a probe.
  [[nodiscard]] bool IsCongested(Time now) const {
    return samples_[2] < kMaxSlowCapacity && (backlog_start_ || now < probe_time_ - kSampleTime);
  }
  // Returns the bytes of a probe, once, when one is due.
  [[nodiscard]] std::size_t TakeProbeBytes(Time now);
  // Returns the time for the next RecordCounters, if a slow link's recovery could be missed later.
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Observation {
    Time time{};
    TcpCounters counters;
    std::uint64_t written_bytes = 0;
  };

  [[nodiscard]] bool IsDegraded() const { return GetFraction() < 1; }
  [[nodiscard]] std::uint64_t GetSampleBytes() const;
  [[nodiscard]] double GetProbeBytes() const;
  [[nodiscard]] Duration GetProbeInterval() const;
  [[nodiscard]] double ComputeFraction(const Observation& start, const Observation& end) const;
  [[nodiscard]] bool DetectBacklog(const Observation& observation);
  void MeasureBacklog(const Observation& observation);
  void MeasureThroughput(const Observation& observation, bool has_backlog);

  double nominal_rate_;
  std::array<double, 3> samples_{1, 1, 1};  // Oldest first.
  Time sample_time_{};
  Time probe_time_{};
  TcpCounters latest_counters_;
  std::optional<Observation> backlog_start_;
  std::optional<Observation> throughput_start_;
  Observation queue_check_;  // Its written bytes must be acknowledged by the next check.
  bool has_network_queue_ = false;
};

}  // namespace hulmesh
