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

}  // namespace
}  // namespace hulmesh
