#pragma once

#include "control/plane/cluster_state.h"
#include "control/plane/control_environment.h"

namespace hulmesh {

// Finds the neighbors on this host whose processes have exited, while this machine's side cannot
// record their loss in etcd. A closed link is no such evidence, since a live process can close it.
class ExitDetector {
 public:
  // The references must outlive the detector.
  ExitDetector(const ClusterState& state, ControlEnvironment& environment)
      : state_(state), environment_(environment) {}

  // Returns LinkState::exited_ports. The heartbeats make the node call it often enough.
  [[nodiscard]] std::uint8_t UpdateExitedPorts(Time now);

 private:
  const ClusterState& state_;
  ControlEnvironment& environment_;
  std::uint8_t exited_ports_ = 0;
  Time check_time_{};
};

}  // namespace hulmesh
