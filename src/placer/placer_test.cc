#include <gmock/gmock.h>

#include <algorithm>

#include "hulmesh/error.h"
#include "io/files.h"
#include "io/temporary_directory.h"
#include "placer/counts_file.h"
#include "placer/placement_repair.h"
#include "placer/placement_search.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Placement SearchForCounts(const Topology& topology, const MachineSet& members,
                          const std::vector<double>& counts, int slot_count) {
  return {SearchPlacement({.topology = topology, .expert_count = static_cast<int>(counts.size())},
                          members, SynthesizeDemands({counts}, 2, members),
                          {.slot_count = slot_count, .sweep_count = 20}),
          topology.GetMachineCount(), static_cast<int>(counts.size()), 1};
}

TEST(PlacementSearchTest, UsesAllSlotsOnMembersOnlyForAnySizes) {
  for (const char* name : {"1x1x1", "2x1x1", "3x3x1", "mesh:3x2x2", "random:20"}) {
    const Topology topology = MakeTopology(name);
    MachineSet members = MachineSet::MakeFull(topology.GetMachineCount());
    if (members.GetCount() > 1) members.Erase(0);
    for (const int slot_count : {5, 13, 1000}) {
      const Placement placement = SearchForCounts(topology, members, {9, 0, 1, 1, 3}, slot_count);
      int host_count = 0;
      for (int expert = 0; expert < 5; ++expert) {
        EXPECT_TRUE(MachineSet(placement.GetHosts(0, expert)).IsSubsetOf(members)) << name;
        host_count += static_cast<int>(placement.GetHosts(0, expert).size());
      }
      EXPECT_EQ(host_count, std::min(slot_count, 5 * members.GetCount())) << name;
      EXPECT_EQ(placement.GetRows()[0].size() / topology.GetMachineCount(),
                (host_count + members.GetCount() - 1) / members.GetCount());
    }
  }
}

TEST(PlacementSearchTest, SeparatesHotHostsAndReplicatesHotExperts) {
  const Topology torus = MakeTorus({4, 4, 4});
  std::vector<double> counts(32, 1);
  std::fill_n(counts.begin(), 4, 12);
  const Placement single = SearchForCounts(torus, MachineSet::MakeFull(64), counts, 32);
  const Placement replicated = SearchForCounts(torus, MachineSet::MakeFull(64), counts, 48);
  for (int expert = 0; expert < 4; ++expert) {
    EXPECT_GE(replicated.GetHosts(0, expert).size(), 3);
    const std::vector<int> hop_counts = ComputeHopCounts(torus, single.GetHosts(0, expert)[0]);
    for (int other = 0; other < expert; ++other) {
      EXPECT_GE(hop_counts[single.GetHosts(0, other)[0]], 2);
    }
  }
}

TEST(PlacementSearchTest, PutsExpertsThatArePickedTogetherOnOneMachine) {
  constexpr int kExpertCount = 54;
  LayerDemand demand{.pick_rates = std::vector<double>(kExpertCount, 2.0 / kExpertCount),
                     .top_k = 2};
  for (MachineId source = 0; source < 27; ++source) {
    for (ExpertId expert = 0; expert < kExpertCount; ++expert) {
      if (expert % 2 == 0) demand.sources.push_back(source);
      demand.expert_ids.push_back(expert);
    }
  }
  const auto search = [&] {
    return SearchPlacement({.topology = MakeTorus({3, 3, 3}), .expert_count = kExpertCount},
                           MachineSet::MakeFull(27), {&demand, 1},
                           {.slot_count = kExpertCount, .sweep_count = 100});
  };
  const PlacementRows rows = search();
  int pair_count = 0;
  for (int slot = 0; slot < kExpertCount; slot += 2) {
    pair_count += rows[0][slot] / 2 == rows[0][slot + 1] / 2 ? 1 : 0;
  }
  EXPECT_GE(pair_count, 27);  // Of 27; a random placement has 0.5.
  EXPECT_EQ(search(), rows);
}

TEST(PlacementSearchTest, PutsExpertsNearTheSourcesThatPickThem) {
  constexpr int kMachineCount = 16;
  LayerDemand demand{.pick_rates = std::vector<double>(kMachineCount, 1.0 / kMachineCount),
                     .top_k = 1};
  std::vector<ExpertId> expected_row;
  for (MachineId source = 0; source < kMachineCount; ++source) {
    expected_row.push_back(static_cast<ExpertId>(source * 5 % kMachineCount));
    demand.sources.insert(demand.sources.end(), 50, source);
    demand.expert_ids.insert(demand.expert_ids.end(), 50, expected_row.back());
  }
  EXPECT_THAT(SearchPlacement({.topology = MakeTorus({4, 4, 1}), .expert_count = kMachineCount},
                              MachineSet::MakeFull(kMachineCount), {&demand, 1},
                              {.slot_count = kMachineCount, .sweep_count = 20}),
              ElementsAre(expected_row));
}

TEST(PlacementSearchTest, PlacesAllExpertsOfLayerWithoutTokens) {
  const LayerDemand demand{.pick_rates = {0, 0, 0}, .top_k = 2};
  EXPECT_THAT(SearchPlacement({.topology = MakeTorus({3, 1, 1}), .expert_count = 3},
                              MachineSet::MakeFull(3), {&demand, 1}, {.slot_count = 3}),
              ElementsAre(testing::UnorderedElementsAre(0, 1, 2)));
}

TEST(PlacementSearchTest, RejectsFewerSlotsThanExperts) {
  EXPECT_THAT(
      [] {
        return SearchForCounts(MakeTorus({2, 2, 1}), MachineSet::MakeFull(4), {1, 1, 1}, 2);
      },
      ThrowsMessage<InvalidArgument>(HasSubstr("--slots 2 is outside [3, ")));
}

PlacementRows RepairWithoutMachineZero(const PlacementRows& rows,
                                       const std::vector<double>& counts) {
  MachineSet members = MachineSet::MakeFull(4);
  members.Erase(0);
  return RepairPlacement({.topology = MakeTorus({4, 1, 1}),
                          .placement = rows,
                          .expert_count = static_cast<int>(counts.size()),
                          .layer_count = static_cast<int>(rows.size())},
                         members, {counts});
}

TEST(PlacementRepairTest, PrefersEmptySlotThenRedundantReplicaAndMovesNothingElse) {
  EXPECT_THAT(RepairWithoutMachineZero({{0, 1, -1, 2}, {0, 1, 2, 0}}, {1, 1, 1}),
              ElementsAre(ElementsAre(-1, 1, 0, 2), ElementsAre(-1, 1, 2, 0)));
  EXPECT_THAT(RepairWithoutMachineZero({{0, 2, 1, 1}}, {1, 1, 1}),
              ElementsAre(testing::AnyOf(ElementsAre(-1, 2, 0, 1), ElementsAre(-1, 2, 1, 0))));
}

TEST(PlacementRepairTest, AddsSlotToAllRowsAndAvoidsHotHostsIfAllSlotsAreNeeded) {
  EXPECT_THAT(RepairWithoutMachineZero({{0, 1, 2, 3}, {0, 3, 2, 1}}, {5, 9, 9, 1}),
              ElementsAre(ElementsAre(-1, -1, 1, -1, 2, -1, 0, 3),
                          ElementsAre(-1, -1, 0, 3, 2, -1, 1, -1)));
}

ExpertCounts LoadCountsText(std::string_view content) {
  const TemporaryDirectory directory;
  WritePrivateFile(directory.GetPath() / "counts", content, Durability::kCached);
  return LoadCountsFile(directory.GetPath() / "counts").counts;
}

TEST(CountsFileTest, LoadsJsonAndTextAsUsersSaveThem) {
  for (const char* content :
       {"[[1, 2], [3, 4.0]]",
        "\xEF\xBB\xBF{\"logical_count\": [[[1, 0], [0, 4]], [[0, 2], [3, 0]]]}",
        "\xEF\xBB\xBF"
        "1,2\r\n3, 4\r\n\r\n",
        "# numpy.savetxt\n1.0e+00 2.0e+00\n3\t4"}) {
    EXPECT_EQ(LoadCountsText(content), (ExpertCounts{{1, 2}, {3, 4}})) << content;
  }
  for (const char* content : {"1\n2\n3\n", "1\r\r\n2\r\r\n3\r\r\n", "1\n2\n3\n\n\n",
                              "#MoE counts\n\n1\n#-----\n2\t\t# hot\n#TODO check\n3"}) {
    EXPECT_EQ(LoadCountsText(content), (ExpertCounts{{1, 2, 3}})) << content;
  }
  EXPECT_EQ(LoadCountsText("1 200 300\n4 5 6"), (ExpertCounts{{1, 200, 300}, {4, 5, 6}}));
  EXPECT_EQ(LoadCountsText("1.125;0.5;10"), (ExpertCounts{{1.125, 0.5, 10}}));
  EXPECT_EQ(LoadCountsText("1.125;2.500;0"), (ExpertCounts{{1.125, 2.5, 0}}));
  EXPECT_EQ(LoadCountsText("[1, 2, 3]"), (ExpertCounts{{1, 2, 3}}));
}

TEST(CountsFileTest, RejectsMalformedCounts) {
  for (const char* content : {"", "[]", "[[]]", "{}", "[1,", "[[1, 2], [3]]", "[[1], 2]", "[-1]",
                              "[\"1\"]", "[[[[1]]]]", "expert,count\n0", "1 nan", "1 2\n3"}) {
    EXPECT_THROW(static_cast<void>(LoadCountsText(content)), InvalidArgument) << content;
  }
}

}  // namespace
}  // namespace hulmesh
