#include "control/membership/link_damper.h"

#include <utility>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Longer than it takes to detect that the connection stalls again.
constexpr Duration kMinHoldDownTime = 10s;
constexpr Duration kMaxHoldDownTime = 2min;
constexpr Duration kFailureLifetime = 5min;
constexpr float kSlowCapacity = 0.25F;

}  // namespace

void LinkDamper::HoldDown::RecordFailure(Time now) {
  if (IsActive(now)) return Restart(now);
  duration_ = now < expiry_time_ ? std::clamp(2 * duration_, kMinHoldDownTime, kMaxHoldDownTime)
                                 : Duration{};
  end_time_ = now + duration_;
  expiry_time_ = end_time_ + kFailureLifetime;
}

void LinkDamper::HoldDown::Restart(Time now) {
  if (!IsActive(now)) return;
  end_time_ = now + duration_;
  expiry_time_ = end_time_ + kFailureLifetime;
}

void LinkDamper::HandleEpochBegin(const EpochRecord& record, const LinkState& state, Time now) {
  // An epoch that this machine has missed may have evicted it.
  const bool is_next_epoch = std::exchange(epoch_, record.epoch) + 1 == record.epoch;
  for (Port port = 0; port < kPortCount; ++port) {
    const LinkId id = MakeLinkId(machine_, port);
    if (!topology_.HasLink(id)) continue;
    Link& link = links_[port];
    const std::array incarnations{record.machines[machine_].incarnation,
                                  record.machines[topology_.GetEndpoint(id).machine].incarnation};
    if (std::exchange(link.incarnations, incarnations) != incarnations) {
      link.failures = {};  // A machine has failed, which says nothing about its cables.
    } else if (is_next_epoch && link.epoch_session != 0 &&
               link.epoch_session != state.sessions[port]) {
      link.failures.RecordFailure(now);
    }
    link.epoch_session = record.IsLive(id) ? state.sessions[port] : 0;
  }
}

void LinkDamper::RecordStall(Port port, Time now) {
  HoldDown& failures = links_[port].failures;
  failures.RecordFailure(now);
  // A stall has already cost seconds, so even the first one starts a hold-down.
  if (!failures.IsActive(now)) failures.RecordFailure(now);
}

void LinkDamper::UpdateState(LinkState& state, Time now) {
  for (Port port = 0; port < kPortCount; ++port) {
    Link& link = links_[port];
    const std::uint32_t session = state.sessions[port];
    if (std::exchange(link.session, session) != session || session == 0) link.failures.Restart(now);
    if (link.failures.IsActive(now)) state.held_down_ports |= 1U << port;

    const bool is_slow = state.GetUsableCapacity(port) < kSlowCapacity;
    const bool was_slow = std::exchange(link.is_slow, is_slow);
    if (is_slow && !was_slow) link.slowdowns.RecordFailure(now);
    if (is_slow) link.slowdowns.Restart(now);
    if (is_slow || link.slowdowns.IsActive(now)) state.slow_ports |= 1U << port;
  }
}

}  // namespace hulmesh
