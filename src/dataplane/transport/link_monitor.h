#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <optional>
#include <vector>

#include "base/interface_counters.h"
#include "dataplane/transport/decaying_maximum.h"

namespace hulmesh {

// The bytes per second that the backlogs of an unlimited link's peers have.
struct PeerRates {
  std::optional<double> any;
  std::optional<double> steady;  // Without isolated stalls.
};

enum class LinkRole : std::uint8_t {
  kNormal,
  kToRoot,  // It is suspected also within a host. That moves the root's role, and closes no link.
  kIrreplaceable,  // It keeps failing, and no step commits without it. It has the longest timeouts.
};

// Measures the rate and the liveness of one machine's links. A link needs no echo: the receiver of
// a silent direction closes the connection, and a new one needs a two-way handshake.
//
// One silent link may be a congested one, so its timeout is long. A link with periodic heartbeats
// is suspected sooner. The link states spread that, and a machine that no neighbor hears is evicted
// without the long timeout. Measurements: journal/false-suspicions.md.
class LinkMonitor {
 public:
  // The smallest transmission from which a rate is computed, and so the size of a probe.
  static constexpr std::size_t kSampleBytes = 512;
  // A link is stalled below both this fraction of its nominal rate and this rate in bytes per
  // second. That is three segments; TCP delivers more unless its retransmission timeouts repeat.
  static constexpr double kMaxStalledFraction = 0.01;
  static constexpr double kMaxStalledRate = 4'500;
  // A TCP connection has stalled after this time: several of the longest retransmission timeouts.
  static constexpr Duration kMaxStallTime = std::chrono::seconds(5);
  // The longest time between two frames on a link.
  static constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(200);

  // `nominal_rate` is in bytes per second, and 0 for unlimited links.
  explicit LinkMonitor(double nominal_rate) : nominal_rate_(nominal_rate) {}
  // Returns whether the rate has changed.
  bool SetNominalRate(double nominal_rate);

  void HandleLinkUp(Port port, std::uint32_t session, Time now);
  void HandleLinkDown(Port port) { links_[port].session = 0; }
  void RecordReceive(Port port, Time now);
  // Records a heartbeat that has bypassed the connection. Ignores an unknown session. A nonzero
  // `interval` announces the next one, which lets the link be suspected.
  void RecordHeartbeat(std::uint32_t session, Time now, Duration interval = {});
  void RecordSend(Port port, Time now) { links_[port].last_send_time = now; }
  void RecordCounters(Port port, const InterfaceCounters& counters);
  // Takes the fraction of its reference rate that an unlimited link carries, and the bytes per
  // second of its backlog, if that was just measured. Returns whether the link state changes.
  [[nodiscard]] bool RecordUnlimitedLinkEstimate(Port port, float fraction,
                                                 std::optional<double> backlog_rate, Time now);
  // That backlog is no isolated stall. Returns whether the link state changes.
  [[nodiscard]] bool RecordSteadyBacklog(Port port, Time now);
  // One of the link's connections has delivered next to nothing for seconds.
  void RecordStall(Port port) { links_[port].has_stalled = true; }
  // One of them has delivered a part of a backlog, but slowly.
  void RecordSlowBacklog(Port port, Time now) {
    links_[port].slow_backlog_end = now + kMaxStallTime;
  }
  // Records the fraction of the nominal rate that this machine's CPU time allows on each link.
  void RecordForwardingFraction(float fraction);
  // Records that this process could not run for `delay` before `now`. That time does not count as
  // a neighbor's silence or lateness, so it must be recorded before the heartbeats that follow it.
  void RecordSchedulingDelay(Duration delay, Time now);
  // Returns the time that the timeouts of this host's clients add for those delays.
  [[nodiscard]] Duration GetSchedulingAllowance() const;
  // Takes the neighbor's measurement; a slow link needs longer for one record.
  void SetInboundCapacity(Port port, float capacity);
  void SetRole(Port port, LinkRole role) { links_[port].role = role; }
  // As in FindCongestedPorts.
  void SetCongested(Port port, bool is_congested) { links_[port].is_congested = is_congested; }
  // Takes the time at which the LinkProber reports the link unless it gets a reply.
  void SetReplyDeadline(Port port, Time deadline) { links_[port].reply_deadline = deadline; }
  // The neighbor runs on this host, and has had no CPU time for that reply.
  void RecordCpuWait(Port port, Time now) { links_[port].cpu_wait_time = now; }
  // As in FindPeerRate.
  void SetPeerRates(Port port, const PeerRates& rates) { links_[port].peer_rates = rates; }

  // Returns 0 if the link is down.
  [[nodiscard]] std::uint32_t GetSession(Port port) const { return links_[port].session; }
  // Returns the measured fraction of the nominal rate: exactly 1 unless the link is degraded.
  [[nodiscard]] float GetCapacity(Port port) const { return links_[port].capacity; }
  // Returns true, once, after RecordStall, and always while the measured rate is that of a stall.
  [[nodiscard]] bool TakeStall(Port port);
  [[nodiscard]] bool HasSlowBacklog(Port port, Time now) const {
    return now < links_[port].slow_backlog_end;
  }
  [[nodiscard]] bool IsCongested(Port port) const { return links_[port].is_congested; }
  // As in LinkState::backlog_rates.
  [[nodiscard]] std::vector<float> ListBacklogRates(Time now) const;
  [[nodiscard]] const PeerRates& GetPeerRates(Port port) const { return links_[port].peer_rates; }
  [[nodiscard]] bool HasSteadyBacklog(Port port, Time now) const {
    return now < links_[port].steady_backlog_end;
  }
  // Returns exactly 1 unless this machine is slow. It is no part of GetCapacity.
  [[nodiscard]] float GetForwardingCapacity() const { return forwarding_capacity_; }
  [[nodiscard]] Time GetLastSendTime(Port port) const { return links_[port].last_send_time; }
  [[nodiscard]] Time GetLastReceiveTime(Port port) const { return links_[port].last_receive_time; }
  [[nodiscard]] Time GetReplyDeadline(Port port) const { return links_[port].reply_deadline; }
  [[nodiscard]] Time GetCpuWaitTime(Port port) const { return links_[port].cpu_wait_time; }
  // Returns true if a timeout has expired, and DetectSilence or ConfirmSuspicion has not seen that.
  [[nodiscard]] bool IsSilenceCheckDue(Port port, Time now) const {
    const Link& link = links_[port];
    return (!link.silence.IsPending() && now >= GetSilenceDeadline(link)) ||
           (!link.suspicion.IsPending() && now >= GetSuspicionDeadline(link));
  }
  // Returns true if the link has failed.
  [[nodiscard]] bool DetectSilence(Port port, Time now);
  // Starts a suspicion if one is due. Returns true if it may close the link, since it has lasted
  // long enough for the neighbor's other neighbors to have reported theirs.
  [[nodiscard]] bool ConfirmSuspicion(Port port, Time now);
  [[nodiscard]] bool IsSuspected(Port port) const;
  // Returns true, once, when a heartbeat or a probe is due.
  [[nodiscard]] bool TakeHeartbeat(Port port, Time now);
  // Returns true, once, after the inbound direction has become degraded. Traffic then avoids both
  // directions, so it would not measure the outbound one.
  [[nodiscard]] bool TakeRateProbe(Port port);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  // Expires only at a second check after its deadline, because the caller may have been descheduled
  // since it read its input.
  struct Timeout {
    [[nodiscard]] bool IsPending() const { return confirmation_time != kNever; }
    [[nodiscard]] bool DetectExpiry(Time deadline, Time now);
    [[nodiscard]] Time GetNextCheckTime(Time deadline) const;

    Time confirmation_time = kNever;
    bool has_expired = false;
  };

  struct Link {
    void ClearSilence() { silence = suspicion = {}; }
    [[nodiscard]] bool HasPeriodicHeartbeats() const { return announced_interval != Duration{}; }
    [[nodiscard]] Time GetLastInputTime() const {
      return std::max(last_receive_time, last_heartbeat_time);
    }
    [[nodiscard]] Time GetHeartbeatDeadline() const {
      return std::max(last_send_time, last_padding_time) + kHeartbeatInterval;
    }

    std::uint32_t session = 0;
    Duration announced_interval{};  // Zero without periodic heartbeats.
    Time announcement_time{};
    DecayingMaximum heartbeat_lateness;  // Through loss, queues and scheduling.
    Time last_receive_time{};
    Time last_heartbeat_time{};
    Time last_send_time{};
    Time last_padding_time{};  // When TakeHeartbeat last returned true.
    Time reply_deadline = kNever;
    Time cpu_wait_time{};
    Timeout silence;
    Timeout suspicion;
    LinkRole role = LinkRole::kNormal;
    InterfaceCounters sample_start;
    float capacity = 1;
    float inbound_capacity = 1;
    bool is_rate_probe_due = false;
    bool has_stalled = false;
    bool is_congested = false;
    Time slow_backlog_end{};
    float backlog_rate = 0;
    Time backlog_rate_time{};
    Time backlog_rate_end{};
    Time steady_backlog_end{};
    PeerRates peer_rates;
  };

  [[nodiscard]] static Duration GetLateness(const Link& link);
  // Returns the time for which the link can be silent because it transmits a large record.
  [[nodiscard]] Duration GetRecordTime(const Link& link) const;
  [[nodiscard]] Time GetSuspicionDeadline(const Link& link) const;
  [[nodiscard]] Time GetSilenceDeadline(const Link& link) const;

  double nominal_rate_;
  float forwarding_capacity_ = 1;
  std::array<Link, kPortCount> links_;
  DecayingMaximum scheduling_delay_;
  Time scheduling_report_time_{};
};

}  // namespace hulmesh
