#include "net/link/rate_meters.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinSampleTime = 20ms;
constexpr Duration kMaxSampleAge = 2s;
// Bytes that wait for less than two round trips and this time are only in transit.
constexpr Duration kMinQueueTime = 1ms;
// Slow samples are confirmed once they have this number, this time and this many GetSampleBytes.
constexpr int kMinSlowSampleCount = 3;
constexpr Duration kMinSlowTime = 100ms;
// They must also have this share of the link's bytes, which occasional stalls of a fast one lack.
constexpr double kMinSlowByteShare = 0.4;
// Backlogs are steady while each three samples in a row have this share.
constexpr double kMinSteadyByteShare = kMinSlowByteShare / 2;
// Late acknowledgements make single samples differ tenfold.
constexpr Duration kMaxMeanDuration = 500ms;
// A window's bytes are at least this many times those that were in flight at its start.
constexpr std::uint64_t kMinWindowToFlightRatio = 2;

}  // namespace

void BacklogMeter::Sample::Add(const Sample& other) {
  if (duration == Duration{}) start = other.start;
  duration += other.duration;
  delivered_bytes += other.delivered_bytes;
  received_bytes += other.received_bytes;
  waiting_byte_seconds += other.waiting_byte_seconds;
  longest_silence = std::max(longest_silence, other.longest_silence);
}

double BacklogMeter::Sample::GetRate() const {
  return std::max(delivered_bytes, received_bytes) / ConvertToSeconds(duration);
}

std::optional<BacklogMeter::Sample> BacklogMeter::TakeSample(const TcpObservation& observation) {
  const TcpCounters& counters = observation.counters;
  const TcpObservation previous = std::exchange(previous_, observation);
  if (previous.written_bytes < counters.acknowledged_bytes + observation.GetMinBacklogBytes() ||
      observation.IsReceiverLateSince(previous)) {
    progress_.reset();
    return std::nullopt;
  }
  // A stall that ends with the delivery of the whole backlog adds nothing.
  if (!progress_) {
    progress_ = previous;
    backlog_start_time_ = previous.time;
    longest_silence_ = {};
  }
  longest_silence_ = std::max(
      longest_silence_, std::min(counters.silence_time, observation.time - backlog_start_time_));
  if (counters.acknowledged_bytes == previous.counters.acknowledged_bytes) return std::nullopt;
  const TcpObservation start = *std::exchange(progress_, observation);
  if (start.time > sample_.start.time + kMaxSampleAge) sample_ = {};
  const Duration duration = observation.time - start.time;
  sample_.Add(
      {start, duration, observation.GetWireBytesSince(start),
       static_cast<double>(counters.received_bytes - start.counters.received_bytes),
       static_cast<double>(observation.GetUnacknowledgedBytes()) * ConvertToSeconds(duration),
       std::exchange(longest_silence_, {})});
  const Duration round_trips = 2 * counters.min_round_trip_time;
  if (sample_.duration < kMinSampleTime + round_trips ||
      2 * sample_.delivered_bytes < static_cast<double>(observation.GetSampleBytes())) {
    return std::nullopt;
  }
  const Sample sample = std::exchange(sample_, {});
  const Duration wait = ConvertToDuration(sample.waiting_byte_seconds / sample.delivered_bytes);
  return wait >= round_trips + kMinQueueTime ? std::optional(sample) : std::nullopt;
}

std::optional<BacklogMeter::Finding> BacklogMeter::RecordObservation(
    const TcpObservation& observation, double max_slow_rate) {
  const std::optional<Sample> sample = TakeSample(observation);
  if (!sample) return std::nullopt;
  if (sample->longest_silence > observation.GetMaxSilence(sample->GetRate())) {
    slow_samples_ = {};
    return std::nullopt;
  }
  if (sample->start.time > std::exchange(sample_end_time_, observation.time) + kMaxSampleAge) {
    slow_samples_ = {};
    mean_duration_ = {};
    recent_samples_ = {};
  }
  UpdateMean(*sample);
  UpdateSteadyTime(*sample, observation);
  slow_sample_count_ = slow_samples_.duration == Duration{} ? 1 : slow_sample_count_ + 1;
  slow_samples_.Add(*sample);
  const double rate = slow_samples_.GetRate();
  if (rate >= max_slow_rate) {
    slow_samples_ = {};
    return std::nullopt;
  }
  // The mean follows a slowdown before that is confirmed, so that links that share it know in time.
  if (slow_sample_count_ > 1 && rate < mean_rate_) {
    mean_rate_ = rate;
    mean_duration_ = slow_samples_.duration;
  }
  if (slow_sample_count_ < kMinSlowSampleCount || slow_samples_.duration < kMinSlowTime ||
      slow_samples_.delivered_bytes <
          static_cast<double>(kMinSlowSampleCount * observation.GetSampleBytes())) {
    return Finding{rate};
  }
  const Sample samples = std::exchange(slow_samples_, {});
  return Finding{rate, samples.delivered_bytes >=
                           kMinSlowByteShare * observation.GetWireBytesSince(samples.start)};
}

void BacklogMeter::UpdateMean(const Sample& sample) {
  const Duration duration = mean_duration_ + sample.duration;
  mean_rate_ += (sample.GetRate() - mean_rate_) * ConvertToSeconds(sample.duration) /
                ConvertToSeconds(duration);
  mean_duration_ = std::min(duration, kMaxMeanDuration);
  has_new_mean_ = true;
}

void BacklogMeter::UpdateSteadyTime(const Sample& sample, const TcpObservation& observation) {
  std::shift_left(recent_samples_.begin(), recent_samples_.end(), 1);
  recent_samples_.back() = sample;
  Sample sum;
  for (const Sample& recent : recent_samples_) sum.Add(recent);
  const bool is_steady =
      recent_samples_.front().duration > Duration{} &&
      sum.delivered_bytes >= kMinSteadyByteShare * observation.GetWireBytesSince(sum.start);
  steady_time_ = is_steady ? steady_time_ + sample.duration : Duration{};
}

std::optional<double> BacklogMeter::TakeMeanRate() {
  return std::exchange(has_new_mean_, false) ? std::optional(mean_rate_) : std::nullopt;
}

// Late acknowledgements arrive together, so only the bytes that were sent within a window count.
void PeakRateMeter::RecordObservation(const TcpObservation& observation) {
  if (start_ && observation.written_bytes > start_->counters.acknowledged_bytes) {
    const Duration duration = observation.time - start_->time;
    if (duration < kMinWindow) return;
    const std::uint64_t waiting_bytes = start_->GetUnacknowledgedBytes();
    const std::uint64_t flight_bytes =
        waiting_bytes - std::min(waiting_bytes, start_->counters.unsent_bytes);
    const std::uint64_t byte_count =
        observation.counters.acknowledged_bytes - start_->counters.acknowledged_bytes;
    if (byte_count >= flight_bytes + std::max(observation.GetSampleBytes(),
                                              kMinWindowToFlightRatio * flight_bytes)) {
      rate_ = std::max(rate_,
                       static_cast<double>(byte_count - flight_bytes) / ConvertToSeconds(duration));
    } else if (std::min(waiting_bytes, observation.GetUnacknowledgedBytes()) >=
               observation.GetMinBacklogBytes()) {
      return;
    }
  }
  start_ = observation;
}

}  // namespace hulmesh
