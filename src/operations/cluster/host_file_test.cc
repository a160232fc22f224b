#include "operations/cluster/host_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "hulmesh/error.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;

std::vector<HostEntry> MakeHosts(int host_count) {
  std::string text;
  for (int index = 1; index <= host_count; ++index) text += fmt::format("127.0.0.{}\n", index);
  return ParseHostFile(text);
}

TEST(HostFileTest, ReadsRangesWithByteOrderMarkAndCrlf) {
  const auto hosts = ParseHostFile(
      "\xEF\xBB\xBF"
      "a 127.0.0.1 x=0 # first\r\n\r\nb\t127.0.0.2 x=1-2 etcd\r\n");
  EXPECT_THAT(AssignMachines(hosts, MakeTorus({3, 2, 1})), ElementsAre(0, 1, 1, 0, 1, 1));
  const Deployment deployment = MakeDeployment(hosts, {}, "a", kDefaultBasePort);
  EXPECT_THAT(deployment.host_ips, ElementsAre("127.0.0.1", "127.0.0.2"));
  EXPECT_THAT(deployment.etcd_host_indexes, ElementsAre(1, 1, 1));
}

TEST(HostFileTest, RacksMustBeNamedForAllHostsWithMachinesOrForNone) {
  const auto hosts = ParseHostFile(
      "a 127.0.0.1 rack=r2\nb 127.0.0.2 rack=r1\nc 127.0.0.3 rack=r2\nd 127.0.0.4 etcd\n");
  using Indexes = std::vector<std::uint16_t>;
  EXPECT_THAT(AssignRacks(hosts, Indexes{0, 1, 2, 1}), ElementsAre(0, 1, 0, 1));
  EXPECT_THAT(AssignRacks(hosts, Indexes{0, 2}), testing::IsEmpty());
  EXPECT_THROW(std::ignore = AssignRacks(hosts, Indexes{0, 3}), InvalidArgument);
}

TEST(HostFileTest, RackNameThatACommentCutsOffIsRefused) {  // OP1045
  EXPECT_THROW(std::ignore = ParseHostFile("a 127.0.0.1 rack=R#1 etcd\n"), InvalidArgument);
  EXPECT_EQ(ParseHostFile("a 127.0.0.1 rack=R #1\n").at(0).rack, "R");
  EXPECT_TRUE(ParseHostFile("a 127.0.0.1 rack=R etcd#1\n").at(0).runs_etcd);
}

TEST(HostFileTest, EightHostsGetTheOctants) {
  const Topology topology = MakeTorus({8, 8, 8});
  const auto host_indexes = AssignMachines(MakeHosts(8), topology);
  for (int machine = 0; machine < topology.GetMachineCount(); ++machine) {
    const auto [x, y, z] = GetCoordinates(topology.GetShape(), machine);
    EXPECT_EQ(host_indexes[machine], x / 4 + 2 * (y / 4) + 4 * (z / 4));
  }
}

std::array<int, kEtcdMemberCount> SelectEtcdHosts(int host_count, const std::array<int, 3>& shape) {
  const std::vector<HostEntry> hosts = MakeHosts(host_count);
  ClusterConfig config{.topology = MakeTorus(shape)};
  config.host_indexes = AssignMachines(hosts, config.topology);
  return MakeDeployment(hosts, config, hosts[0].name, kDefaultBasePort).etcd_host_indexes;
}

TEST(HostFileTest, EtcdMembersShareNoSlabOfTheTorus) {
  EXPECT_THAT(SelectEtcdHosts(1, {4, 4, 4}), ElementsAre(0, 0, 0));
  EXPECT_THAT(SelectEtcdHosts(2, {4, 4, 4}), ElementsAre(0, 1, 0));
  EXPECT_THAT(SelectEtcdHosts(3, {4, 4, 4}), ElementsAre(0, 1, 2));
  EXPECT_THAT(SelectEtcdHosts(8, {8, 8, 8}), ElementsAre(0, 3, 6));
  for (const int size : {3, 4, 6}) {
    const Topology topology = MakeTorus({size, size, size});
    const auto host_indexes = AssignMachines(MakeHosts(topology.GetMachineCount()), topology);
    std::array<std::set<int>, 3> coordinates;
    for (const int host : SelectEtcdHosts(topology.GetMachineCount(), topology.GetShape())) {
      const auto position = GetCoordinates(
          topology.GetShape(),
          static_cast<int>(std::ranges::find(host_indexes, host) - host_indexes.begin()));
      for (int axis = 0; axis < 3; ++axis) coordinates[axis].insert(position[axis]);
    }
    EXPECT_THAT(coordinates, testing::Each(testing::SizeIs(3))) << "size=" << size;
  }
}

TEST(HostFileTest, EtcdMembersAreInDistinctRacks) {
  for (const std::string racks : {"1233", "1123", "111123", "121213", "3321"}) {
    std::vector<HostEntry> hosts = MakeHosts(static_cast<int>(racks.size()));
    for (std::size_t host = 0; host < racks.size(); ++host)
      hosts[host].rack = racks.substr(host, 1);
    ClusterConfig config{.topology = MakeTorus({static_cast<int>(racks.size()), 1, 1})};
    config.host_indexes = AssignMachines(hosts, config.topology);
    std::set<char> member_racks;
    for (const int host :
         MakeDeployment(hosts, config, hosts[0].name, kDefaultBasePort).etcd_host_indexes)
      member_racks.insert(racks[host]);
    EXPECT_THAT(member_racks, testing::SizeIs(3)) << "racks=" << racks;
  }
}

TEST(HostFileTest, AnyHostCountGetsBalancedShares) {
  for (int host_count = 1; host_count <= 30; ++host_count) {
    const auto host_indexes = AssignMachines(MakeHosts(host_count), MakeTorus({5, 3, 2}));
    for (int host = 0; host < host_count; ++host) {
      EXPECT_NEAR(std::ranges::count(host_indexes, host), 30.0 / host_count, 0.99);
    }
  }
}

TEST(HostFileTest, ErrorsNameTheCause) {
  const std::map<std::string, std::string> causes = {
      {"# nothing", "lists no host"},
      {"a 127.0.0.1\na 127.0.0.2", "line 2: host 'a' is listed twice"},
      {"a 127.0.0.1\nb 192.0.2.1", "loopback"},
      {"a 127.0.0.1 x=3-1", "'3-1' is not"},
      {"a 127.8.4.010", "would mean 127.8.4.8"},
      {"a 127.0.0.1 w=1", "range='w'"},
      {"a 127.0.0.1 x=0", "machine 1 of 2x1x1 on 0 hosts"},
      {"a 127.0.0.1 x=0-1\nb 127.0.0.2 machines=1", "machine 1 of 2x1x1 on 2 hosts"},
      {"a 127.0.0.1 x=0-1\nb 127.0.0.2", "host 'b' has no machine"}};
  for (const auto& entry : causes) {
    EXPECT_THAT(
        [&] {
          std::ignore = AssignMachines(ParseHostFile(entry.first), MakeTorus({2, 1, 1}));
        },
        testing::ThrowsMessage<InvalidArgument>(testing::HasSubstr(entry.second)));
  }
}

}  // namespace
}  // namespace hulmesh
