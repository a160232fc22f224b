#include "control/plane/exit_detector.h"

#include "control/membership/epoch_scheduler.h"

namespace hulmesh {
namespace {

// A restarted process cannot evict a majority sooner, so the evidence is renewed in time.
constexpr Duration kCheckInterval = std::chrono::seconds(1);
// A side without a quorum waits longer than this after the loss of its links.
constexpr Duration kMaxExitDelay = kMaxEpochDelay - kLinkStateDelay;

}  // namespace

std::uint8_t ExitDetector::UpdateExitedPorts(Time now) {
  RecordExits(now);
  if ((state_.confirmation_time != kNever && exited_ports_ == 0) || now < check_time_)
    return exited_ports_;
  check_time_ = now + kCheckInterval;
  exited_ports_ = 0;
  if (state_.link_states.FindResignedMachines(state_.view.members).IsEmpty()) return 0;
  for (Port port = 0; port < kPortCount; ++port) {
    if (neighbors_[port].has_exited_in_time && HasMemberExited(port)) exited_ports_ |= 1U << port;
  }
  return exited_ports_;
}

void ExitDetector::RecordExits(Time now) {
  if (state_.pause_duration > Duration{}) resumption_time_ = now;
  for (Port port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(state_.machine, port);
    if (!state_.config.topology.HasLink(link)) continue;
    Neighbor& neighbor = neighbors_[port];
    if (state_.link_states.IsLive(link)) {
      neighbor.has_exited_in_time = false;
      // The end of a connection that was closed during a pause may still be unread.
      if (now >= resumption_time_ + kLinkStateDelay) neighbor.live_time = now;
    } else if (!neighbor.has_exited_in_time && now >= neighbor.check_time &&
               now < neighbor.live_time + kMaxExitDelay) {
      neighbor.check_time = now + kLinkStateDelay;
      neighbor.has_exited_in_time = HasMemberExited(port);
    }
  }
}

bool ExitDetector::HasMemberExited(Port port) {
  const MachineId neighbor =
      state_.config.topology.GetEndpoint(MakeLinkId(state_.machine, port)).machine;
  return state_.is_member && state_.view.members.Contains(neighbor) &&
         environment_.HasLocalNodeExited(neighbor);
}

}  // namespace hulmesh
