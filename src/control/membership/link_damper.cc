#include "control/membership/link_damper.h"

#include <utility>

namespace hulmesh {

using namespace std::chrono_literals;

struct LinkDamper::Policy {
  int tolerated_failure_count = 0;
  Duration min_uptime;  // The limits of the required uptime.
  Duration max_uptime;
};

// The minimum is longer than it takes to detect that the connection stalls again.
const LinkDamper::Policy LinkDamper::kHoldDown{1, 10s, 2min};
// The maximum suffices for an epoch and a commit at a round trip of 300 ms.
const LinkDamper::Policy LinkDamper::kProbation{2, 0s, 5s};

void LinkDamper::FailureHistory::RecordFailure(const Policy& policy, Duration uptime) {
  if (uptime > required_uptime + policy.max_uptime) *this = {};
  if (++failure_count <= policy.tolerated_failure_count) return;
  required_uptime =
      std::clamp(2 * uptime, std::max(required_uptime, policy.min_uptime), policy.max_uptime);
}

void LinkDamper::HandleEpochBegin(const EpochRecord& record, const LinkState& state) {
  // An epoch that this machine has missed may have evicted it.
  const bool is_next_epoch = std::exchange(epoch_, record.epoch) + 1 == record.epoch;
  for (Port port = 0; port < kPortCount; ++port) {
    const LinkId id = MakeLinkId(machine_, port);
    if (!topology_.HasLink(id)) continue;
    Link& link = links_[port];
    const std::array incarnations{record.machines[machine_].incarnation,
                                  record.machines[topology_.GetEndpoint(id).machine].incarnation};
    if (std::exchange(link.incarnations, incarnations) != incarnations) {
      link.cable_failures = {};  // A machine has failed, which says nothing about its cables.
    } else if (is_next_epoch && link.epoch_session != 0 &&
               link.epoch_session != state.sessions[port]) {
      link.cable_failures.RecordFailure(kHoldDown, link.previous_uptime);
    }
    link.epoch_session = record.IsLive(id) ? state.sessions[port] : 0;
  }
}

void LinkDamper::RecordStall(Port port, Time now) {
  Link& link = links_[port];
  link.cable_failures.RecordFailure(kHoldDown, now - std::exchange(link.start_time, now));
  // A stall has already cost seconds, so even the first one starts a hold-down.
  link.cable_failures.RecordFailure(kHoldDown, {});
}

void LinkDamper::UpdateState(LinkState& state, Time now) {
  for (Port port = 0; port < kPortCount; ++port) {
    Link& link = links_[port];
    if (link.session != state.sessions[port]) {
      if (link.session != 0) {
        link.previous_uptime = now - link.start_time;
        link.connection_failures.RecordFailure(kProbation, link.previous_uptime);
      }
      link.session = state.sessions[port];
      link.start_time = now;
    }
    const Duration age = now - link.start_time;  // Of the connection, or of its absence.
    if (link.session != 0 && age < link.cable_failures.required_uptime)
      state.held_down_ports |= 1U << port;
    if (age < link.connection_failures.required_uptime) state.probation_ports |= 1U << port;
  }
}

}  // namespace hulmesh
