#include "tools/bench/membership_tracker.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

const MachineSet kAll = MachineSet::MakeFull(4);
const MachineSet kSurvivors = MachineSet::MakeFull(3);
const MachineSet kLast = kAll - kSurvivors;

Scenario MakeScenario(std::initializer_list<const char*> faults) {
  Scenario scenario{.config{.topology = MakeTorus({4, 1, 1})}};
  for (const char* text : faults) scenario.faults.push_back(ParseScheduledFault(text));
  return scenario;
}

TEST(MembershipTrackerTest, KilledMachineIsUncertainOnlyInTheStepOfTheFault) {
  const Scenario scenario = MakeScenario({"step=1,kind=kill,machine=3"});
  MembershipTracker tracker(scenario, {});
  EXPECT_EQ(tracker.CompleteStep(0, MachineSet()).certain, kAll);
  EXPECT_EQ(tracker.GetSources(1), kAll);
  const MemberBounds during = tracker.CompleteStep(1, MachineSet());
  EXPECT_EQ(during.certain, kSurvivors);
  EXPECT_EQ(during.possible, kAll);
  EXPECT_EQ(tracker.GetSources(2), kSurvivors);
  EXPECT_EQ(tracker.CompleteStep(2, kLast).possible, kSurvivors);
  EXPECT_EQ(tracker.GetFinalView(1, kLast).members, kSurvivors);
  EXPECT_EQ(tracker.GetFinalView(1, MachineSet()).members, kAll);
  EXPECT_FALSE(tracker.IsNearFault(0));
  EXPECT_TRUE(tracker.IsNearFault(2));
  EXPECT_FALSE(tracker.IsNearFault(3));
}

TEST(MembershipTrackerTest, RestartedMachineIsUncertainUntilAnOutcomeIncludesIt) {
  const Scenario scenario = MakeScenario({"step=0,kind=restart,machine=3,at=commit"});
  MembershipTracker tracker(scenario, {});
  EXPECT_EQ(tracker.CompleteStep(0, MachineSet()).certain, kSurvivors);
  EXPECT_EQ(tracker.CompleteStep(1, kLast).certain, kSurvivors);
  EXPECT_EQ(tracker.GetSources(2), kSurvivors);
  EXPECT_EQ(tracker.CompleteStep(2, MachineSet()).certain, kSurvivors);
  EXPECT_EQ(tracker.CompleteStep(3, kLast).certain, kAll);
}

TEST(MembershipTrackerTest, LossWithoutFaultDoesNotExplainLaterLosses) {
  const Scenario scenario = MakeScenario({});
  MembershipTracker tracker(scenario, {});
  EXPECT_EQ(tracker.CompleteStep(0, kLast).certain, kAll);
  EXPECT_EQ(tracker.CompleteStep(1, kLast).certain, kAll);
}

TEST(MembershipTrackerTest, FaultCanAffectTheOtherStepsOfTheWindow) {
  const Scenario scenario = MakeScenario({"step=2,kind=kill,machine=3"});
  MembershipTracker tracker(scenario, {}, 2);
  EXPECT_EQ(tracker.CompleteStep(0, MachineSet()).certain, kAll);
  EXPECT_EQ(tracker.CompleteStep(1, kLast).certain, kSurvivors);
  EXPECT_EQ(tracker.CompleteStep(2, kLast).possible, kAll);
  EXPECT_EQ(tracker.CompleteStep(3, kLast).possible, kAll);
  EXPECT_EQ(tracker.CompleteStep(4, kLast).possible, kSurvivors);
}

}  // namespace
}  // namespace hulmesh
