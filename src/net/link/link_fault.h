#pragma once

#include "io/state_directory.h"

// An injected link fault is the fraction of the nominal rate at which one port sends: 1 for a
// healthy link and 0 for a cut one. It belongs to the wire, so it is kept in a file that outlasts
// the node's process.
namespace hulmesh {

void SaveLinkFraction(const StateDirectory& state_directory, MachineId machine, Port port,
                      double fraction);
[[nodiscard]] double LoadLinkFraction(const StateDirectory& state_directory, MachineId machine,
                                      Port port);

}  // namespace hulmesh
