#include "net/link/rate_estimator.h"

#include <algorithm>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Fewer late bytes, such as a lost heartbeat, say nothing about the rate.
constexpr std::uint64_t kMinQueuedBytes = 8 << 10;
constexpr double kMinFraction = 0.01;
// With traffic in both directions, acknowledgements wait behind data, and TCP does not fill a link.
constexpr double kHealthyFraction = 0.75;
constexpr double kPacketHeaderBytes = 66;  // Ethernet, IPv4, and TCP with timestamps.
// A traffic shaper passes a burst at any rate, so a throughput must be clearly above the estimate.
constexpr double kMinRecoveryFactor = 1.5;
constexpr double kProbeSampleCount = 2.5;  // At the estimated rate.
constexpr double kMaxProbeShare = 0.1;     // Of a link's time.
// That share would let a link at the lowest estimate wait a minute for the probe that clears it.
constexpr Duration kMaxProbeInterval = 5s;
// One acknowledgement covers several segments, so fewer bytes give a coarse rate.
constexpr std::uint64_t kSampleSegmentCount = 10;
constexpr std::uint64_t kMaxSampleBytes = 32 << 10;

}  // namespace

void RateEstimator::RecordCounters(const TcpCounters& counters, std::uint64_t written_bytes,
                                   Time now) {
  const Observation observation{now, counters, written_bytes};
  latest_counters_ = counters;
  if (!IsDegraded() && !backlog_start_ && now > sample_time_ + kSampleLifetime) samples_.fill(1);
  const bool has_backlog = DetectBacklog(observation);
  if (has_backlog) {
    MeasureBacklog(observation);
  } else {
    backlog_start_.reset();
  }
  MeasureThroughput(observation, has_backlog);
}

void RateEstimator::RecordWrite(Time now) {
  if (IsDegraded() && !throughput_start_) throughput_start_ = {now, latest_counters_};
}

std::size_t RateEstimator::TakeProbeBytes(Time now) {
  // A backlog gives samples by itself.
  if (!IsDegraded() || now < probe_time_ || backlog_start_) return 0;
  probe_time_ = now + GetProbeInterval();
  throughput_start_.reset();
  return static_cast<std::size_t>(GetProbeBytes());
}

Time RateEstimator::GetNextDeadline() const {
  if (!throughput_start_) return kNever;
  const std::chrono::duration<double> sample_time(static_cast<double>(2 * GetSampleBytes()) /
                                                  nominal_rate_);
  return throughput_start_->time + std::max(kSampleTime, std::chrono::round<Duration>(sample_time));
}

std::uint64_t RateEstimator::GetSampleBytes() const {
  return std::clamp<std::uint64_t>(kSampleSegmentCount * latest_counters_.segment_bytes, 1,
                                   kMaxSampleBytes);
}

double RateEstimator::GetProbeBytes() const {
  return std::max(
      static_cast<double>(2 * GetSampleBytes()),
      GetFraction() * nominal_rate_ * kProbeSampleCount * ConvertToSeconds(kSampleTime));
}

Duration RateEstimator::GetProbeInterval() const {
  return std::min(
      kMaxProbeInterval,
      ConvertToDuration(GetProbeBytes() / (GetFraction() * nominal_rate_) / kMaxProbeShare));
}

double RateEstimator::GetFraction() const {
  auto samples = samples_;
  std::ranges::sort(samples);
  // Late acknowledgements make one sample too low and the next too high.
  return samples[2] < kHealthyFraction ? samples[1] : 1;
}

double RateEstimator::ComputeFraction(const Observation& start, const Observation& end) const {
  const double byte_count =
      static_cast<double>(end.counters.acknowledged_bytes - start.counters.acknowledged_bytes) +
      kPacketHeaderBytes * (end.counters.packet_count - start.counters.packet_count);
  return std::max(byte_count / ConvertToSeconds(end.time - start.time) / nominal_rate_,
                  kMinFraction);
}

// Unsent bytes show a slow interface. A slow path behind a fast one can hold seconds of traffic in
// its queues, which shows only in late acknowledgements.
bool RateEstimator::DetectBacklog(const Observation& observation) {
  const TcpCounters& counters = observation.counters;
  const std::uint64_t threshold = counters.acknowledged_bytes + kMinQueuedBytes;
  // Bytes that are not acknowledged two samples after a round trip wait in a queue of the network.
  if (observation.time >= queue_check_.time + 2 * kSampleTime + counters.min_round_trip_time) {
    has_network_queue_ = threshold <= queue_check_.written_bytes;
    queue_check_ = observation;
  }
  has_network_queue_ &= threshold <= observation.written_bytes;
  return counters.unsent_bytes > 0 || has_network_queue_;
}

void RateEstimator::MeasureBacklog(const Observation& observation) {
  if (!backlog_start_) backlog_start_ = observation;
  const Observation start = *backlog_start_;
  const TcpCounters& counters = observation.counters;
  const Duration elapsed_time = observation.time - start.time;
  // An outage of any length yields one sample. A very slow link gets coarse ones.
  const std::uint64_t min_bytes = elapsed_time < kSampleLifetime / 2 ? GetSampleBytes() : 1;
  if (elapsed_time < kSampleTime + 2 * counters.min_round_trip_time ||
      counters.acknowledged_bytes < start.counters.acknowledged_bytes + min_bytes) {
    return;
  }
  backlog_start_ = observation;
  // A receiver that waits for a CPU closes its window, and says nothing about the network.
  if (10 * (counters.receiver_limited_time - start.counters.receiver_limited_time) > elapsed_time) {
    return;
  }
  samples_ = {samples_[1], samples_[2], ComputeFraction(start, observation)};
  sample_time_ = observation.time;
  probe_time_ = observation.time + GetProbeInterval();
}

// Without a backlog, the throughput is a lower bound on the rate.
void RateEstimator::MeasureThroughput(const Observation& observation, bool has_backlog) {
  if (!throughput_start_ || observation.time < GetNextDeadline()) return;
  const Observation start = *throughput_start_;
  throughput_start_.reset();
  const double fraction = ComputeFraction(start, observation);
  if (has_backlog || fraction < std::min(kMinRecoveryFactor * GetFraction(), kHealthyFraction) ||
      observation.counters.acknowledged_bytes <
          start.counters.acknowledged_bytes + GetSampleBytes()) {
    return;
  }
  samples_.fill(fraction);
  sample_time_ = probe_time_ = observation.time;
}

}  // namespace hulmesh
