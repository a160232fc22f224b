#pragma once

#include <array>
#include <optional>

#include "base/machine_set.h"

namespace hulmesh {

// One machine's position in the tree that carries reports, broadcasts and the log. That is the
// epoch's spanning tree, rerouted around unresponsive links and suspects. So it changes within an
// epoch, and neighbors disagree on it until they have the same link states. See
// journal/commit-tree.md.
struct CommitTree {
  std::optional<Port> parent_port;                    // Empty at the root and on a non-member.
  std::array<MachineSet, kPortCount> child_subtrees;  // Empty for a port without a child.
  MachineSet subtree;                                 // With this machine.

  bool operator==(const CommitTree&) const = default;
};

}  // namespace hulmesh
