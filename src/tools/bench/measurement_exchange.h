#pragma once

#include "operations/deployment/deployment.h"
#include "tools/bench/batch_measurements.h"

// Brings the measurements of all hosts to the one that reports. A batch is named by the number of
// the empty step that precedes it.
namespace hulmesh {

// Leaves `batch` where this host's nodes find it, in place of the previous one.
void PublishMeasurements(const StateDirectory& state_directory, StepId first_step,
                         const BatchMeasurements& batch);

// Merges what the other hosts publish into `batch`. Waits up to `timeout` for each host that has a
// member of the cluster outside `lost_ranks`. Returns the machines of the hosts that it lacks.
[[nodiscard]] MachineSet CollectMeasurements(const StateDirectory& state_directory,
                                             StepId first_step, const MachineSet& lost_ranks,
                                             Duration timeout, BatchMeasurements& batch);

}  // namespace hulmesh
