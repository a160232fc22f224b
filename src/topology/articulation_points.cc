#include "topology/articulation_points.h"

#include <algorithm>
#include <bit>
#include <map>
#include <set>
#include <span>

namespace hulmesh {
namespace {

// The tree of a depth-first search.
struct SearchTree {
  struct Vertex {
    MachineId parent = kNoMachine;
    int index = -1;        // In `order`.
    int lowest_index = 0;  // Among the neighbors of its subtree.
    int subtree_size = 1;
    int next_port = 0;
  };
  std::vector<Vertex> vertices;
  std::vector<MachineId> order;  // Each parent precedes its children.
};

SearchTree SearchDepthFirst(const Topology& topology, const MachineSet& members,
                            const LinkPredicate& is_down, MachineId root) {
  SearchTree tree{std::vector<SearchTree::Vertex>(topology.GetMachineCount()), {root}};
  tree.vertices[root].index = 0;
  for (MachineId machine = root; machine != kNoMachine;) {
    SearchTree::Vertex& vertex = tree.vertices[machine];
    if (vertex.next_port == kPortCount) {
      machine = vertex.parent;
      if (machine == kNoMachine) break;
      SearchTree::Vertex& parent = tree.vertices[machine];
      parent.lowest_index = std::min(parent.lowest_index, vertex.lowest_index);
      parent.subtree_size += vertex.subtree_size;
      continue;
    }
    const LinkId link = MakeLinkId(machine, vertex.next_port++);
    const MachineId neighbor = topology.GetEndpoint(link).machine;
    if (neighbor == kNoMachine || !members.Contains(neighbor) || (is_down && is_down(link)))
      continue;
    if (tree.vertices[neighbor].index >= 0) {
      vertex.lowest_index = std::min(vertex.lowest_index, tree.vertices[neighbor].index);
      continue;
    }
    const auto index = static_cast<int>(tree.order.size());
    tree.vertices[neighbor] = {machine, index, index};
    tree.order.push_back(neighbor);
    machine = neighbor;
  }
  return tree;
}

// The root is a member that stays in the largest part after any other one's crash.
SearchTree SearchFromCenter(const Topology& topology, const MachineSet& members,
                            const LinkPredicate& is_down) {
  const SearchTree tree = SearchDepthFirst(topology, members, is_down, members.ToVector().front());
  const auto center = std::find_if(tree.order.rbegin(), tree.order.rend(), [&](MachineId machine) {
    return tree.vertices[machine].subtree_size > std::ssize(tree.order) / 2;
  });
  return SearchDepthFirst(topology, members, is_down, *center);
}

// Each child of the root leads one of the parts that the root's crash leaves. Returns those that
// lead the largest ones.
std::vector<MachineId> ListLargestParts(const SearchTree& tree) {
  std::vector<MachineId> children;
  int largest_size = 0;
  for (const MachineId machine : tree.order) {
    const SearchTree::Vertex& vertex = tree.vertices[machine];
    if (vertex.parent != tree.order.front() || vertex.subtree_size < largest_size) continue;
    if (vertex.subtree_size > largest_size) children.clear();
    largest_size = vertex.subtree_size;
    children.push_back(machine);
  }
  return children;
}

MachineSet GetSubtree(const SearchTree& tree, MachineId machine) {
  const SearchTree::Vertex& vertex = tree.vertices[machine];
  return MachineSet(std::span(tree.order).subspan(vertex.index, vertex.subtree_size));
}

// A takeover also uses links and machines that are outside the epoch, such as a held-down link.
// Returns each union of two or more parts that those could connect after the root's crash, and that
// is disjoint from `largest_part` and at least as large.
std::vector<MachineSet> ListCompetingUnions(const Topology& topology, const SearchTree& tree,
                                            const MachineSet& largest_part) {
  std::vector<MachineSet> parts;  // Fewer than kPortCount.
  for (const MachineId machine : tree.order) {
    if (tree.vertices[machine].parent == tree.order.front() && !largest_part.Contains(machine))
      parts.push_back(GetSubtree(tree, machine));
  }
  const MachineSet absent_machines =
      MachineSet::MakeFull(topology.GetMachineCount()) - MachineSet(tree.order);
  std::vector<MachineSet> unions;
  for (unsigned mask = 0; mask < 1U << parts.size(); ++mask) {
    MachineSet machines;
    for (std::size_t index = 0; index < parts.size(); ++index) {
      if (((mask >> index) & 1U) != 0) machines = machines | parts[index];
    }
    if (std::popcount(mask) < 2 || machines.GetCount() < largest_part.GetCount()) continue;
    const SearchTree component =
        SearchDepthFirst(topology, machines | absent_machines, {}, machines.ToVector().front());
    if ((machines - MachineSet(component.order)).IsEmpty()) unions.push_back(machines);
  }
  return unions;
}

// Returns the machines that the most of `unions` contain, among the unions with more than
// `largest_size` machines.
std::vector<MachineId> FindCommonMachines(std::span<const MachineSet> unions, int largest_size) {
  std::map<MachineId, int> union_counts;
  int max_count = 0;
  for (const MachineSet& machines : unions) {
    if (machines.GetCount() <= largest_size) continue;
    for (const MachineId machine : machines.ToVector())
      max_count = std::max(max_count, ++union_counts[machine]);
  }
  std::vector<MachineId> common_machines;
  for (const auto& [machine, count] : union_counts) {
    if (count == max_count) common_machines.push_back(machine);
  }
  return common_machines;
}

std::vector<MachineSet> ListComponents(const Topology& topology, MachineSet machines,
                                       const LinkPredicate& is_down) {
  std::vector<MachineSet> components;
  while (!machines.IsEmpty()) {
    components.emplace_back(
        SearchDepthFirst(topology, machines, is_down, machines.ToVector().front()).order);
    machines = machines - components.back();
  }
  return components;
}

// Merges and shrinks `domains` until at most one has members outside `part`.
void RequireCopyInPart(const MachineSet& members, const MachineSet& part,
                       std::vector<MachineId>& domains) {
  std::set<MachineId> inner_domains;
  std::set<MachineId> outer_domains;
  for (const MachineId machine : members.ToVector()) {
    if (domains[machine] != kNoMachine)
      (part.Contains(machine) ? inner_domains : outer_domains).insert(domains[machine]);
  }
  if (inner_domains.empty() || outer_domains.size() < 2) return;
  MachineId merged_domain = kNoMachine;
  for (const MachineId machine : (members - part).ToVector()) {
    MachineId& domain = domains[machine];
    if (inner_domains.contains(domain)) domain = kNoMachine;
    if (domain == kNoMachine) continue;
    if (merged_domain == kNoMachine) merged_domain = domain;
    domain = merged_domain;
  }
}

}  // namespace

MachineSet FindPreferredPart(const Topology& topology, const MachineSet& members,
                             const LinkPredicate& is_down) {
  if (members.GetCount() < 3) return {};
  const SearchTree tree = SearchFromCenter(topology, members, is_down);
  const std::vector<MachineId> largest_parts = ListLargestParts(tree);
  if (largest_parts.empty()) return {};
  const MachineSet part = GetSubtree(tree, largest_parts.front());
  return largest_parts.size() < 3 && ListCompetingUnions(topology, tree, part).empty()
             ? MachineSet()
             : part;
}

std::vector<MachineId> FindCrashDomains(const Topology& topology, const MachineSet& members,
                                        const LinkPredicate& is_down) {
  if (members.GetCount() < 3) return {};
  const SearchTree tree = SearchFromCenter(topology, members, is_down);
  const MachineId center = tree.order.front();
  std::vector<MachineId> largest_parts = ListLargestParts(tree);
  if (largest_parts.empty()) return {};
  std::vector<MachineId> domains(tree.vertices.size(), kNoMachine);

  // A larger union continues if its links work, and the preferred part if they do not.
  const MachineSet preferred_part = GetSubtree(tree, largest_parts.front());
  const std::vector<MachineId> common_machines = FindCommonMachines(
      ListCompetingUnions(topology, tree, preferred_part), preferred_part.GetCount());
  if (!common_machines.empty()) {
    for (const MachineId machine : preferred_part.ToVector())
      domains[machine] = largest_parts.front();
    for (const MachineId machine : common_machines) domains[machine] = common_machines.front();
    return domains;
  }

  // Either of two largest parts may continue, so each needs a copy. Of more, the preferred one
  // does.
  const bool has_tie = largest_parts.size() == 2;
  if (!has_tie) largest_parts.resize(1);

  std::vector<bool> shares_domain(tree.vertices.size());  // With all of its subtree.
  domains[center] = has_tie ? kNoMachine : center;
  bool has_articulation_point =
      std::ranges::count(tree.vertices, center, &SearchTree::Vertex::parent) > 1;
  for (const MachineId machine : std::span(tree.order).subspan(1)) {
    const SearchTree::Vertex& vertex = tree.vertices[machine];
    if (vertex.parent == center) {
      const bool is_largest = std::ranges::count(largest_parts, machine) > 0;
      shares_domain[machine] = has_tie || !is_largest;
      domains[machine] = is_largest ? machine : domains[center];
      continue;
    }
    shares_domain[machine] =
        shares_domain[vertex.parent] || vertex.lowest_index >= tree.vertices[vertex.parent].index;
    domains[machine] = shares_domain[machine] ? domains[vertex.parent] : machine;
    has_articulation_point |= shares_domain[machine];
  }
  return has_articulation_point ? domains : std::vector<MachineId>();
}

std::vector<MachineId> AddGroupCrashes(const Topology& topology, const MachineSet& members,
                                       const LinkPredicate& is_down,
                                       const std::vector<std::uint16_t>& group_indexes,
                                       std::vector<MachineId> domains) {
  if (group_indexes.empty()) return domains;
  std::map<int, MachineSet> groups;
  for (const MachineId machine : members.ToVector()) groups[group_indexes[machine]].Insert(machine);
  for (const auto& [index, group] : groups) {
    if (group.GetCount() == 1) continue;  // FindCrashDomains has covered it.
    const std::vector<MachineSet> parts = ListComponents(topology, members - group, is_down);
    if (parts.size() < 2) continue;
    if (domains.empty()) domains = MachineSet::MakeFull(topology.GetMachineCount()).ToVector();
    const int max_size = std::ranges::max(parts, {}, &MachineSet::GetCount).GetCount();
    for (const MachineSet& part : parts) {
      if (part.GetCount() == max_size) RequireCopyInPart(members, part, domains);
    }
  }
  return domains;
}

}  // namespace hulmesh
