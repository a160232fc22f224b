#pragma once

#include "control/plane/cluster_state.h"
#include "control/plane/control_environment.h"

namespace hulmesh {

// Finds the neighbors on this host whose processes have exited, while this machine's side cannot
// record their loss in etcd. A closed link is no such evidence, since a live process can close it.
// Nor is an exit that may have followed a takeover by that process's side.
class ExitDetector {
 public:
  // The references must outlive the detector.
  ExitDetector(const ClusterState& state, ControlEnvironment& environment)
      : state_(state), environment_(environment) {}

  // Returns LinkState::exited_ports. The heartbeats make the node call it often enough.
  [[nodiscard]] std::uint8_t UpdateExitedPorts(Time now);

 private:
  struct Neighbor {
    Time live_time{};  // The latest time at which its link was live.
    Time check_time{};
    bool has_exited_in_time = false;  // Too soon after `live_time` for a takeover.
  };

  void RecordExits(Time now);
  [[nodiscard]] bool HasMemberExited(Port port);

  const ClusterState& state_;
  ControlEnvironment& environment_;
  std::array<Neighbor, kPortCount> neighbors_;
  Time resumption_time_ = Time::min();  // After this machine's latest pause.
  std::uint8_t exited_ports_ = 0;
  Time check_time_{};
};

}  // namespace hulmesh
