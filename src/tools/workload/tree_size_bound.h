#pragma once

#include <vector>

#include "tools/workload/bound_problem.h"

namespace hulmesh {

// Bounds the links of a tree from below, by Wong's dual ascent for the Steiner arborescence. It
// finds cuts that share no directed link and that each separate the source from all hosts of one
// expert. Any tree has a link in each. Not thread-safe.
class TreeSizeBound {
 public:
  // `problem` must outlive this object.
  explicit TreeSizeBound(const BoundProblem& problem);

  [[nodiscard]] int CountDisjointCuts(MachineId source, std::span<const ExpertId> token);

 private:
  // The machines that reach a host of one expert over links of the cuts found so far.
  struct Component {
    SlotMask slot_bit = 0;
    std::vector<LinkId> inbound_links;  // Includes stale links until the next ExtendComponent.
    std::size_t priority = 0;           // Lower is earlier.
  };

  void AddMachine(Component& component, MachineId machine);
  // Adds the machines behind used links, which leaves `inbound_links` a cut of unused links.
  void ExtendComponent(Component& component, MachineId source);

  const BoundProblem& problem_;
  std::vector<std::vector<LinkId>> inbound_links_;  // Per machine; only those that are up.
  std::vector<SlotMask> containing_components_;     // Per machine.
  std::vector<std::uint8_t> is_link_used_;
  std::vector<Component> components_;
};

}  // namespace hulmesh
