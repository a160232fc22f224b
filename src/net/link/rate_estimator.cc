#include "net/link/rate_estimator.h"

#include <algorithm>

#include "topology/network_view.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// With traffic in both directions, acknowledgements wait behind data, and TCP does not fill a link.
constexpr double kHealthyFraction = 0.75;
// The reference of an unlimited link is itself a measurement. So the link is degraded only below
// kMaxSlowCapacity, and then until it reaches this fraction.
constexpr double kRecoveredFraction = 0.5;
// A traffic shaper passes a burst at any rate, so a throughput must be clearly above the estimate.
constexpr double kMinRecoveryFactor = 1.5;
// A link below kMaxSlowCapacity must also exceed that by this time of its rate, which is more than
// a shaper's token bucket holds.
constexpr Duration kMinExcessTime = 2s;
constexpr double kProbeSampleCount = 2.5;  // At the estimated rate.
// A probe is abandoned after this many times its expected duration.
constexpr int kProbeTimeoutFactor = 2;
constexpr double kMaxProbeShare = 0.1;  // Of a link's time.
// That share would let a very slow link wait a minute for the probe that clears it.
constexpr Duration kMaxProbeInterval = 5s;
// A sender that lacks CPU time may never reach an unlimited link's reference again. So that link is
// healthy once this many probes in a row have met no backlog.
constexpr int kMaxProbeCount = 2;

// Late acknowledgements make one sample too low and the next too high.
double GetMedian(std::array<double, 3> samples) {
  std::ranges::sort(samples);
  return samples[1];
}

}  // namespace

void RateEstimator::RecordObservation(const TcpObservation& observation) {
  UpdateExcessBytes(observation);
  latest_ = observation;
  written_bytes_ = observation.written_bytes;
  peak_meter_.RecordObservation(observation);
  if (!IsDegraded() && !backlog_start_ && observation.time > sample_time_ + kSampleLifetime)
    samples_ = kHealthySamples;
  const double max_slow_rate = kMaxSlowCapacity * reference_rate_;
  if (const auto finding = backlog_meter_.RecordObservation(observation, max_slow_rate))
    HandleFinding(*finding);
  const bool has_backlog = DetectBacklog();
  if (has_backlog) {
    MeasureBacklog();
  } else {
    backlog_start_.reset();
  }
  MeasureThroughput(has_backlog);
}

void RateEstimator::HandleDisconnection() {
  RateEstimator next(is_unlimited_ ? 0 : reference_rate_);
  next.SetReferenceRate(reference_rate_);
  if (fraction_ < kMaxSlowCapacity) {
    next.samples_ = samples_;
    next.fraction_ = fraction_;
  }
  *this = next;
}

void RateEstimator::HandleFinding(const BacklogMeter::Finding& finding) {
  probe_count_ = 0;
  if (GetFraction() < kMaxSlowCapacity) return;
  if (!finding.is_confirmed) {
    suspected_rate_ = finding.rate;
    return;
  }
  SetSamples({finding.rate, finding.rate, finding.rate});
  probe_time_ = latest_.time + GetProbeInterval(GetRate());
}

void RateEstimator::RecordWrite(std::uint64_t byte_count, Time now) {
  written_bytes_ += byte_count;
  if (IsDegraded() && !throughput_start_) throughput_start_ = {now, latest_.counters};
}

std::size_t RateEstimator::TakeProbeBytes(Time now) {
  const std::optional<double> suspected_rate = std::exchange(suspected_rate_, {});
  if (HasLongProbe(now)) {
    if (std::exchange(refill_time_, latest_.time) == latest_.time) return 0;
    return long_probe_bytes_ - std::min(long_probe_bytes_, latest_.GetUnacknowledgedBytes());
  }
  // A degraded link's backlog gives samples by itself.
  if (now < probe_time_ || (IsDegraded() ? backlog_start_.has_value() : !suspected_rate)) return 0;
  if (IsDegraded() && is_unlimited_ && probe_count_++ == kMaxProbeCount) {
    ClearDegradation();
    return 0;
  }
  const double rate = IsDegraded() ? GetRate() : suspected_rate.value();
  const double byte_count = GetProbeBytes(rate);
  probe_time_ = now + GetProbeInterval(rate);
  probe_deadline_ = now + kProbeTimeoutFactor * ConvertToDuration(byte_count / rate);
  long_probe_bytes_ = 0;
  throughput_start_.reset();
  return static_cast<std::size_t>(byte_count);
}

void RateEstimator::StartLongProbe(double slow_rate, Time deadline) {
  long_probe_bytes_ = static_cast<std::uint64_t>(GetProbeBytes(slow_rate));
  probe_deadline_ = deadline;
}

void RateEstimator::UpdateExcessBytes(const TcpObservation& observation) {
  if (fraction_ >= kMaxSlowCapacity || !IsConnected()) {
    excess_bytes_ = 0;
    return;
  }
  const double expected_bytes =
      kMinRecoveryFactor * GetRate() * ConvertToSeconds(observation.time - latest_.time);
  excess_bytes_ =
      std::max(0.0, excess_bytes_ + observation.GetWireBytesSince(latest_) - expected_bytes);
}

bool RateEstimator::DetectBurst(double rate) {
  if (fraction_ >= kMaxSlowCapacity || rate < kMinRecoveryFactor * GetRate() ||
      excess_bytes_ >= GetRate() * ConvertToSeconds(kMinExcessTime)) {
    return false;
  }
  StartLongProbe(GetRate(), latest_.time + 2 * GetSampleTime());
  probe_count_ = 0;
  return true;
}

Time RateEstimator::GetNextDeadline() const {
  const bool may_have_backlog =
      HasLongProbe(latest_.time) ||
      written_bytes_ >= latest_.counters.acknowledged_bytes + latest_.GetMinBacklogBytes();
  return std::min(GetThroughputDeadline(),
                  may_have_backlog ? latest_.time + PeakRateMeter::kMinWindow : kNever);
}

Time RateEstimator::GetThroughputDeadline() const {
  if (!throughput_start_) return kNever;
  const auto min_bytes = static_cast<double>(2 * latest_.GetSampleBytes());
  return throughput_start_->time +
         std::max(GetSampleTime(), ConvertToDuration(min_bytes / reference_rate_));
}

double RateEstimator::GetRate() const {
  if (IsDegraded()) return GetMedian(samples_);
  return is_unlimited_ ? 0 : reference_rate_;
}

bool RateEstimator::IsCongested(Time now) const {
  return samples_[2] < kMaxSlowCapacity * reference_rate_ &&
         (backlog_start_ || now < probe_time_ - kSampleTime);
}

double RateEstimator::GetMinHealthyRate() const {
  return (is_unlimited_ ? kRecoveredFraction : kHealthyFraction) * reference_rate_;
}

Duration RateEstimator::GetSampleTime() const {
  return kSampleTime + 2 * latest_.counters.min_round_trip_time;
}

double RateEstimator::GetProbeBytes(double rate) const {
  return std::max(static_cast<double>(2 * latest_.GetSampleBytes()),
                  rate * kProbeSampleCount * ConvertToSeconds(GetSampleTime()));
}

Duration RateEstimator::GetProbeInterval(double rate) const {
  return std::min(kMaxProbeInterval,
                  ConvertToDuration(GetProbeBytes(rate) / rate / kMaxProbeShare));
}

// Nothing else changes the fraction, so a brief change of the reference does not.
void RateEstimator::SetSamples(const std::array<double, 3>& samples) {
  samples_ = samples;
  sample_time_ = latest_.time;
  const bool was_degraded = IsDegraded();
  const bool is_degraded = std::ranges::max(samples) < GetMinHealthyRate();
  fraction_ = is_degraded ? std::max(GetMedian(samples) / reference_rate_, kMinFraction) : 1;
  if (is_degraded == was_degraded) return;
  probe_deadline_ = {};
  throughput_start_.reset();
}

// Unsent bytes show a slow interface. A slow path behind a fast one can hold seconds of traffic in
// its queues, which shows only in late acknowledgements.
bool RateEstimator::DetectBacklog() {
  const TcpCounters& counters = latest_.counters;
  const std::uint64_t threshold = counters.acknowledged_bytes + TcpObservation::kMinLateBytes;
  // Bytes that are not acknowledged two samples after a round trip wait in a queue of the network.
  if (latest_.time >= queue_check_.time + 2 * kSampleTime + counters.min_round_trip_time) {
    has_network_queue_ = threshold <= queue_check_.written_bytes;
    queue_check_ = latest_;
  }
  has_network_queue_ &= threshold <= latest_.written_bytes;
  return counters.unsent_bytes > 0 || has_network_queue_;
}

void RateEstimator::MeasureBacklog() {
  if (!backlog_start_) backlog_start_ = latest_;
  const TcpObservation start = *backlog_start_;
  const Duration elapsed_time = latest_.time - start.time;
  longest_silence_ =
      std::min(std::max(longest_silence_, latest_.counters.silence_time), elapsed_time);
  // An outage of any length yields one sample. A very slow link gets coarse ones.
  const std::uint64_t min_bytes = elapsed_time < kSampleLifetime / 2 ? latest_.GetSampleBytes() : 1;
  if (elapsed_time < GetSampleTime() ||
      latest_.counters.acknowledged_bytes < start.counters.acknowledged_bytes + min_bytes) {
    return;
  }
  backlog_start_ = latest_;
  const double rate = latest_.GetRateSince(start);
  const bool has_late_acknowledgements =
      std::exchange(longest_silence_, {}) > latest_.GetMaxSilence(rate) &&
      latest_.counters.retransmitted_bytes == start.counters.retransmitted_bytes;
  // Only the BacklogMeter degrades an unlimited link, since its peers' rates come from theirs.
  if (latest_.IsReceiverLateSince(start) ||
      (!IsDegraded() && (is_unlimited_ || has_late_acknowledgements)) || DetectBurst(rate)) {
    return;
  }
  SetSamples({samples_[1], samples_[2], rate});
  probe_count_ = 0;
  if (IsDegraded()) {
    probe_time_ = latest_.time + GetProbeInterval(GetRate());
  } else if (rate < kMaxSlowCapacity * reference_rate_) {
    probe_time_ = std::max(probe_time_, latest_.time + kSampleLifetime);
  }
}

// Without a backlog, the throughput is a lower bound on the rate.
void RateEstimator::MeasureThroughput(bool has_backlog) {
  if (!throughput_start_ || latest_.time < GetThroughputDeadline()) return;
  const TcpObservation start = *std::exchange(throughput_start_, {});
  const double rate = latest_.GetRateSince(start);
  if (has_backlog || rate < std::min(kMinRecoveryFactor * GetRate(), GetMinHealthyRate()) ||
      latest_.counters.acknowledged_bytes <
          start.counters.acknowledged_bytes + latest_.GetSampleBytes() ||
      DetectBurst(rate)) {
    return;
  }
  SetSamples({rate, rate, rate});
  probe_time_ = latest_.time;
}

}  // namespace hulmesh
