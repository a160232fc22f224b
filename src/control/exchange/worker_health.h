#pragma once

#include <set>

#include "protocol/client_messages.h"

namespace hulmesh {

// What a client has said about its experts, in ModelState and ExpertState.
struct WorkerHealth {
  // Bounds a link state. A worker with more failing replicas is failing as a whole.
  static constexpr std::size_t kMaxFailingExpertCount = 4096;

  bool has_model = true;
  bool is_failing = false;
  std::uint64_t report_count = 0;  // Of ExpertStates. Each further failed batch sends one.
  // An expert stays after it has moved away, so that no change relies on this machine for it again.
  std::set<LayerExpert> failing_experts;

  // The experts of `state` must be valid for `placement`, the one in use.
  void ApplyReport(const ExpertState& state, const Placement& placement, MachineId machine);

  bool operator==(const WorkerHealth&) const = default;
};

}  // namespace hulmesh
