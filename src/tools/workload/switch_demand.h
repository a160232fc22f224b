#pragma once

#include <vector>

#include "base/machine_set.h"
#include "tools/workload/step_tokens.h"
#include "topology/placement.h"

namespace hulmesh {

// A machine that hosts several of a token's experts, and so serves them with one copy.
struct SharedHost {
  MachineId machine = 0;
  SlotMask experts = 0;  // Bit i denotes CoupledToken::experts[i].
};

// The replicated experts of one token whose choices of host depend on each other.
struct CoupledToken {
  MachineId source = 0;
  std::vector<ExpertId> experts;
  std::vector<SharedHost> shared_hosts;
};

// The token copies that cross a switch, divided by how much choice of host they leave.
struct SwitchDemand {
  std::vector<std::vector<MachineId>> live_hosts;  // Per expert.
  std::vector<double> sent_counts;                 // Per source; without the coupled tokens.
  std::vector<double> received_counts;             // Per machine: copies that have no other host.
  std::vector<double> flexible_counts;             // Per expert: copies that any host may take.
  std::vector<CoupledToken> coupled_tokens;
};

// An expert costs nothing if the source hosts it, or a machine that gets the token in any case.
[[nodiscard]] SwitchDemand CollectSwitchDemand(const Placement& placement,
                                               const MachineSet& members, const StepTokens& tokens);

}  // namespace hulmesh
