#pragma once

#include "tools/workload/scenario.h"

// The choices of `--workload random` that need real clients, so that only `bench` makes them.
namespace hulmesh {

// The parts of a scenario that its user has left open.
struct OpenChoices {
  bool jobs = false;
  bool models = false;  // Changes the placement and the expert mode.
  bool data_threads = false;
};

// Draws the jobs, the hosts of a second model, the data threads and the idle sources of `scenario`
// from its seed.
void DrawRandomUsage(const OpenChoices& choices, Scenario& scenario);

// Returns `rows` without the experts of `machines`.
[[nodiscard]] PlacementRows RemoveHosts(PlacementRows rows, const MachineSet& machines,
                                        int machine_count);

}  // namespace hulmesh
