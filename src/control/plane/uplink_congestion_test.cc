#include <gtest/gtest.h>

#include "control/plane/testing/test_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Each machine of 3x3x1 is a host, and machine 0 has a backlog on its link to machine 1.
class PeerRateTest : public testing::Test, public TestCluster {
 protected:
  PeerRateTest() : TestCluster(MakeTorus({3, 3, 1})) {
    StartAllMachines();
    EXPECT_TRUE(RunUntilSettled());
    UpdateConfig([](ClusterConfig& each) { each.host_indexes = {0, 1, 2, 3, 4, 5, 6, 7, 8}; });
    RecordBacklog(0, 0, 1e6);
  }

  void RecordBacklog(MachineId machine, Port port, double rate) {
    std::ignore = machines[machine]->monitor.RecordUnlimitedLinkEstimate(port, 1, rate, now);
    RunFor(300ms);
  }
  [[nodiscard]] std::optional<double> GetPeerRate() const {
    return machines[0]->monitor.GetPeerRates(0).any;
  }
};

TEST_F(PeerRateTest, OneOtherSlowLinkAtEachEndIsNoReference) {
  RecordBacklog(0, 1, 1e6);
  RecordBacklog(2, 1, 1e6);
  RecordBacklog(1, 1, 1e6);  // The reverse link.
  EXPECT_EQ(GetPeerRate(), std::nullopt);
  RecordBacklog(0, 2, 9e6);
  EXPECT_EQ(GetPeerRate(), 9e6);
}

TEST_F(PeerRateTest, IsolatedStallsGiveNoSteadyRate) {
  const LinkMonitor& monitor = machines[0]->monitor;
  RecordBacklog(2, 1, 1e6);
  RecordBacklog(4, 3, 2e6);
  EXPECT_EQ(monitor.GetPeerRates(0).steady, std::nullopt);
  EXPECT_TRUE(machines[2]->monitor.RecordSteadyBacklog(1, now));
  EXPECT_TRUE(machines[4]->monitor.RecordSteadyBacklog(3, now));
  RunFor(300ms);
  EXPECT_EQ(monitor.GetPeerRates(0).steady, 2e6);
}

TEST_F(PeerRateTest, BacklogsOfThreeLinksElsewhereAreAReference) {
  RecordBacklog(4, 0, 1e6);
  RecordBacklog(7, 0, 1e6);
  EXPECT_EQ(GetPeerRate(), std::nullopt);
  RecordBacklog(8, 1, 2e6);
  EXPECT_EQ(GetPeerRate(), 2e6);
}

TEST_F(PeerRateTest, LinksIntoTheSameHostAreAReferenceUntilTheirBacklogsEnd) {
  const Epoch epoch = machines[0]->state.record.epoch;
  RecordBacklog(0, 1, 9e6);
  RecordBacklog(0, 2, 9e6);
  RecordBacklog(2, 1, 1e6);
  RecordBacklog(4, 3, 2e6);
  EXPECT_EQ(GetPeerRate(), 2e6);
  for (int count = 0; count < 12; ++count) RecordBacklog(0, 0, 1e6);
  EXPECT_EQ(GetPeerRate(), std::nullopt);
  EXPECT_EQ(machines[0]->state.record.epoch, epoch);
}

}  // namespace
}  // namespace hulmesh
