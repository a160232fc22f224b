// Compares the selected holders with an exhaustive search, on small random graphs.
#include "storage/replication/holder_policy.h"

#include <gmock/gmock.h>

#include <bit>
#include <random>

#include "storage/replication/test_store_cluster.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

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

MachineSet MakeSet(unsigned mask) {
  MachineSet machines;
  for (; mask != 0; mask &= mask - 1) machines.Insert(std::countr_zero(mask));
  return machines;
}

struct Faults {
  MachineSet machines;
  std::vector<LinkId> links;
};

class RandomGraphTest : public testing::Test {
 protected:
  void GenerateCluster(int seed, int max_fault_count, bool has_hosts) {
    random_.seed(seed);
    const int machine_count = 4 + seed % 9;
    config_.topology = MakeSparseGraph(machine_count, random_);
    config_.copy_count = seed % 4 == 0 ? 3 : 2;
    config_.host_indexes.clear();
    for (int machine = 0; has_hosts && machine < machine_count; ++machine)
      config_.host_indexes.push_back(machine / 2);
    std::ranges::shuffle(config_.host_indexes, random_);
    faults_ = {};
    for (int attempt = 0, count = 0; attempt < 8 && count < max_fault_count; ++attempt) {
      Faults faults = faults_;
      const MachineId machine = random_() % machine_count;
      if (random_() % 8 == 0) {
        faults.machines.Insert(machine);
      } else {
        faults.links.push_back(MakeLinkId(machine, random_() % 3));
        if (!config_.topology.HasLink(faults.links.back())) continue;
      }
      if (ListComponents(faults).size() != 1 || faults.machines.GetCount() > machine_count - 3)
        continue;
      faults_ = faults;
      ++count;
    }
    members_ = MachineSet::MakeFull(machine_count) - faults_.machines;
  }

  LinkPredicate MakePredicate(const Faults& faults) const {
    return [&](LinkId link) {
      return std::ranges::any_of(faults.links, [&](LinkId cut_link) {
        return link == cut_link || link == config_.topology.GetReverseLink(cut_link);
      });
    };
  }

  std::vector<MachineSet> ListComponents(const Faults& faults) const {
    std::vector<MachineSet> components;
    MachineSet remaining = MachineSet::MakeFull(config_.GetMachineCount()) - faults.machines;
    const LinkPredicate is_down = MakePredicate(faults);
    while (!remaining.IsEmpty()) {
      MachineSet& component = components.emplace_back();
      for (std::vector stack{remaining.ToVector().front()}; !stack.empty();) {
        const MachineId machine = stack.back();
        stack.pop_back();
        if (!remaining.Contains(machine)) continue;
        remaining.Erase(machine);
        component.Insert(machine);
        for (int port = 0; port < kPortCount; ++port) {
          const LinkId link = MakeLinkId(machine, port);
          if (!is_down(link)) stack.push_back(config_.topology.GetEndpoint(link).machine);
        }
      }
    }
    return components;
  }

  // Returns the components with the most members or a majority of all machines after each crash,
  // while any subset of the other faults lasts.
  std::vector<MachineSet> ListExpectedParts() const {
    std::vector<MachineSet> crashes(config_.host_indexes.size());
    for (const MachineId machine : members_.ToVector()) {
      crashes.push_back(MakeSet(1U << machine));
      if (!config_.host_indexes.empty()) crashes[config_.host_indexes[machine]].Insert(machine);
    }
    const MachineSet preferred_part =
        FindPreferredPart(config_.topology, members_, MakePredicate(faults_));
    const std::size_t fault_count = faults_.machines.GetCount() + faults_.links.size();
    std::vector<MachineSet> expected_parts;
    for (const MachineSet& crashed : crashes) {
      for (unsigned mask = 0; mask < 1U << fault_count; ++mask) {
        Faults faults{crashed, {}};
        unsigned index = 0;
        for (const MachineId machine : faults_.machines.ToVector()) {
          if (((mask >> index++) & 1U) != 0) faults.machines.Insert(machine);
        }
        for (const LinkId link : faults_.links) {
          if (((mask >> index++) & 1U) != 0) faults.links.push_back(link);
        }
        std::vector<MachineSet> parts = ListComponents(faults);
        for (MachineSet& part : parts) {
          const bool is_majority = 2 * part.GetCount() > config_.GetMachineCount();
          part = part & members_;
          if (is_majority) expected_parts.push_back(part);
        }
        const int max_size = std::ranges::max(parts, {}, &MachineSet::GetCount).GetCount();
        std::erase_if(parts, [&](const MachineSet& part) { return part.GetCount() < max_size; });
        if (crashed.GetCount() == 1 && std::ranges::count(parts, preferred_part) > 0)
          parts = {preferred_part};
        expected_parts.insert(expected_parts.end(), parts.begin(), parts.end());
      }
    }
    return expected_parts;
  }

  // Expects a copy in each continuing part with a usable disk: from the backup if any choice of
  // holders achieves that, and from the repairs in any case. Returns whether such a choice exists.
  bool CheckHolders(const MachineSet& drained, const MachineSet& full, const MachineSet& slow) {
    const MachineSet usable = members_ - drained - full - slow;
    HolderPolicy policy(config_);
    policy.SetMembers(members_, drained, MakePredicate(faults_));
    if (usable.GetCount() < config_.copy_count || !policy.IsSufficient(usable.ToVector()))
      return false;
    const std::vector<MachineSet> parts = ListExpectedParts();
    const auto survives_crashes = [&](const std::vector<MachineId>& holders) {
      return std::ranges::all_of(parts, [&](const MachineSet& part) {
        return !(part & MachineSet(holders)).IsEmpty() || (part & usable).IsEmpty();
      });
    };
    bool has_solution = false;
    for (unsigned mask = 0; mask < 1U << config_.GetMachineCount() && !has_solution; ++mask) {
      if (std::popcount(mask) != config_.copy_count || !MakeSet(mask).IsSubsetOf(usable)) continue;
      const std::vector<MachineId> holders = MakeSet(mask).ToVector();
      has_solution = policy.IsSufficient(holders) && survives_crashes(holders);
    }
    for (const MachineId rank : members_.ToVector()) {
      const std::vector<MachineId> candidates = ListHolderCandidates(config_, rank);
      std::vector<MachineId> holders;
      const auto select_holder = [&] {
        return policy.SelectHolder(holders, {}, candidates, {full, slow.ToVector()}, false);
      };
      while (!policy.IsSufficient(holders)) holders.push_back(select_holder().value());
      EXPECT_EQ(std::ssize(holders), config_.copy_count) << "rank=" << rank;
      EXPECT_EQ(survives_crashes(holders), has_solution) << "rank=" << rank;
      while (policy.LacksCrashDomain(holders)) {
        const std::optional<MachineId> target = select_holder();
        if (!target || !policy.AddsCrashDomain(holders, *target)) break;
        holders.push_back(*target);
        std::ignore = policy.ExtractSurplusHolders(rank, holders);
      }
      EXPECT_TRUE(survives_crashes(holders)) << "rank=" << rank;
      EXPECT_TRUE(MachineSet(holders).IsSubsetOf(usable)) << "rank=" << rank;
      EXPECT_FALSE((full | slow).IsEmpty() && policy.LacksCrashDomain(holders)) << "rank=" << rank;
    }
    return has_solution;
  }

  std::mt19937 random_{0};

 private:
  ClusterConfig config_ = MakeTestConfig("4x1x1");
  Faults faults_;
  MachineSet members_;
};

TEST_F(RandomGraphTest, BackupSurvivesAnyCrashWhileOneLinkOrMachineIsOut) {
  for (int seed = 0; seed < 5000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    GenerateCluster(seed, /*max_fault_count=*/seed % 5 == 0 ? 0 : 1, /*has_hosts=*/false);
    EXPECT_TRUE(CheckHolders({}, {}, {}));
  }
}

TEST_F(RandomGraphTest, HoldersSurviveEachCrashThatAnyUsableHoldersSurvive) {
  int solution_count = 0;
  for (int seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    GenerateCluster(seed, /*max_fault_count=*/3, /*has_hosts=*/seed % 5 < 2);
    const MachineSet machines = MakeSet(random_() % (1U << (4 + seed % 9)));
    if (machines.GetCount() >= 8) continue;  // SelectHolder skips a host with 8 full disks.
    for (const bool has_solution :
         {CheckHolders({}, {}, {}), CheckHolders(machines, {}, {}), CheckHolders({}, machines, {}),
          CheckHolders({}, {}, machines)}) {
      solution_count += has_solution ? 1 : 0;
    }
  }
  EXPECT_GT(solution_count, 4000);
}

// Each host has the four machines of one z coordinate.
ClusterConfig MakeRackConfig(std::string_view topology, const std::vector<int>& host_racks) {
  ClusterConfig config = MakeTestConfig(topology);
  for (int machine = 0; machine < config.GetMachineCount(); ++machine) {
    config.host_indexes.push_back(machine / 4);
    config.rack_indexes.push_back(host_racks.at(machine / 4));
  }
  return config;
}

std::vector<MachineId> SelectBackupHolders(const ClusterConfig& config, const HolderPolicy& policy,
                                           MachineId rank) {
  const std::vector<MachineId> candidates = ListHolderCandidates(config, rank);
  std::vector<MachineId> holders;
  while (!policy.IsSufficient(holders)) {
    holders.push_back(
        policy.SelectHolder(holders, {}, candidates, {MachineSet(), {}}, false).value());
  }
  return holders;
}

TEST(RackHoldersTest, BackupOnEightHostsInAlternatingRacksNeedsNoRepair) {
  ClusterConfig config = MakeRackConfig("2x2x8", {0, 1, 0, 1, 0, 1, 0, 1});
  for (const int copy_count : {2, 3, 4}) {
    config.copy_count = copy_count;
    HolderPolicy policy(config);
    policy.SetMembers(MachineSet::MakeFull(32), {});
    for (MachineId rank = 0; rank < 32; ++rank) {
      const std::vector<MachineId> holders = SelectBackupHolders(config, policy, rank);
      ASSERT_EQ(std::ssize(holders), copy_count) << "rank=" << rank;
      ASSERT_TRUE(policy.IsFullyReplicated(holders)) << "rank=" << rank;
      ASSERT_FALSE(policy.LacksCrashDomain(holders)) << "rank=" << rank;
    }
  }
}

// The candidates are all machines, in ascending order.
std::optional<MachineId> SelectNextHolder(const ClusterConfig& config,
                                          const std::vector<MachineId>& holders,
                                          const std::vector<MachineId>& slow_disks = {}) {
  const MachineSet members = MachineSet::MakeFull(config.GetMachineCount());
  HolderPolicy policy(config);
  policy.SetMembers(members, {});
  return policy.SelectHolder(holders, {}, members.ToVector(), {MachineSet(), slow_disks},
                             /*accepts_slow_disk=*/true);
}

TEST(PartCoverageTest, CrashOfAMachineHasPriorityOverThatOfAHost) {
  // The crash of machine 2 leaves {0, 1} and {3, 4}, and that of host 1 leaves {0}, {2} and {4}.
  ClusterConfig config = MakeTestConfig("mesh:5x1x1");
  config.host_indexes = {0, 1, 2, 1, 3};
  EXPECT_EQ(SelectNextHolder(config, {0}), 4);
  EXPECT_EQ(SelectNextHolder(config, {4}), 0);
}

TEST(PartCoverageTest, HalfOfALineWithOnlySlowDisksGetsACopy) {
  EXPECT_EQ(SelectNextHolder(MakeTestConfig("mesh:4x1x1"), {0}, /*slow_disks=*/{2, 3}), 2);
}

TEST(PartCoverageTest, SearchTriesAnotherHostOfTheSamePart) {
  // Machine 0 shares its host with the whole part {2, 3}.
  ClusterConfig config = MakeTestConfig("mesh:4x1x1");
  config.host_indexes = {0, 1, 0, 0};
  EXPECT_EQ(SelectNextHolder(config, {}), 1);
}

TEST(PartCoverageTest, SearchTriesAnotherRackAfterThreeHostsOfTheSamePart) {
  // The crash of host 4 leaves three equal parts. Only machine 3 is in the second rack.
  ClusterConfig config = MakeTestConfig("15x1x1");
  config.copy_count = 3;
  config.host_indexes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 4, 9, 10, 11, 12, 4};
  config.rack_indexes.assign(15, 0);
  config.rack_indexes[3] = 1;
  EXPECT_EQ(SelectNextHolder(config, {}), 3);
}

// Without the limit on failed attempts, the search tries about 10^8 triples of holders.
TEST(PartCoverageTest, SearchWithoutASolutionEndsAndAdditionalHoldersCoverAllParts) {
  // The crash of any host leaves five equal parts of the ring.
  ClusterConfig config = MakeTestConfig("500x1x1");
  config.copy_count = 4;
  for (int machine = 0; machine < 500; ++machine) config.host_indexes.push_back(machine % 100);
  HolderPolicy policy(config);
  policy.SetMembers(MachineSet::MakeFull(500), {});
  std::vector<MachineId> holders = SelectBackupHolders(config, policy, /*rank=*/0);
  EXPECT_EQ(std::ssize(holders), config.copy_count);
  const std::vector<MachineId> candidates = ListHolderCandidates(config, 0);
  while (policy.LacksCrashDomain(holders)) {
    const MachineId holder =
        policy.SelectHolder(holders, {}, candidates, {MachineSet(), {}}, false).value();
    ASSERT_TRUE(policy.AddsCrashDomain(holders, holder));
    holders.push_back(holder);
  }
  EXPECT_THAT(holders.size(), testing::AllOf(testing::Ge(6U), testing::Le(10U)));
}

TEST(PartCoverageTest, LastHolderAndLastUndrainedHolderOfAPartAreNotSurplus) {
  // Machine 3 is the last holder of {3, 4}, and machine 2 the last undrained one of {2, 3, 4}.
  const ClusterConfig config = MakeTestConfig("mesh:5x1x1");
  HolderPolicy policy(config);
  policy.SetMembers(MachineSet::MakeFull(5), MachineSet(std::vector<MachineId>{3, 4}));
  std::vector<MachineId> holders{0, 1, 2, 3};
  EXPECT_THAT(policy.ExtractSurplusHolders(/*rank=*/0, holders), testing::ElementsAre(1));
}

}  // namespace
}  // namespace hulmesh
