#pragma once

#include <array>
#include <chrono>
#include <limits>
#include <optional>
#include <utility>

#include "net/link/rate_meters.h"

namespace hulmesh {

// Estimates what a real network carries for one TCP link, from the kernel's counters. The rate
// shows only while bytes wait for the network, so a link counts as healthy until its BacklogMeter
// finds it very slow, or it has been below its nominal rate for three samples in a row. One that
// seems or is slow asks for probes. Rates are in bytes per second. Uses no clock or socket. See
// journal/real-links.md and journal/slow-links-without-a-rate.md.
class RateEstimator {
 public:
  // Twice the delay of an acknowledgement.
  static constexpr Duration kSampleTime = std::chrono::milliseconds(80);
  // After this time without a sample, a healthy link forgets its samples.
  static constexpr Duration kSampleLifetime = std::chrono::seconds(2);
  // Lower fractions are reported as this one, since only a ProgressChecker decides on a stall.
  static constexpr double kMinFraction = 0.01;

  // A `nominal_rate` of 0 means unlimited.
  explicit RateEstimator(double nominal_rate)
      : is_unlimited_(nominal_rate == 0), reference_rate_(nominal_rate) {}

  // Takes what an unlimited link should carry, or 0 if that is unknown. Other links ignore it.
  void SetReferenceRate(double rate) { reference_rate_ = is_unlimited_ ? rate : reference_rate_; }
  void RecordObservation(const TcpObservation& observation);
  // Forgets all but a very low estimate, which the next connection probes at once. The queue of a
  // link that has just become slow can delay its heartbeats for so long that it is closed.
  void HandleDisconnection();
  // Says that `byte_count` bytes are written after the latest observation.
  void RecordWrite(std::uint64_t byte_count, Time now);

  // Keeps bytes in flight until `deadline`, but so few that they delay others by little even at
  // `slow_rate`.
  void StartLongProbe(double slow_rate, Time deadline);
  void StopProbe() { probe_deadline_ = {}; }
  void ClearDegradation() { SetSamples(kHealthySamples); }

  [[nodiscard]] bool IsConnected() const { return latest_.time != Time{}; }
  [[nodiscard]] const TcpObservation& GetLatestObservation() const { return latest_; }
  // Returns the fraction of the reference rate: exactly 1 unless the link is clearly slower.
  [[nodiscard]] double GetFraction() const { return fraction_; }
  // Returns the rate of a degraded link, and else the nominal one.
  [[nodiscard]] double GetRate() const;
  [[nodiscard]] double GetPeakRate() const { return peak_meter_.GetRate(); }
  // As in BacklogMeter::TakeMeanRate.
  [[nodiscard]] std::optional<double> TakeBacklogRate() { return backlog_meter_.TakeMeanRate(); }
  [[nodiscard]] Duration GetSteadyTime() const { return backlog_meter_.GetSteadyTime(); }
  // True while a backlog has lately drained at under kMaxSlowCapacity. That ends before a probe.
  [[nodiscard]] bool IsCongested(Time now) const;
  // Returns the bytes of a probe, once, when one is due.
  [[nodiscard]] std::size_t TakeProbeBytes(Time now);
  // False once the unsent bytes of the latest probe are no longer needed.
  [[nodiscard]] bool IsProbing(Time now) const { return now < probe_deadline_; }
  // Returns the time of the next observation that is needed even if nothing else happens.
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  static constexpr double kHealthySample = std::numeric_limits<double>::infinity();
  static constexpr std::array kHealthySamples{kHealthySample, kHealthySample, kHealthySample};

  [[nodiscard]] bool IsDegraded() const { return fraction_ < 1; }
  [[nodiscard]] double GetMinHealthyRate() const;
  [[nodiscard]] Duration GetSampleTime() const;
  [[nodiscard]] double GetProbeBytes(double rate) const;
  [[nodiscard]] Duration GetProbeInterval(double rate) const;
  [[nodiscard]] Time GetThroughputDeadline() const;
  void SetSamples(const std::array<double, 3>& samples);
  void HandleFinding(const BacklogMeter::Finding& finding);
  void UpdateExcessBytes(const TcpObservation& observation);
  // Returns whether a token bucket at a very slow link's rate can explain a sample of `rate`. The
  // link is then probed until such a bucket is empty.
  [[nodiscard]] bool DetectBurst(double rate);
  [[nodiscard]] bool HasLongProbe(Time now) const {
    return long_probe_bytes_ > 0 && IsProbing(now);
  }
  [[nodiscard]] bool DetectBacklog();
  void MeasureBacklog();
  void MeasureThroughput(bool has_backlog);

  bool is_unlimited_;
  double reference_rate_;
  BacklogMeter backlog_meter_;
  PeakRateMeter peak_meter_;
  std::array<double, 3> samples_ = kHealthySamples;  // Oldest first.
  Time sample_time_{};
  double fraction_ = 1;
  std::optional<double>
      suspected_rate_;  // Of an unconfirmed finding, until the next TakeProbeBytes.
  Time probe_time_{};
  Time probe_deadline_{};
  std::uint64_t long_probe_bytes_ = 0;  // What the latest probe keeps in flight, if it is long.
  Time refill_time_{};                  // Of the observation after which it has last added bytes.
  double excess_bytes_ = 0;             // What a very slow link has lately carried beyond its rate.
  int probe_count_ = 0;                 // Since the latest slow backlog.
  TcpObservation latest_;
  std::uint64_t written_bytes_ = 0;
  std::optional<TcpObservation> backlog_start_;
  Duration longest_silence_{};  // Since `backlog_start_`.
  std::optional<TcpObservation> throughput_start_;
  TcpObservation queue_check_;  // Its written bytes must be acknowledged by the next check.
  bool has_network_queue_ = false;
};

}  // namespace hulmesh
