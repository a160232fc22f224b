#pragma once

#include "protocol/client_messages.h"

namespace hulmesh {

// What a client has said about its experts, in ModelState and ExpertState.
struct WorkerHealth {
  bool has_model = true;
  bool is_failing = false;
  std::uint64_t report_count = 0;  // Of ExpertStates. Each further failed batch sends one.
  std::vector<LayerExpert> failing_experts;

  bool operator==(const WorkerHealth&) const = default;
};

}  // namespace hulmesh
