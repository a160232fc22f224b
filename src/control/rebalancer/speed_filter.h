#pragma once

#include "control/plane/compute_speeds.h"

namespace hulmesh {

// Accepts a change of the workers' speeds once it has lasted for a number of steps. That number
// doubles with each accepted change, so that workers which are slow in turn stop moving experts.
class SpeedFilter {
 public:
  // Returns true if it accepts a further slow host, or that computing now limits the steps.
  [[nodiscard]] bool AddStep(const ComputeSpeeds& speeds);
  [[nodiscard]] const MachineSet& GetSlowHosts() const { return slow_hosts_; }

 private:
  bool is_bound_ = false;
  MachineSet slow_hosts_;
  MachineSet candidates_;  // Slow in each of the latest `step_count_` steps, and not yet accepted.
  int step_count_ = 0;
  int required_step_count_ = 1;
};

}  // namespace hulmesh
