#include "topology/articulation_points.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;

// A random tree with a few further links.
Topology MakeSparseGraph(int machine_count, std::mt19937& random) {
  std::vector<Endpoint> endpoints(static_cast<std::size_t>(machine_count) * kPortCount);
  std::vector<Port> link_counts(machine_count);
  const auto connect = [&](MachineId first, MachineId second) {
    if (first == second || std::max(link_counts[first], link_counts[second]) == kPortCount) {
      return false;
    }
    endpoints[MakeLinkId(first, link_counts[first])] = {second, link_counts[second]};
    endpoints[MakeLinkId(second, link_counts[second]++)] = {first, link_counts[first]++};
    return true;
  };
  for (int machine = 1; machine < machine_count; ++machine) {
    while (!connect(machine, random() % machine)) continue;
  }
  for (auto count = random() % 4; count > 0; --count) {
    connect(random() % machine_count, random() % machine_count);
  }
  return {"sparse", {}, endpoints};
}

std::set<MachineId> FindComponent(const Topology& topology, MachineId start, MachineId crashed,
                                  const LinkPredicate& is_down = {}) {
  std::set<MachineId> component;
  for (std::vector<MachineId> stack{start}; !stack.empty();) {
    const MachineId machine = stack.back();
    stack.pop_back();
    if (machine == kNoMachine || machine == crashed || !component.insert(machine).second) continue;
    for (int port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(machine, port);
      if (!is_down || !is_down(link)) stack.push_back(topology.GetEndpoint(link).machine);
    }
  }
  return component;
}

std::vector<MachineId> FindAllCrashDomains(const char* name) {
  const Topology topology = MakeTopology(name);
  return FindCrashDomains(topology, MachineSet::MakeFull(topology.GetMachineCount()));
}

TEST(CrashDomainsTest, RingWithoutOneMachineIsALine) {
  const MachineSet members(std::vector<MachineId>{0, 2, 3, 4});
  EXPECT_THAT(FindCrashDomains(MakeTopology("5x1x1"), members),
              ElementsAre(4, kNoMachine, 3, 3, 4));
}

TEST(CrashDomainsTest, LineHasItsHalvesAndATorusNone) {
  EXPECT_THAT(FindAllCrashDomains("mesh:4x1x1"), ElementsAre(1, 1, 2, 2));
  EXPECT_THAT(FindAllCrashDomains("mesh:5x1x1"), ElementsAre(1, 1, kNoMachine, 3, 3));
  for (const char* name : {"1x1x1", "2x1x1", "7x1x1", "4x4x4", "mesh:3x2x1"}) {
    EXPECT_THAT(FindAllCrashDomains(name), testing::IsEmpty()) << name;
  }
}

TEST(CrashDomainsTest, PartThatContinuesHasOneOfAnyTwoDomains) {
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    const int machine_count = 3 + round % 12;
    const Topology topology = MakeSparseGraph(machine_count, random);
    const MachineSet members = MachineSet::MakeFull(machine_count);
    const std::vector<MachineId> domains = FindCrashDomains(topology, members);
    for (int crashed = 0; crashed < machine_count; ++crashed) {
      for (int start = 0; start < machine_count; ++start) {
        const std::set<MachineId> component = FindComponent(topology, start, crashed);
        const bool is_preferred =
            !component.empty() &&
            std::ranges::equal(component, FindPreferredPart(topology, members).ToVector());
        if (2 * std::ssize(component) + 1 < machine_count && !is_preferred) continue;
        std::set<MachineId> removed_domains;
        for (int machine = 0; machine < machine_count; ++machine) {
          if (!component.contains(machine)) {
            removed_domains.insert(domains.empty() ? machine : domains[machine]);
          }
        }
        removed_domains.erase(kNoMachine);
        ASSERT_LE(removed_domains.size(), 1U) << "round=" << round << " crashed=" << crashed;
      }
    }
  }
}

// Expects that each largest part of any crash, unless it loses a tie, lacks at most one domain.
// The domains are computed without `omitted_links`; the crash is checked with and without them.
void ExpectCopyInContinuingParts(const Topology& topology, const MachineSet& members,
                                 const std::set<LinkId>& omitted_links) {
  const LinkPredicate is_omitted = [&](LinkId link) {
    return topology.HasLink(link) &&
           (omitted_links.contains(link) || omitted_links.contains(topology.GetReverseLink(link)));
  };
  const std::vector<MachineId> machines = members.ToVector();
  if (FindComponent(topology, machines[0], kNoMachine, is_omitted).size() != machines.size())
    return;
  const std::vector<MachineId> domains = FindCrashDomains(topology, members, is_omitted);
  const MachineSet preferred_part = FindPreferredPart(topology, members, is_omitted);
  for (const LinkPredicate& is_down : {is_omitted, LinkPredicate()}) {
    for (const MachineId crashed : machines) {
      std::vector<MachineSet> parts;
      for (const MachineId start : machines) {
        const std::set<MachineId> component = FindComponent(topology, start, crashed, is_down);
        parts.push_back(members & MachineSet(std::vector(component.begin(), component.end())));
      }
      const int max_size = std::ranges::max(parts, {}, &MachineSet::GetCount).GetCount();
      std::erase_if(parts, [&](const MachineSet& part) { return part.GetCount() < max_size; });
      if (std::ranges::count(parts, preferred_part) > 0) parts = {preferred_part};
      for (const MachineSet& part : parts) {
        std::set<MachineId> removed_domains;
        for (const MachineId machine : (members - part).ToVector())
          removed_domains.insert(domains.empty() ? machine : domains[machine]);
        removed_domains.erase(kNoMachine);
        ASSERT_LE(removed_domains.size(), 1U) << "crashed=" << crashed;
      }
    }
  }
}

TEST(CrashDomainsTest, PartThatContinuesOverAnOmittedLinkOrMachineHasOneOfAnyTwoDomains) {
  std::mt19937 random(1);
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    const int machine_count = 5 + round % 10;
    const Topology topology = MakeSparseGraph(machine_count, random);
    const MachineSet all_machines = MachineSet::MakeFull(machine_count);
    for (const MachineId machine : all_machines.ToVector()) {
      std::set<LinkId> links;
      for (int port = 0; port < kPortCount; ++port) {
        const LinkId link = MakeLinkId(machine, port);
        if (!topology.HasLink(link)) continue;
        links.insert(link);
        ExpectCopyInContinuingParts(topology, all_machines, {link});
      }
      if (links.size() == 2) {
        ExpectCopyInContinuingParts(topology, all_machines - MachineSet(std::span(&machine, 1)),
                                    links);
      }
    }
  }
}

}  // namespace
}  // namespace hulmesh
