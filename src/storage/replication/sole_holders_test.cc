#include "storage/replication/sole_holders.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SoleHoldersTest : public testing::Test {
 protected:
  SoleHoldersTest() {
    config_.topology = MakeTorus({2, 2, 1});
    config_.copy_count = 2;
    config_.expert_count = 1;
    config_.placement = {std::vector<ExpertId>(config_.GetMachineCount())};
    registry_.placements.BindConfig(config_);
    AddEpoch({1, 1, 1, 1});
    CompleteRepair();
  }

  // An incarnation of 0 denotes an absent machine.
  void AddEpoch(const std::vector<std::uint64_t>& incarnations,
                const std::vector<MachineId>& drained = {}) {
    EpochRecord record{.epoch = registry_.epoch + 1, .drained = MachineSet(drained)};
    record.machines.Update([&](std::vector<MemberRecord>& machines) {
      for (const std::uint64_t incarnation : incarnations) machines.push_back({incarnation});
    });
    registry_.ApplyEntry(record);
  }
  // Returns the sole holders.
  std::vector<MachineId> CompleteRepair() {
    registry_.ApplyEntry(RepairCompleted{ComputeSoleHolders(config_, registry_)});
    return registry_.repairs.GetSoleHolders().ToVector();
  }

  ClusterConfig config_;
  Registry registry_;
};

TEST_F(SoleHoldersTest, RepairBetweenTwoFaultsLeavesNone) {
  AddEpoch({1, 1, 1, 0});
  EXPECT_THAT(CompleteRepair(), IsEmpty());
  AddEpoch({1, 1, 0, 0});
  EXPECT_THAT(CompleteRepair(), IsEmpty());
}

TEST_F(SoleHoldersTest, FaultBeforeTheRepairOfARestartCountsUntilTheMachineReturns) {
  AddEpoch({1, 1, 1, 2});
  AddEpoch({1, 1, 0, 2});
  EXPECT_THAT(CompleteRepair(), ElementsAre(2));
  AddEpoch({1, 1, 0, 2}, {2});
  EXPECT_THAT(CompleteRepair(), ElementsAre(2));
  AddEpoch({1, 1, 2, 2}, {2});
  EXPECT_THAT(CompleteRepair(), IsEmpty());
}

TEST_F(SoleHoldersTest, FaultAfterADroppedCopyCounts) {
  registry_.ApplyEntry(RepairResumed{});
  AddEpoch({1, 1, 1, 0});
  EXPECT_THAT(CompleteRepair(), ElementsAre(3));
}

TEST_F(SoleHoldersTest, DrainedMachinesCountUntilTheirRepairIsComplete) {
  AddEpoch({1, 1, 1, 1}, {2, 3});
  AddEpoch({1, 1, 0, 0}, {2, 3});
  EXPECT_THAT(CompleteRepair(), ElementsAre(2, 3));
  AddEpoch({1, 1, 2, 2}, {2, 3});
  CompleteRepair();
  AddEpoch({2, 2, 0, 0}, {2, 3});
  EXPECT_THAT(CompleteRepair(), IsEmpty());
}

TEST_F(SoleHoldersTest, DrainedMachinesCountAgainIfTooFewOthersWereInService) {
  AddEpoch({1, 1, 1, 1}, {2, 3});
  CompleteRepair();
  AddEpoch({1, 0, 1, 1}, {2, 3});
  AddEpoch({1, 2, 0, 0}, {2, 3});
  EXPECT_THAT(CompleteRepair(), ElementsAre(2, 3));
}

TEST_F(SoleHoldersTest, OneHostCountsOnlyIfTheOtherWasAbsent) {
  config_.host_indexes = {0, 0, 1, 1};
  AddEpoch({1, 1, 1, 0});
  AddEpoch({1, 1, 0, 0});
  EXPECT_THAT(CompleteRepair(), IsEmpty());
  AddEpoch({1, 1, 2, 2});
  AddEpoch({0, 0, 2, 2});
  EXPECT_THAT(CompleteRepair(), ElementsAre(0, 1));
}

}  // namespace
}  // namespace hulmesh
