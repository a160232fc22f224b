#include "control/plane/link_prober.h"

#include <utility>

#include "control/plane/suspects.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// The least silence before a probe, and the least timeout of its reply.
constexpr Duration kMinTimeout = 10ms;
// A delay of more timeouts is a pause, which says nothing about the next delay. Those of an
// overload have all lengths, and so raise the timeout step by step.
constexpr int kMaxLearnedTimeoutCount = 2;
// A report is flooded to all machines, so all of them charge each new suspect to one budget. It
// refills by one in this time for each machine, which bounds the floods of an overloaded cluster.
constexpr Duration kSuspectIntervalPerMachine = 2ms;
constexpr int kMinBudgetMachineCount = 32;
constexpr int kMaxSuspectBurst = 8;

}  // namespace

void LinkProber::HandleProbe(Port port, const LinkProbe& probe) {
  if (!probe.is_reply) {
    return transport_.SendToNeighbor(port, EncodeControlMessage(LinkProbe{true}),
                                     /*outlives_epoch=*/true);
  }
  Link& link = links_[port];
  if (link.probe_time == kNever) return;
  link.round_trips = {link.round_trips[1], now_ - std::exchange(link.probe_time, kNever)};
  RecordDelay(link.round_trips[1] - std::ranges::min(link.round_trips));
  // The next round trip tells a pause from a long link.
  if (std::exchange(link.is_unresponsive, false)) SendProbe(port);
}

void LinkProber::SendProbe(Port port) {
  links_[port].probe_time = now_;
  transport_.SendToNeighbor(port, EncodeControlMessage(LinkProbe{}), /*outlives_epoch=*/true);
}

void LinkProber::Poll(bool is_waiting, std::uint64_t call_event_count) {
  const Time deadline = std::exchange(deadline_, kNever);
  const Duration lateness = now_ - std::min(deadline, now_);
  RecordDelay(lateness);
  ChargeReports();
  RecordOutcomes();
  // A pipelined job goes on without outcomes, while its commits are delayed.
  if (std::exchange(call_event_count_, call_event_count) != call_event_count) progress_time_ = now_;
  RecordAwaitedLinks();
  if (!is_waiting || !state_.is_member) idle_time_ = now_;
  // The neighbors may have shared this machine's pause.
  if (lateness > GetTimeout({})) resumption_time_ = now_;
  for (Port port = 0; port < kPortCount; ++port) {
    const bool is_awaited = state_.is_member && (is_waiting || links_[port].await_time != kNever);
    Time link_deadline = is_awaited ? GetLinkDeadline(port) : kNever;
    if (now_ >= link_deadline) {
      links_[port].is_unresponsive = links_[port].probe_time != kNever;
      if (!links_[port].is_unresponsive) SendProbe(port);
      link_deadline = GetLinkDeadline(port);
    }
    deadline_ = std::min(deadline_, link_deadline);
    monitor_.SetReplyDeadline(port, links_[port].probe_time != kNever ? link_deadline : kNever);
  }
}

// A relay or a holder may have no state for the step, and be the only machine that uses the link.
void LinkProber::RecordAwaitedLinks() {
  const std::bitset<kPortCount> ports = transport_.TakeAwaitedPorts();
  for (Port port = 0; port < kPortCount; ++port) {
    Time& time = links_[port].await_time;
    if (monitor_.GetLastReceiveTime(port) > time) time = kNever;
    if (ports[port]) time = std::min(time, now_);
  }
}

void LinkProber::RecordOutcomes() {
  const std::uint64_t total_count = state_.GetEndedStepCount();
  const auto count =
      static_cast<std::int64_t>(total_count - std::exchange(decided_step_count_, total_count));
  if (count <= 0) return;
  // The interval includes idle time, and the duration the overlap with other steps.
  const Duration interval = (now_ - std::exchange(outcome_time_, now_)) / count;
  step_intervals_ = {step_intervals_[1], step_intervals_[2],
                     std::min(interval, state_.step_duration)};
}

void LinkProber::ChargeReports() {
  const MachineSet previous_suspects = std::exchange(suspects_, FindReportedMachines(state_));
  const Duration interval = kSuspectIntervalPerMachine *
                            std::max(state_.config.GetMachineCount(), kMinBudgetMachineCount);
  next_report_time_ = std::max(next_report_time_, now_ - (kMaxSuspectBurst - 1) * interval) +
                      (suspects_ - previous_suspects).GetCount() * interval;
}

MachineId LinkProber::GetNeighbor(Port port) const {
  return state_.config.topology.GetEndpoint(MakeLinkId(state_.machine, port)).machine;
}

void LinkProber::RecordDelay(Duration delay) {
  recent_delay_.Record(delay <= kMaxLearnedTimeoutCount * GetTimeout({}) ? delay : Duration{},
                       now_);
}

Duration LinkProber::GetStepTime() const { return std::ranges::min(step_intervals_); }

// A report changes the routes of a whole step, so a delay that is short beside it is awaited.
Duration LinkProber::GetTimeout(Duration round_trip) const {
  return std::max(kMinTimeout + 2 * (round_trip + recent_delay_.Get()), GetStepTime());
}

Duration LinkProber::GetRoundTrip(Port port) const {
  const ClusterConfig& config = state_.config;
  Duration round_trip =
      std::max(std::ranges::min(links_[port].round_trips), 2 * config.link_latency);
  if (config.link_bytes_per_second > 0) {
    // The probe and its reply can each wait behind a row.
    const LinkId link = MakeLinkId(state_.machine, port);
    for (const LinkId direction : {link, config.topology.GetReverseLink(link)}) {
      round_trip +=
          ConvertToDuration(static_cast<double>(config.GetResultRowBytes()) /
                            config.link_bytes_per_second / state_.view.link_capacities[direction]);
    }
  }
  return round_trip;
}

Time LinkProber::GetLinkDeadline(Port port) const {
  const Link& link = links_[port];
  if (link.is_unresponsive || monitor_.GetSession(port) == 0 ||
      !state_.record.IsLive(MakeLinkId(state_.machine, port))) {
    return kNever;
  }
  const Duration timeout = GetTimeout(GetRoundTrip(port));
  const Time input_time = monitor_.GetLastReceiveTime(port);
  if (link.probe_time != kNever) {
    const Time report_time =
        std::max(std::max({link.probe_time, input_time, resumption_time_}) + timeout,
                 monitor_.GetCpuWaitTime(port) + kMinTimeout / 2);
    return suspects_.Contains(GetNeighbor(port)) ? report_time
                                                 : std::max(report_time, next_report_time_);
  }
  // A silence of less than a step is normal, and a wait that is long anyway needs fewer probes.
  const Time start_time = std::max(input_time, std::min(idle_time_, link.await_time));
  const Duration wait = start_time - std::max({idle_time_, outcome_time_, progress_time_});
  return start_time + std::max({kMinTimeout, timeout / 2, GetStepTime(), wait / 4});
}

std::uint8_t LinkProber::GetUnresponsivePorts() const {
  unsigned ports = 0;
  for (Port port = 0; port < kPortCount; ++port)
    ports |= links_[port].is_unresponsive ? 1U << port : 0;
  return ports;
}

}  // namespace hulmesh
