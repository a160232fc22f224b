#pragma once

#include <map>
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
  // An outage is a period of `is_failing`. One outage says nothing about a single expert, which is
  // failing only if it also raises in a later one, or outside of one.
  std::uint64_t ended_outage_count = 0;
  std::map<LayerExpert, std::uint64_t> first_outage_indexes;  // Since each one's latest success.

  // The experts of `state` must be valid for `placement`, the one in use.
  void ApplyReport(const ExpertState& state, const Placement& placement, MachineId machine);

  bool operator==(const WorkerHealth&) const = default;
};

}  // namespace hulmesh
