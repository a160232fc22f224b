#include "tools/workload/tree_size_bound.h"

#include <algorithm>

namespace hulmesh {

TreeSizeBound::TreeSizeBound(const BoundProblem& problem)
    : problem_(problem), inbound_links_(problem.topology.GetMachineCount()) {
  for (LinkId link = 0; link < problem.view.link_capacities.size(); ++link) {
    if (problem.view.link_capacities[link] == 0) continue;
    inbound_links_[problem.topology.GetEndpoint(link).machine].push_back(link);
  }
}

int TreeSizeBound::CountDisjointCuts(MachineId source, std::span<const ExpertId> token) {
  containing_components_.assign(inbound_links_.size(), 0);
  is_link_used_.assign(problem_.topology.GetLinkIdCount(), 0);
  components_.clear();
  for (std::size_t slot = 0; slot < token.size(); ++slot) {
    if (!problem_.IsServed(token[slot])) continue;
    Component& component = components_.emplace_back(Component{.slot_bit = SlotMask{1} << slot});
    for (const MachineId host : problem_.live_hosts[token[slot]]) AddMachine(component, host);
  }
  // A small cut uses up few links, so it leaves more room for other cuts.
  int cut_count = 0;
  while (!components_.empty()) {
    const auto component = std::ranges::min_element(components_, {}, &Component::priority);
    ExtendComponent(*component, source);
    if ((containing_components_[source] & component->slot_bit) != 0 ||
        component->inbound_links.empty()) {
      components_.erase(component);
    } else if (component->inbound_links.size() > component->priority) {
      component->priority = component->inbound_links.size();
    } else {
      for (const LinkId link : component->inbound_links) is_link_used_[link] = 1;
      ++cut_count;
    }
  }
  return cut_count;
}

void TreeSizeBound::AddMachine(Component& component, MachineId machine) {
  containing_components_[machine] |= component.slot_bit;
  const std::vector<LinkId>& links = inbound_links_[machine];
  component.inbound_links.insert(component.inbound_links.end(), links.begin(), links.end());
}

void TreeSizeBound::ExtendComponent(Component& component, MachineId source) {
  const auto contains = [&](std::size_t machine) {
    return (containing_components_[machine] & component.slot_bit) != 0;
  };
  for (std::size_t index = 0; index < component.inbound_links.size(); ++index) {
    const LinkId link = component.inbound_links[index];
    if (is_link_used_[link] == 0 || contains(GetSender(link))) continue;
    AddMachine(component, GetSender(link));
    if (contains(source)) return;
  }
  std::erase_if(component.inbound_links, [&](LinkId link) { return contains(GetSender(link)); });
}

}  // namespace hulmesh
