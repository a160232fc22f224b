#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <vector>

#include "io/state_directory.h"
#include "topology/fault.h"

namespace hulmesh {

// Applies `fault` to a cluster that was started with `allow_faults`, and returns once it is in
// effect; a restarted node may not have rejoined yet. Killing a dead process has no effect, and a
// running one is killed before its restart. Link faults outlast the restart of a node, and end with
// EndLinkFaults. Thread-safe. Throws Error.
void InjectFault(const StateDirectory& state_directory, const Fault& fault,
                 const std::filesystem::path& executable = "/proc/self/exe");
// Reads the cluster's settings and validates `faults` now, and returns a function that injects
// them in order. Their link faults take effect together, at the end.
[[nodiscard]] std::function<void()> PrepareFaults(
    const StateDirectory& state_directory, const std::vector<Fault>& faults,
    const std::filesystem::path& executable = "/proc/self/exe");

// Restores all links on which `machines` send. They must be on this host, and need not run.
void EndLinkFaults(const StateDirectory& state_directory, std::span<const MachineId> machines);

}  // namespace hulmesh
