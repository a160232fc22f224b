#include "transport/link_monitor.h"

#include <algorithm>
#include <cmath>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A heartbeat that is due this soon is sent early. Half of the interval lets a neighbor's heartbeat
// trigger these, so an idle cluster falls into one phase and wakes up less often.
constexpr Duration kHeartbeatSlack = LinkMonitor::kHeartbeatInterval / 2;
constexpr Duration kBaseSilenceTimeout = 600ms;
constexpr Duration kConfirmationTime = 100ms;
// With periodic heartbeats, the timeout is this many intervals and a multiple of the recent delays,
// if that is less.
constexpr int kSilentIntervalCount = 5;
constexpr Duration kNormalLateness = 10ms;
// Heartbeats excuse a silent connection for this long. Then the neighbor's event loop or disk has
// hung, or the network passes only small packets.
constexpr Duration kMaxStallTime = 30s;
// Delays up to this are normal at full load, and do not lengthen the detection of a failure.
constexpr Duration kNormalSchedulingDelay = 100ms;
constexpr int kSchedulingDelayFactor = 4;
constexpr Duration kMaxSchedulingDelay = 2s;
constexpr Duration kDelayHalfLife = 3s;
// A link is silent while it pays for its largest record.
constexpr double kLargeRecordBytes = 128 << 10;
constexpr float kDegradedThreshold = 0.85F;
constexpr float kMinRelativeChange = 0.1F;
constexpr float kMinCapacity = 1e-3F;

Duration ComputeAllowance(Duration delay, Duration normal_delay) {
  return kSchedulingDelayFactor * std::max(Duration{}, delay - normal_delay);
}

}  // namespace

void LinkMonitor::DecayingMaximum::Record(Duration value, Time now) {
  if (now >= decay_time_) {
    maximum_ /= 2;
    decay_time_ = now + kDelayHalfLife;
  }
  if (value <= maximum_) return;
  maximum_ = value;
  decay_time_ = now + kDelayHalfLife;
}

void LinkMonitor::HandleLinkUp(Port port, std::uint32_t session, Time now) {
  links_[port].announced_interval = {};
  links_[port].session = session;
  RecordSend(port, now);
  RecordReceive(port, now);
}

void LinkMonitor::RecordReceive(Port port, Time now) {
  links_[port].last_receive_time = now;
  links_[port].confirmation_time = kNever;
}

void LinkMonitor::RecordHeartbeat(std::uint32_t session, Time now, Duration interval) {
  for (Link& link : links_) {
    if (link.session != session || now > link.last_receive_time + kMaxStallTime) continue;
    link.last_heartbeat_time = now;
    link.confirmation_time = kNever;
    if (interval == Duration{}) continue;
    if (link.announced_interval != Duration{}) {
      link.heartbeat_lateness.Record(now - link.announcement_time - link.announced_interval, now);
    }
    link.announced_interval = interval;
    link.announcement_time = now;
  }
}

void LinkMonitor::RecordCounters(Port port, const InterfaceCounters& counters) {
  Link& link = links_[port];
  const InterfaceCounters start = link.sample_start;
  if (counters.transmitted_bytes < start.transmitted_bytes) {
    link.sample_start = counters;  // The interface was replaced.
    return;
  }
  const std::uint64_t bytes = counters.transmitted_bytes - start.transmitted_bytes;
  if (bytes < kSampleBytes || counters.busy_time <= start.busy_time || nominal_rate_ == 0) return;
  link.sample_start = counters;
  const double seconds = ConvertToSeconds(counters.busy_time - start.busy_time);
  const auto fraction = static_cast<float>(static_cast<double>(bytes) / seconds / nominal_rate_);
  if (fraction >= kDegradedThreshold) {
    link.capacity = 1;
  } else if (std::abs(fraction - link.capacity) > kMinRelativeChange * link.capacity) {
    link.capacity = std::max(fraction, kMinCapacity);
  }
}

Duration LinkMonitor::GetSchedulingAllowance() const {
  return ComputeAllowance(scheduling_delay_.Get(), kNormalSchedulingDelay);
}

void LinkMonitor::RecordSchedulingDelay(Duration delay, Time now) {
  scheduling_delay_.Record(std::min(delay, kNormalSchedulingDelay + kMaxSchedulingDelay), now);
}

bool LinkMonitor::DetectSilence(Port port, Time now) {
  Link& link = links_[port];
  if (now < GetSilenceDeadline(port)) {
    link.confirmation_time = kNever;
    return false;
  }
  const bool is_short = GetSilenceTimeout(link) < kBaseSilenceTimeout;
  link.confirmation_time =
      std::min(link.confirmation_time, now + kConfirmationTime / (is_short ? 4 : 1));
  return now >= link.confirmation_time;
}

bool LinkMonitor::TakeHeartbeat(Port port, Time now) {
  Link& link = links_[port];
  if (link.session == 0 || now < link.GetHeartbeatDeadline() - kHeartbeatSlack) {
    return false;
  }
  link.last_padding_time = now;
  return true;
}

Duration LinkMonitor::GetSilenceTimeout(const Link& link) const {
  const Duration timeout = kBaseSilenceTimeout + GetSchedulingAllowance();
  if (link.announced_interval == Duration{}) return timeout;
  const Duration delay = std::max(scheduling_delay_.Get(), link.heartbeat_lateness.Get());
  return std::min(timeout, kSilentIntervalCount * link.announced_interval +
                               2 * ComputeAllowance(delay, kNormalLateness));
}

Time LinkMonitor::GetSilenceDeadline(Port port) const {
  const Link& link = links_[port];
  if (link.session == 0) return kNever;
  Duration timeout = GetSilenceTimeout(link);
  if (nominal_rate_ > 0) {
    const double seconds = kLargeRecordBytes / (nominal_rate_ * link.inbound_capacity);
    timeout += std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  }
  return timeout + std::max(link.last_receive_time, link.last_heartbeat_time);
}

Time LinkMonitor::GetNextDeadline() const {
  Time deadline = kNever;
  for (Port port = 0; port < kPortCount; ++port) {
    const Link& link = links_[port];
    if (link.session == 0) continue;
    deadline = std::min(
        {deadline, link.GetHeartbeatDeadline(),
         link.confirmation_time == kNever ? GetSilenceDeadline(port) : link.confirmation_time});
  }
  return deadline;
}

}  // namespace hulmesh
