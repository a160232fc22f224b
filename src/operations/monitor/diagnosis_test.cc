#include "operations/monitor/diagnosis.h"

#include <gmock/gmock.h>

#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

// Every token picks expert 0, whose only host is machine 0.
class DiagnosisTest : public testing::Test {
 protected:
  DiagnosisTest() {
    status_.members = MachineSet::MakeFull(27);
    status_.recent_steps.push_back({.is_committed = true, .token_count = 2700});
    status_.expert_counts = {2700};
    for (int link = 0; link < config_.topology.GetLinkIdCount(); ++link)
      status_.links.push_back({.link = static_cast<LinkId>(link), .is_live = true});
  }

  void SlowLink(LinkId link) {
    status_.links[link].measured_fraction = status_.links[link].step_fraction = 0.1F;
  }
  void SlowLinksOfMachineZero() {
    for (Port port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(0, port);
      SlowLink(link);
      SlowLink(config_.topology.GetReverseLink(link));
    }
  }
  [[nodiscard]] double EstimateSeconds() const {
    return EstimateIdealSeconds(config_, status_).value_or(0);
  }

  ClusterConfig config_{.topology = MakeTorus({3, 3, 3}),
                        .placement = {MakePlacementRow({{0}}, 27)},
                        .expert_count = 1,
                        .top_k = 1};
  ClusterStatus status_;
};

TEST_F(DiagnosisTest, IdealSwitchLosesTheCapacityOfSlowLinksButNotOfASlowMachine) {
  const double healthy_seconds = EstimateSeconds();
  ASSERT_GT(healthy_seconds, 0);
  status_.slow_machines.Insert(0);
  for (Port port = 0; port < kPortCount; ++port)
    status_.links[MakeLinkId(0, port)].step_fraction = 0.1F;
  EXPECT_DOUBLE_EQ(EstimateSeconds(), healthy_seconds);
  SlowLinksOfMachineZero();
  EXPECT_NEAR(EstimateSeconds() / healthy_seconds, 10, 0.01);
}

TEST_F(DiagnosisTest, IdealSwitchPrefersTheReplicaWithHealthyLinks) {
  const double single_seconds = EstimateSeconds();
  config_.placement = {MakePlacementRow({{0, 13}}, 27)};
  SlowLinksOfMachineZero();
  EXPECT_LT(EstimateSeconds(), 1.3 * single_seconds);
}

TEST_F(DiagnosisTest, NamesExpertsBelowTheRequiredReplicasApartFromUnhostedOnes) {
  config_.expert_count = 3;
  config_.min_replica_count = 2;
  config_.placement = {MakePlacementRow({{0, 1}, {1, 26}, {25, 26}}, 27)};
  const MachineSet machines = MachineSet::MakeFull(25);
  EXPECT_THAT(FindUnderReplicatedExperts(config_, machines), testing::ElementsAre(1));
  EXPECT_THAT(FindUnhostedExperts(config_, machines), testing::ElementsAre(2));
}

}  // namespace
}  // namespace hulmesh
