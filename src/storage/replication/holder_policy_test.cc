// The selection of holders, on random hosts and racks.
#include "storage/replication/holder_policy.h"

#include <gmock/gmock.h>

#include <bit>
#include <random>

#include "storage/replication/test_store_cluster.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

MachineSet MakeSet(unsigned mask) {
  MachineSet machines;
  for (; mask != 0; mask &= mask - 1) machines.Insert(std::countr_zero(mask));
  return machines;
}

// Returns the numbers of racks and hosts of `machines`, up to `config.copy_count`.
std::pair<int, int> CountDomains(const ClusterConfig& config, const MachineSet& machines) {
  std::set<int> racks;
  std::set<int> hosts;
  for (const MachineId machine : machines.ToVector()) {
    racks.insert(config.rack_indexes[machine]);
    hosts.insert(config.host_indexes[machine]);
  }
  return {std::min<int>(racks.size(), config.copy_count),
          std::min<int>(hosts.size(), config.copy_count)};
}

TEST(HolderPolicyTest, SelectsCopyCountHoldersInAllDomainsWheneverUsableDisksAllowIt) {
  int solution_count = 0;
  for (int seed = 0; seed < 3000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const int machine_count = 4 + seed % 5;
    ClusterConfig config = MakeTestConfig(fmt::format("mesh:{}x1x1", machine_count));
    config.copy_count = 1 + seed % 3;
    const unsigned rack_count = 1 + random() % 3;
    for (int machine = 0; machine < machine_count; ++machine) {
      config.host_indexes.push_back(random() % 5);
      config.rack_indexes.push_back(config.host_indexes.back() % rack_count);
    }
    const auto draw_machines = [&] {
      const unsigned mask = random() % (1U << machine_count);
      return MakeSet(mask & random());
    };
    const MachineSet drained = draw_machines();
    const MachineSet full = draw_machines();
    const MachineSet slow = draw_machines();
    const MachineSet members = MachineSet::MakeFull(machine_count);
    const MachineSet usable = members - drained - full;
    if (usable.GetCount() < config.copy_count ||
        CountDomains(config, usable) != CountDomains(config, members - drained)) {
      continue;
    }
    ++solution_count;
    const bool has_enough_fast_disks =
        (usable - slow).GetCount() >= config.copy_count &&
        CountDomains(config, usable - slow) == CountDomains(config, usable);
    HolderPolicy policy(config);
    policy.SetMembers(members, drained);
    for (const MachineId rank : members.ToVector()) {
      const std::vector<MachineId> candidates = ListHolderCandidates(config, rank);
      std::vector<MachineId> holders;
      while (!policy.IsSufficient(holders)) {
        holders.push_back(policy.SelectHolder(holders, {}, candidates, {full, slow}).value());
      }
      ASSERT_EQ(std::ssize(holders), config.copy_count) << "rank=" << rank;
      ASSERT_EQ(CountDomains(config, MachineSet(holders)), CountDomains(config, usable))
          << "rank=" << rank;
      ASSERT_TRUE(MachineSet(holders).IsSubsetOf(has_enough_fast_disks ? usable - slow : usable))
          << "rank=" << rank;
    }
    // Any superset of sufficient holders, as earlier versions wrote it, shrinks to `copy_count`.
    std::vector<MachineId> holders = usable.ToVector();
    std::ignore = policy.ExtractSurplusHolders(random() % machine_count, holders);
    ASSERT_EQ(std::ssize(holders), config.copy_count);
    ASSERT_EQ(CountDomains(config, MachineSet(holders)), CountDomains(config, usable));
  }
  EXPECT_GT(solution_count, 1000);
}

}  // namespace
}  // namespace hulmesh
