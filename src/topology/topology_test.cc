#include "topology/topology.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "hulmesh/error.h"
#include "topology/cluster_config.h"
#include "topology/copy_holders.h"
#include "topology/placement_file.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// A file that is deleted at the end of its scope.
class TemporaryFile {
 public:
  explicit TemporaryFile(std::string_view content) { std::ofstream(path_) << content; }
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile() { std::filesystem::remove(path_); }
  [[nodiscard]] const std::string& GetPath() const { return path_; }

 private:
  std::string path_ = testing::TempDir() + "topology_test_" + std::to_string(getpid());
};

int CountLinks(const Topology& topology) {
  int count = 0;
  for (int link = 0; link < topology.GetLinkIdCount(); ++link)
    count += topology.HasLink(link) ? 1 : 0;
  return count;
}

int GetEccentricity(const Topology& topology) {
  return std::ranges::max(ComputeHopCounts(topology, 0));
}

TEST(TopologyTest, HasTwoLinksInDimensionOfSizeTwoAndNoneInSizeOne) {
  const Topology torus = MakeTopology("3x2x1");
  EXPECT_EQ(torus.GetEndpoint(MakeLinkId(0, ParseDirection("-x"))), (Endpoint{2, 0}));
  EXPECT_EQ(torus.GetEndpoint(MakeLinkId(0, ParseDirection("+y"))), (Endpoint{3, 3}));
  EXPECT_EQ(torus.GetEndpoint(MakeLinkId(0, ParseDirection("-y"))), (Endpoint{3, 2}));
  EXPECT_EQ(CountLinks(torus), 6 * 4);
  EXPECT_EQ(CountLinks(MakeTopology("torus:1x1x1")), 0);
}

TEST(TopologyTest, BuildsMeshTwistedTorusAndExpander) {
  EXPECT_EQ(CountLinks(MakeTopology("mesh:4x4x4")), 6 * 48);
  EXPECT_EQ(GetEccentricity(MakeTopology("mesh:4x4x4")), 9);
  EXPECT_EQ(GetEccentricity(MakeTopology("4x4x8")), 8);
  EXPECT_EQ(GetEccentricity(MakeTopology("twisted:4x4x8")), 6);
  EXPECT_EQ(CountLinks(MakeTopology("twisted:4x8x8")), 6 * 256);
  EXPECT_EQ(CountLinks(MakeTopology("random:512")), 6 * 512);
  EXPECT_LE(GetEccentricity(MakeTopology("random:512:7")), 6);
}

TEST(TopologyTest, RejectsInvalidSpecifications) {
  for (const char* text : {"", "8x8", "8x8x8x8", "0x8x8", "mesh:-1x-1x8", "17x16x16", "mesh:8x8x",
                           "65536x65536x1", "twisted:4x4x4", "random:1", "random:8:x", "missing"}) {
    EXPECT_THROW(static_cast<void>(MakeTopology(text)), InvalidArgument) << text;
  }
}

TEST(TopologyTest, LoadsEdgeListWithByteOrderMarkCrlfAndComments) {
  const TemporaryFile file(
      "\xEF\xBB\xBF"
      "0 1\r\n# ring\r\n\r\n1,2 # second\r\n2\t0 {}");
  const Topology topology = MakeTopology(file.GetPath());
  EXPECT_EQ(topology.GetMachineCount(), 3);
  EXPECT_EQ(CountLinks(topology), 6);
}

TEST(TopologyTest, NamesCauseOfInvalidEdgeList) {
  for (const auto& [content, message] : std::vector<std::pair<std::string, std::string>>{
           {"0 1\n1 1", ":2: the link joins machine 1 to itself"},
           {"1 2", "machine 0 has no link"},
           {"0 1\n2 3", "no path from machine 0 to machine 2"},
           {"0 1 5", "found 3 fields"},
           {"a b", "'a' is not a machine index"},
           {"0 1\n0 2\n0 3\n0 4\n0 5\n0 6\n0 7", "more than 6 links"},
           {"", "no links"}}) {
    const TemporaryFile file(content);
    EXPECT_THAT([&] { return MakeTopology(file.GetPath()); },
                ThrowsMessage<InvalidArgument>(HasSubstr(message)));
  }
}

TEST(PlacementTest, DefaultIsCheckerboardOnReferenceTorus) {
  const std::vector<ExpertId> row = MakeDefaultPlacement(MakeTorus({8, 8, 8}), 256, 1).at(0);
  ASSERT_EQ(row.size(), 512);
  for (int machine = 0; machine < 512; ++machine) {
    const std::array<int, 3> position = GetCoordinates({8, 8, 8}, machine);
    const bool is_even = (position[0] + position[1] + position[2]) % 2 == 0;
    EXPECT_EQ(row[machine], is_even ? machine / 2 : kNoExpert);
  }
}

TEST(PlacementTest, GivesDistinctHostsAndFewestSlotsForAnySizes) {
  for (const char* name : {"1x1x1", "2x1x1", "3x5x1", "4x4x4", "mesh:3x3x3", "random:50"}) {
    const Topology topology = MakeTopology(name);
    const int machine_count = topology.GetMachineCount();
    for (const int expert_count : {1, 7, 64, 257}) {
      for (const int replica_count : {1, std::min(3, machine_count), machine_count}) {
        const PlacementRows rows = MakeDefaultPlacement(topology, expert_count, replica_count);
        EXPECT_LT(rows[0].size(), expert_count * replica_count + machine_count);
        const Placement placement(rows, machine_count, expert_count, 5);
        for (int expert = 0; expert < expert_count; ++expert) {
          ASSERT_EQ(placement.GetHosts(4, expert).size(), replica_count) << name;
        }
      }
    }
  }
}

TEST(PlacementTest, RejectsRowsThatDoNotFit) {
  const auto expect_error = [](const PlacementRows& rows, const char* message) {
    EXPECT_THAT([&] { return Placement(rows, 2, 2, 3); },
                ThrowsMessage<InvalidArgument>(HasSubstr(message)));
  };
  expect_error({{0, 1, 1}}, "3 slots, which is not a positive multiple of the 2 machines");
  expect_error({{0, 1}, {0, 1}}, "has 2 rows");
  expect_error({{0, 2}}, "has expert 2");
  expect_error({{0, kNoExpert}}, "no slot for expert 1");
}

TEST(PlacementFileTest, LoadsByteOrderMarkAndCrlfAndRoundTrips) {
  const TemporaryFile file(
      "\xEF\xBB\xBF{\r\n\"physical_to_logical_map\": [[0, -1],\r\n[1, 0]]}\r\n");
  const PlacementRows expected = {{0, kNoExpert}, {1, 0}};
  EXPECT_EQ(LoadPlacementFile(file.GetPath()), expected);
  WritePlacementFile(file.GetPath(), expected);
  EXPECT_EQ(LoadPlacementFile(file.GetPath()), expected);
}

TEST(PlacementFileTest, RejectsValuesThatAreNotExpertIds) {
  for (const std::string map :
       {"[[65536]]", "[[-2]]", "[[1.5]]", "[[[0]]]", "[[0], 1]", "[]", "["}) {
    const TemporaryFile file("{\"physical_to_logical_map\": " + map + "}");
    EXPECT_THROW(static_cast<void>(LoadPlacementFile(file.GetPath())), InvalidArgument) << map;
  }
}

TEST(ClusterConfigTest, RoundTripsThroughJson) {
  for (const char* name : {"3x2x1", "mesh:2x2x2", "random:9"}) {
    ClusterConfig config{.topology = MakeTopology(name), .policy = Policy::kEcmp, .fsync = true};
    config.placement = MakeDefaultPlacement(config.topology, config.expert_count, 2);
    const ClusterConfig parsed = ParseClusterConfig(ConvertConfigToJson(config));
    EXPECT_EQ(parsed.topology, config.topology);
    EXPECT_EQ(ConvertConfigToJson(parsed), ConvertConfigToJson(config));
  }
  EXPECT_THROW(static_cast<void>(ParseClusterConfig(nlohmann::json::object())), InvalidArgument);
}

TEST(ClusterConfigTest, ParsesLinkRatesInBitsOnly) {
  EXPECT_EQ(ParseLinkRate("50Mbit"), 6.25e6);
  EXPECT_EQ(FormatLinkRate(ParseLinkRate("2500 mbit/s")), "2.5Gbit");
  EXPECT_EQ(FormatLinkRate(ParseLinkRate("unlimited")), "unlimited");
  for (const char* text : {"50", "50MB", "0Mbit", "-1Mbit", "Mbit"}) {
    EXPECT_THROW(static_cast<void>(ParseLinkRate(text)), InvalidArgument) << text;
  }
}

// Each host runs a block of `block_shape` machines of an 8x8x8 torus.
ClusterConfig MakeBlockConfig(std::array<int, 3> block_shape) {
  ClusterConfig config{.topology = MakeTorus({8, 8, 8})};
  for (int machine = 0; machine < 512; ++machine) {
    std::array<int, 3> block = GetCoordinates({8, 8, 8}, machine);
    for (int axis = 0; axis < 3; ++axis) block[axis] /= block_shape[axis];
    config.host_indexes.push_back(GetMachineAt({8, 8, 8}, block));
  }
  return config;
}

TEST(CopyHoldersTest, SelectsNextNeighborOnOneHostAndOnlyMembers) {
  ClusterConfig config{.topology = MakeTorus({1, 3, 1})};
  MachineSet members = MachineSet::MakeFull(3);
  EXPECT_THAT(SelectCopyHolders(config, members, 2), ElementsAre(2, 0));
  members.Erase(2);
  EXPECT_THAT(SelectCopyHolders(config, members, 2), ElementsAre(0, 1));
  members.Erase(1);
  EXPECT_THAT(SelectCopyHolders(config, members, 2), ElementsAre(0));
}

TEST(CopyHoldersTest, BackupsArePermutationOntoOtherHosts) {
  for (const std::array<int, 3>& block_shape :
       std::vector<std::array<int, 3>>{{4, 4, 4}, {8, 8, 1}, {8, 8, 4}, {8, 4, 2}}) {
    const ClusterConfig config = MakeBlockConfig(block_shape);
    std::set<MachineId> backups;
    for (MachineId rank = 0; rank < 512; ++rank) {
      const MachineId backup = SelectCopyHolders(config, MachineSet::MakeFull(512), rank).at(1);
      EXPECT_NE(config.host_indexes[backup], config.host_indexes[rank]);
      backups.insert(backup);
    }
    EXPECT_EQ(backups.size(), 512);
  }
}

TEST(CopyHoldersTest, LossOfMemberChangesOnlyListsThatContainedIt) {
  ClusterConfig config = MakeBlockConfig({8, 8, 4});
  config.copy_count = 3;
  const MachineSet all = MachineSet::MakeFull(512);
  MachineSet survivors = all;
  survivors.Erase(200);
  for (MachineId rank = 0; rank < 512; ++rank) {
    const std::vector<MachineId> before = SelectCopyHolders(config, all, rank);
    const std::vector<MachineId> after = SelectCopyHolders(config, survivors, rank);
    EXPECT_EQ(MachineSet(after).GetCount(), 3);
    EXPECT_EQ(after == before, !MachineSet(before).Contains(200)) << "rank=" << rank;
  }
}

}  // namespace
}  // namespace hulmesh
