#include "routing/replica_balancer.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::DoubleNear;
using testing::ElementsAre;

// Expert 0 is on machines 0 to 2, and expert 1 on machine 3.
class ReplicaBalancerTest : public testing::Test {
 protected:
  // Returns the share of expert 0's tokens that is pinned to each of its hosts.
  std::vector<double> MeasureShares(std::vector<ComputeLoad> loads) {
    balancer_.SetLoads(std::move(loads));
    const std::vector<ExpertId> expert_ids(300, 0);
    request_.expert_ids = expert_ids;
    std::vector<double> shares(3);
    for (const MachineId host : balancer_.PinSlots(request_, MachineSet::MakeFull(4), 7)) {
      shares.at(host) += 1.0 / 300;
    }
    return shares;
  }
  static auto IsNear(double share) { return DoubleNear(share, 0.02); }

  BatchRequest request_{.placement =
                            std::make_shared<Placement>(PlacementRows{{0, 0, 0, 1}}, 4, 2, 1)};
  ReplicaBalancer balancer_{0};
};

TEST_F(ReplicaBalancerTest, LeavesExpertToRouterUnlessOneOfItsHostsLimitsSteps) {
  EXPECT_THAT(MeasureShares({{false, 900}, {false, 10}, {}, {true, 5}}), ElementsAre(0, 0, 0));
}

TEST_F(ReplicaBalancerTest, DividesTokensBySpeed) {
  EXPECT_THAT(MeasureShares({{true, 120}, {false, 100}, {}, {}}), testing::Each(IsNear(1.0 / 3)));
  EXPECT_THAT(MeasureShares({{true, 200}, {false, 100}, {false, 100}, {}}),
              ElementsAre(IsNear(0.2), IsNear(0.4), IsNear(0.4)));
  EXPECT_THAT(MeasureShares({{true, 900}, {false, 100}, {false, 100}, {}}),
              ElementsAre(0, IsNear(0.5), IsNear(0.5)));
}

TEST_F(ReplicaBalancerTest, KeepsShareOfHostWhoseFewRowsTakeNoLongerThanTheOthersMany) {
  EXPECT_THAT(MeasureShares({{true, 900, 50}, {true, 100, 50}, {true, 100, 50}, {}}),
              testing::Each(IsNear(1.0 / 3)));
}

TEST_F(ReplicaBalancerTest, SlowerHostKeepsTheStepTimeThatHasCostItItsLoad) {
  const auto publish = [&](ComputeLoad load, Time now) {
    return balancer_.SelectPublishedLoad(load, request_.placement, now).step_microseconds;
  };
  balancer_.SetLoads({{}, {false, 100, 10}, {}, {}});
  EXPECT_EQ(publish({true, 300, 10}, 1s), 10);
  EXPECT_EQ(publish({true, 300, 30}, 3s), 30);
  EXPECT_EQ(publish({true, 300, 10}, 5s), 30);
  EXPECT_EQ(publish({true, 100, 5}, 7s), 30);
  EXPECT_EQ(publish({true, 300, 5}, 9s), 5);
}

TEST_F(ReplicaBalancerTest, PinsNothingToAvoidedHost) {
  request_.avoided_hosts.Insert(1);
  EXPECT_THAT(MeasureShares({{true, 100}, {false, 10}, {false, 100}, {}}),
              ElementsAre(IsNear(0.5), 0, IsNear(0.5)));
}

TEST_F(ReplicaBalancerTest, PublishesLoadOnlyWhileItMattersToReplica) {
  const auto publish = [&](ComputeLoad load, Time now) {
    return balancer_.SelectPublishedLoad(load, request_.placement, now);
  };
  EXPECT_EQ(ReplicaBalancer(3).SelectPublishedLoad({true, 100}, request_.placement, 1s),
            ComputeLoad{});
  balancer_.SetLoads({{}, {}, {}, {true, 5}});
  EXPECT_EQ(publish({false, 100}, 1s), ComputeLoad{});
  balancer_.SetLoads({{}, {true, 5}, {}, {}});
  EXPECT_EQ(publish({false, 100}, 1s).row_nanoseconds, 100);
  EXPECT_EQ(publish({false, 200}, 1500ms).row_nanoseconds, 100);
  EXPECT_EQ(publish({false, 200}, 2s).row_nanoseconds, 200);
}

}  // namespace
}  // namespace hulmesh
