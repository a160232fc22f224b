#include "dataplane/transport/link_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/limits.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// The last part of each timeout. It also covers a flood of link states.
constexpr Duration kConfirmationTime = 60ms;
// A congested network delays and drops periodic heartbeats. The timeout is at least a multiple of
// their recent lateness.
constexpr int kSilenceLatenessFactor = 8;
constexpr Duration kMaxLateness = 400ms;
// With periodic heartbeats, a suspicion is confirmed after their interval and this stall, or after
// a multiple of their recent lateness if that is more.
constexpr Duration kToleratedStall = 260ms;
constexpr int kSuspicionLatenessFactor = 6;
// Only a delay beyond kNormalSchedulingDelay lengthens the timeouts of clients.
constexpr int kSchedulingDelayFactor = 4;
constexpr Duration kMaxSchedulingDelay = 2s;
// A link is silent while it pays for its largest record.
constexpr double kLargeRecordBytes = 128 << 10;
constexpr float kDegradedThreshold = 0.85F;
constexpr float kMinRelativeChange = 0.1F;
constexpr float kMinCapacity = 1e-3F;
// A backlog's rate is flooded too. It follows a change by this factor after this time, and a large
// drop at once.
constexpr double kBacklogRateTolerance = 1.5;
constexpr Duration kMinBacklogRateInterval = 1s;
constexpr double kLargeDropFactor = 3;
constexpr Duration kBacklogRateLifetime = 3s;

// Each change of a capacity is flooded, so small ones are ignored.
void UpdateCapacity(float measured_fraction, float& capacity) {
  if (measured_fraction >= kDegradedThreshold) {
    capacity = 1;
  } else if (std::abs(measured_fraction - capacity) > kMinRelativeChange * capacity) {
    capacity = std::max(measured_fraction, kMinCapacity);
  }
}

}  // namespace

void LinkMonitor::HandleLinkUp(Port port, std::uint32_t session, Time now) {
  links_[port].announced_interval = {};
  links_[port].session = session;
  RecordSend(port, now);
  RecordReceive(port, now);
}

void LinkMonitor::RecordReceive(Port port, Time now) {
  links_[port].last_receive_time = now;
  links_[port].ClearSilence();
}

void LinkMonitor::RecordHeartbeat(std::uint32_t session, Time now, Duration interval) {
  for (Link& link : links_) {
    // Heartbeats do not excuse a neighbor whose event loop or disk has hung.
    if (link.session != session || now > link.last_receive_time + kHangTimeout) continue;
    link.last_heartbeat_time = now;
    link.ClearSilence();
    if (interval == Duration{}) continue;
    if (link.announced_interval != Duration{}) {
      link.heartbeat_lateness.Record(
          std::min(now - link.announcement_time - link.announced_interval, kMaxLateness), now);
    }
    link.announced_interval = interval;
    link.announcement_time = now;
  }
}

bool LinkMonitor::SetNominalRate(double nominal_rate) {
  if (std::exchange(nominal_rate_, nominal_rate) == nominal_rate) return false;
  for (Link& link : links_) {
    link.sample_start.transmitted_bytes = UINT64_MAX;  // The next counters start a sample.
    link.capacity = 1;
  }
  return true;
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
  const auto fraction =
      static_cast<float>(ConvertToSeconds(counters.nominal_time - start.nominal_time) /
                         ConvertToSeconds(counters.busy_time - start.busy_time));
  UpdateCapacity(fraction, link.capacity);
}

bool LinkMonitor::RecordUnlimitedLinkEstimate(Port port, float fraction,
                                              std::optional<double> backlog_rate, Time now) {
  Link& link = links_[port];
  const float capacity = link.capacity;
  UpdateCapacity(fraction, link.capacity);
  if (!backlog_rate) return link.capacity != capacity;
  const double ratio = link.backlog_rate / *backlog_rate;
  const bool is_new_rate =
      now >= std::exchange(link.backlog_rate_end, now + kBacklogRateLifetime) ||
      ratio > kLargeDropFactor ||
      (std::max(ratio, 1 / ratio) > kBacklogRateTolerance &&
       now >= link.backlog_rate_time + kMinBacklogRateInterval);
  if (is_new_rate) {
    link.backlog_rate = static_cast<float>(*backlog_rate);
    link.backlog_rate_time = now;
  }
  return is_new_rate || link.capacity != capacity;
}

bool LinkMonitor::RecordSteadyBacklog(Port port, Time now) {
  return now >= std::exchange(links_[port].steady_backlog_end, now + kBacklogRateLifetime);
}

std::vector<float> LinkMonitor::ListBacklogRates(Time now) const {
  std::vector<float> rates;
  for (Port port = 0; port < kPortCount; ++port) {
    if (now >= links_[port].backlog_rate_end) continue;
    rates.resize(kPortCount);
    rates[port] = links_[port].backlog_rate;
  }
  return rates;
}

void LinkMonitor::RecordForwardingFraction(float fraction) {
  UpdateCapacity(fraction, forwarding_capacity_);
}

void LinkMonitor::SetInboundCapacity(Port port, float capacity) {
  Link& link = links_[port];
  link.is_rate_probe_due |= capacity < 1 && link.inbound_capacity == 1;
  link.inbound_capacity = capacity;
}

bool LinkMonitor::TakeStall(Port port) {
  Link& link = links_[port];
  // The estimates of a TCP link end at kMaxStalledFraction, so only RecordStall reports its stalls.
  return std::exchange(link.has_stalled, false) ||
         (link.capacity < (1 - kMinRelativeChange) * kMaxStalledFraction &&
          link.capacity * nominal_rate_ < kMaxStalledRate);
}

bool LinkMonitor::TakeRateProbe(Port port) {
  return std::exchange(links_[port].is_rate_probe_due, false) && links_[port].session != 0;
}

Duration LinkMonitor::GetSchedulingAllowance() const {
  return kSchedulingDelayFactor *
         std::max(Duration{}, scheduling_delay_.Get() - kNormalSchedulingDelay);
}

void LinkMonitor::RecordSchedulingDelay(Duration delay, Time now) {
  scheduling_delay_.Record(std::min(delay, kNormalSchedulingDelay + kMaxSchedulingDelay), now);
  // A delay that is still in progress is reported repeatedly, and must count once.
  delay = std::min(delay, now - std::exchange(scheduling_report_time_, now));
  if (delay <= Duration{}) return;
  for (Link& link : links_) {
    link.last_heartbeat_time = std::min(now, link.GetLastInputTime() + delay);
    link.announcement_time = std::min(now, link.announcement_time + delay);
  }
}

bool LinkMonitor::Timeout::DetectExpiry(Time deadline, Time now) {
  confirmation_time =
      now < deadline ? kNever : std::min(confirmation_time, now + kConfirmationTime);
  has_expired = now >= confirmation_time;
  return has_expired;
}

Time LinkMonitor::Timeout::GetNextCheckTime(Time deadline) const {
  if (has_expired) return kNever;
  return IsPending() ? confirmation_time : deadline;
}

bool LinkMonitor::DetectSilence(Port port, Time now) {
  return links_[port].silence.DetectExpiry(GetSilenceDeadline(links_[port]), now);
}

bool LinkMonitor::ConfirmSuspicion(Port port, Time now) {
  Link& link = links_[port];
  return link.suspicion.DetectExpiry(GetSuspicionDeadline(link), now) &&
         link.HasPeriodicHeartbeats();
}

bool LinkMonitor::IsSuspected(Port port) const {
  const Link& link = links_[port];
  return link.session != 0 &&
         (link.HasPeriodicHeartbeats() ? link.suspicion.IsPending() : link.suspicion.has_expired);
}

bool LinkMonitor::TakeHeartbeat(Port port, Time now) {
  Link& link = links_[port];
  // Sending up to half an interval early lets a neighbor's heartbeat trigger these, so an idle
  // cluster falls into one phase and wakes up less often.
  if (link.session == 0 || now < link.GetHeartbeatDeadline() - kHeartbeatInterval / 2) return false;
  link.last_padding_time = now;
  return true;
}

Duration LinkMonitor::GetLateness(const Link& link) {
  return link.role == LinkRole::kIrreplaceable ? kMaxLateness : link.heartbeat_lateness.Get();
}

Duration LinkMonitor::GetRecordTime(const Link& link) const {
  if (nominal_rate_ == 0) return {};
  return ConvertToDuration(kLargeRecordBytes / (nominal_rate_ * link.inbound_capacity));
}

Time LinkMonitor::GetSuspicionDeadline(const Link& link) const {
  if (link.session == 0) return kNever;
  if (link.HasPeriodicHeartbeats()) {
    return link.GetLastInputTime() - kConfirmationTime +
           std::max(link.announced_interval + kToleratedStall,
                    kSuspicionLatenessFactor * GetLateness(link));
  }
  if (link.role != LinkRole::kToRoot) return kNever;
  return link.GetLastInputTime() + kHeartbeatInterval + kConfirmationTime + GetRecordTime(link);
}

Time LinkMonitor::GetSilenceDeadline(const Link& link) const {
  if (link.session == 0) return kNever;
  return link.GetLastInputTime() + GetRecordTime(link) +
         std::max(kSilenceTimeout - kConfirmationTime, kSilenceLatenessFactor * GetLateness(link));
}

Time LinkMonitor::GetNextDeadline() const {
  Time deadline = kNever;
  for (Port port = 0; port < kPortCount; ++port) {
    const Link& link = links_[port];
    if (link.session == 0) continue;
    if (link.is_rate_probe_due) return {};
    deadline = std::min({deadline, link.GetHeartbeatDeadline(),
                         link.suspicion.GetNextCheckTime(GetSuspicionDeadline(link)),
                         link.silence.GetNextCheckTime(GetSilenceDeadline(link))});
  }
  return deadline;
}

}  // namespace hulmesh
