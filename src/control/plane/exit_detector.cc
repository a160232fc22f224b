#include "control/plane/exit_detector.h"

namespace hulmesh {
namespace {

// A restarted process cannot evict a majority sooner, so the evidence is renewed in time.
constexpr Duration kCheckInterval = std::chrono::seconds(1);

}  // namespace

std::uint8_t ExitDetector::UpdateExitedPorts(Time now) {
  if ((state_.confirmation_time != kNever && exited_ports_ == 0) || now < check_time_)
    return exited_ports_;
  check_time_ = now + kCheckInterval;
  exited_ports_ = 0;
  if (state_.link_states.FindResignedMachines(state_.view.members).IsEmpty()) return 0;
  const Topology& topology = state_.config.topology;
  for (Port port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(state_.machine, port);
    if (!topology.HasLink(link) || state_.link_states.IsLive(link)) continue;
    const MachineId neighbor = topology.GetEndpoint(link).machine;
    if (state_.view.members.Contains(neighbor) && environment_.HasLocalNodeExited(neighbor))
      exited_ports_ |= 1U << port;
  }
  return exited_ports_;
}

}  // namespace hulmesh
