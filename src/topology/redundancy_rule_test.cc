#include "topology/redundancy_rule.h"

#include <gmock/gmock.h>

#include "hulmesh/error.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Host h has `machine_counts[h]` consecutive machines of a 4x4x3 torus.
ClusterConfig MakeConfig(const std::vector<int>& machine_counts, int min_replica_count) {
  ClusterConfig config{
      .topology = MakeTorus({4, 4, 3}), .expert_count = 40, .min_replica_count = min_replica_count};
  for (std::size_t host = 0; host < machine_counts.size(); ++host)
    config.host_indexes.insert(config.host_indexes.end(), machine_counts[host], host);
  return config;
}

const MachineSet kMachines = MachineSet::MakeFull(48);

HostLists SpreadDefaultPlacement(ClusterConfig config, int replica_count) {
  config.placement = MakeDefaultPlacement(config.topology, config.expert_count, replica_count);
  config.placement = SpreadPlacementOverDomains(config);
  return config.MakePlacement().ListLiveHosts(0, kMachines);
}

TEST(RedundancyRuleTest, PermitsOnlyChangesThatKeepTheRequiredDomains) {
  const RedundancyRule rule(MakeConfig({16, 16, 16}, 2), kMachines);
  const std::vector<MachineId> hosts = {0, 1, 16};
  EXPECT_TRUE(rule.PermitsChange(hosts, 0));
  EXPECT_FALSE(rule.PermitsChange(hosts, 16));
  EXPECT_FALSE(rule.PermitsChange(hosts, 16, 2));
  EXPECT_TRUE(rule.PermitsChange(hosts, 16, 17));
  EXPECT_TRUE(rule.PermitsChange(hosts, 16, 32));
}

TEST(RedundancyRuleTest, CountsRacksBeforeHostsAndOnlyUsableDomains) {
  ClusterConfig config = MakeConfig({16, 16, 16}, 3);
  EXPECT_EQ(RedundancyRule(config, MachineSet::MakeFull(32)).GetRequiredCount(), 2);
  config.rack_indexes.assign(32, 0);
  config.rack_indexes.resize(48, 1);
  EXPECT_EQ(RedundancyRule(config, kMachines).CountDomains(std::vector<MachineId>{0, 16}), 1);
}

TEST(RedundancyRuleTest, CountsTheDomainsOfEachGroupSeparately) {
  const MachineSet first(std::vector<MachineId>{0, 1, 16, 32});
  const MachineSet second(std::vector<MachineId>{2, 17});
  const MachineSet single_host(std::vector<MachineId>{3, 4});
  const RedundancyRule rule(MakeConfig({16, 16, 16}, 2), kMachines,
                            {{first, first}, {second, second}, {single_host, single_host}});
  EXPECT_TRUE(rule.IsSatisfiedBy(std::vector<MachineId>{0, 16}));
  EXPECT_FALSE(rule.IsSatisfiedBy(std::vector<MachineId>{0, 17}));
  EXPECT_FALSE(rule.IsSatisfiedBy(std::vector<MachineId>{0, 1, 2, 17}));
  const std::vector<MachineId> hosts = {0, 2, 3, 16, 17};
  EXPECT_TRUE(rule.IsSatisfiedBy(hosts));
  EXPECT_FALSE(rule.PermitsChange(hosts, 16));
  EXPECT_FALSE(rule.PermitsChange(hosts, 16, 1));
  EXPECT_FALSE(rule.PermitsChange(hosts, 17, 32));
  EXPECT_TRUE(rule.PermitsChange(hosts, 16, 32));
  EXPECT_FALSE(rule.PermitsChange(hosts, 3));
  EXPECT_TRUE(rule.PermitsChange(hosts, 3, 4));
}

TEST(SpreadOverDomainsTest, SeparatesReplicasOnEqualHostsWithoutChangingMachineLoads) {
  const ClusterConfig config = MakeConfig({16, 16, 16}, 1);
  const HostLists hosts = SpreadDefaultPlacement(config, 2);
  for (const std::vector<MachineId>& expert_hosts : hosts)
    EXPECT_EQ(RedundancyRule(config, kMachines).CountDomains(expert_hosts), 2);
  EXPECT_EQ(MakePlacementRow(hosts, 48).size(), 2 * 48);
}

TEST(SpreadOverDomainsTest, FillsASmallHostOnlyIfTheRuleRequiresIt) {
  ClusterConfig config = MakeConfig({40, 8}, 2);
  config.placement = {MakePlacementRow(SpreadDefaultPlacement(config, 2), 48)};
  EXPECT_NO_THROW(RequireRedundantPlacement(config));
  EXPECT_EQ(config.placement[0].size(), 5 * 48);

  config.placement = {MakePlacementRow(SpreadDefaultPlacement(MakeConfig({40, 8}, 1), 2), 48)};
  EXPECT_EQ(config.placement[0].size(), 2 * 48);
  EXPECT_THAT([&] { RequireRedundantPlacement(config); },
              ThrowsMessage<InvalidArgument>(HasSubstr("needs each expert on 2 hosts")));
}

}  // namespace
}  // namespace hulmesh
