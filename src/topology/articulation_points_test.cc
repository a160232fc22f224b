#include "topology/articulation_points.h"

#include <gmock/gmock.h>

#include <set>

#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

std::set<std::vector<MachineId>> ListParts(const char* name, const MachineSet& absent = {}) {
  const Topology topology = MakeTopology(name);
  const MachineSet members = MachineSet::MakeFull(topology.GetMachineCount()) - absent;
  std::set<std::vector<MachineId>> parts;
  for (const MachineSet& part : ListContinuingParts(topology, members))
    parts.insert(part.ToVector());
  return parts;
}

TEST(CrashDomainsTest, RingWithoutOneMachineIsALine) {
  EXPECT_THAT(ListParts("5x1x1", MachineSet(std::vector<MachineId>{1})),
              UnorderedElementsAre(ElementsAre(0, 4), ElementsAre(2, 3)));
}

TEST(CrashDomainsTest, LineHasItsHalvesAndATorusNone) {
  EXPECT_THAT(ListParts("mesh:4x1x1"), UnorderedElementsAre(ElementsAre(0, 1), ElementsAre(2, 3)));
  EXPECT_THAT(ListParts("mesh:5x1x1"),
              UnorderedElementsAre(ElementsAre(0, 1), ElementsAre(3, 4), ElementsAre(0, 1, 2),
                                   ElementsAre(2, 3, 4)));
  for (const char* name : {"1x1x1", "2x1x1", "7x1x1", "4x4x4", "mesh:3x2x1"}) {
    EXPECT_THAT(ListParts(name), testing::IsEmpty()) << name;
  }
}

TEST(CrashDomainsTest, SmallerPartsHavePriority) {
  std::vector<int> part_sizes;
  for (const MachineSet& part :
       ListContinuingParts(MakeTopology("mesh:5x1x1"), MachineSet::MakeFull(5))) {
    part_sizes.push_back(part.GetCount());
  }
  EXPECT_THAT(part_sizes, ElementsAre(2, 2, 3, 3));
}

TEST(CrashDomainsTest, OnlyThePreferredOfTwoEqualPartsContinuesIfAUnionTiesWithThem) {
  // Machine 4 has the branches {3, 0} and {7, 6}. The absent machine 2 joins its leaves 1 and 5.
  const Topology topology = MakeTopology("mesh:3x3x1");
  const MachineSet members(std::vector<MachineId>{0, 1, 3, 4, 5, 6, 7});
  const std::set<std::set<MachineId>> cut_links{{0, 1}, {3, 6}};
  const auto is_down = [&](LinkId link) {
    return topology.HasLink(link) &&
           cut_links.contains({topology.GetEndpoint(link).machine,
                               topology.GetEndpoint(topology.GetReverseLink(link)).machine});
  };
  std::vector<MachineSet> parts = ListContinuingParts(topology, members, is_down);
  std::erase_if(parts, [](const MachineSet& part) { return part.GetCount() != 2; });
  EXPECT_THAT(parts, ElementsAre(FindPreferredPart(topology, members, is_down)));
}

}  // namespace
}  // namespace hulmesh
