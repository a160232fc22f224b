#include "topology/articulation_points.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <map>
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
// Returns each union of two or more of `parts`, which are at most kPortCount, that those could
// connect and that has `min_size` to `max_size` members. With `includes_majorities`, a smaller
// union or a single part also qualifies if returning machines could make it a majority of all
// machines.
std::vector<MachineSet> ListUnions(const Topology& topology, const MachineSet& members,
                                   std::span<const MachineSet> parts, int min_size, int max_size,
                                   bool includes_majorities = true) {
  const MachineSet absent_machines = MachineSet::MakeFull(topology.GetMachineCount()) - members;
  const auto is_majority = [&](const MachineSet& machines) {
    return 2 * machines.GetCount() > topology.GetMachineCount();
  };
  std::vector<MachineSet> unions;
  for (unsigned mask = 1; mask < 1U << parts.size(); ++mask) {
    MachineSet machines;
    for (std::size_t index = 0; index < parts.size(); ++index) {
      if (((mask >> index) & 1U) != 0) machines = machines | parts[index];
    }
    const auto may_continue = [&](const MachineSet& component) {
      return (std::popcount(mask) > 1 && machines.GetCount() >= min_size) ||
             (includes_majorities && is_majority(component) && !is_majority(machines));
    };
    if (machines.GetCount() > max_size || !may_continue(machines | absent_machines)) continue;
    // The last part is usually the smallest, so a search that fails ends early.
    const MachineId start = parts[std::bit_width(mask) - 1].ToVector().front();
    const MachineSet component(
        SearchDepthFirst(topology, machines | absent_machines, {}, start).order);
    if (machines.IsSubsetOf(component) && may_continue(component)) unions.push_back(machines);
  }
  return unions;
}

// Returns the unions of the parts other than `largest_part` that the root's crash leaves.
std::vector<MachineSet> ListCompetingUnions(const Topology& topology, const SearchTree& tree,
                                            const MachineSet& largest_part) {
  std::vector<MachineSet> parts;
  for (const MachineId machine : tree.order) {
    if (tree.vertices[machine].parent == tree.order.front() && !largest_part.Contains(machine))
      parts.push_back(GetSubtree(tree, machine));
  }
  return ListUnions(topology, MachineSet(tree.order), parts, largest_part.GetCount(),
                    topology.GetMachineCount(),
                    /*includes_majorities=*/false);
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

std::vector<MachineSet> ListContinuingParts(const Topology& topology, const MachineSet& members,
                                            const LinkPredicate& is_down) {
  if (members.GetCount() < 3) return {};
  const SearchTree tree = SearchFromCenter(topology, members, is_down);
  const MachineId center = tree.order.front();
  // For each machine, the subtrees that its crash separates.
  std::map<MachineId, std::vector<MachineSet>> subtrees;
  for (const MachineId machine : std::span(tree.order).subspan(1)) {
    const SearchTree::Vertex& vertex = tree.vertices[machine];
    if (vertex.lowest_index >= tree.vertices[vertex.parent].index)
      subtrees[vertex.parent].push_back(GetSubtree(tree, machine));
  }

  std::vector<MachineSet> continuing_parts;
  std::vector<MachineSet> unions;
  for (auto& [machine, parts] : subtrees) {
    if (machine != center) {
      MachineSet center_part = members;
      center_part.Erase(machine);
      for (const MachineSet& part : parts) center_part = center_part - part;
      continuing_parts.push_back(center_part);
      parts.insert(parts.begin(), std::move(center_part));
    } else {
      if (parts.size() == 1) continue;
      const std::vector<MachineId> largest_parts = ListLargestParts(tree);
      const MachineSet part = GetSubtree(tree, largest_parts.front());
      continuing_parts.push_back(part);
      // In any other tie, `part` is that of FindPreferredPart.
      if (largest_parts.size() == 2 && ListCompetingUnions(topology, tree, part).empty()) {
        continuing_parts.push_back(GetSubtree(tree, largest_parts.back()));
      }
    }
    // The union of all parts has a copy in any case.
    std::ranges::move(ListUnions(topology, members, parts, continuing_parts.back().GetCount() + 1,
                                 members.GetCount() - 2),
                      std::back_inserter(unions));
  }
  std::ranges::stable_sort(continuing_parts, {}, &MachineSet::GetCount);
  std::ranges::move(unions, std::back_inserter(continuing_parts));
  return continuing_parts;
}

std::vector<MachineSet> ListPartsAfterGroupCrashes(const Topology& topology,
                                                   const MachineSet& members,
                                                   const LinkPredicate& is_down,
                                                   const std::vector<std::uint16_t>& group_indexes,
                                                   std::size_t max_part_count) {
  if (group_indexes.empty()) return {};
  std::map<int, MachineSet> groups;
  for (const MachineId machine : members.ToVector()) groups[group_indexes[machine]].Insert(machine);
  std::vector<MachineSet> continuing_parts;
  std::vector<MachineSet> unions;
  for (const auto& [index, group] : groups) {
    if (group.GetCount() == 1) continue;  // ListContinuingParts covers it.
    std::vector<MachineSet> parts = ListComponents(topology, members - group, is_down);
    if (parts.size() < 2) continue;
    std::ranges::stable_sort(parts, std::greater(), &MachineSet::GetCount);
    const int max_size = parts.front().GetCount();
    if (parts.size() > max_part_count && parts[max_part_count].GetCount() == max_size) continue;
    if (parts.size() > kPortCount)
      parts.resize(parts[kPortCount].GetCount() == max_size ? 2 : kPortCount);
    const auto largest_count = std::ranges::count(parts, max_size, &MachineSet::GetCount);
    continuing_parts.insert(continuing_parts.end(), parts.begin(), parts.begin() + largest_count);
    std::ranges::move(
        ListUnions(topology, members, parts, max_size, (members - group).GetCount() - 1),
        std::back_inserter(unions));
  }
  std::ranges::move(unions, std::back_inserter(continuing_parts));
  return continuing_parts;
}

}  // namespace hulmesh
