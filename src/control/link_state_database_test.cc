#include "control/link_state_database.h"

#include <gmock/gmock.h>

#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Machine 0 defers on port 1, and hears of machine 4 through port 0.
class LinkStateDatabaseTest : public testing::Test {
 protected:
  LinkStateDatabaseTest() {
    state_.capacities.fill(1);
    database_.SetDeferringPorts(0b10);
    PublishState();
    std::ignore = database_.TakeUpdates(1);
  }

  void PublishState() {
    ++state_.version;
    EXPECT_TRUE(database_.MergeState(0, state_));
  }

  const Topology topology_ = MakeTorus({3, 3, 3});
  LinkStateDatabase database_{topology_, 0, 1};
  LinkState state_{.machine = 4, .incarnation = 7};
};

TEST_F(LinkStateDatabaseTest, DefersChangeOfCountUntilPortStopsDeferring) {
  state_.under_replicated_count = 3;
  PublishState();
  EXPECT_THAT(database_.TakeUpdates(1).states, IsEmpty());
  EXPECT_THAT(database_.TakeUpdates(2).states, ElementsAre(state_));
  database_.SetDeferringPorts({});
  EXPECT_THAT(database_.TakeUpdates(1).states, ElementsAre(state_));
}

TEST_F(LinkStateDatabaseTest, NeverDefersChangeOfLinks) {
  state_.sessions[3] = 9;
  PublishState();
  state_.under_replicated_count = 3;
  PublishState();
  EXPECT_THAT(database_.TakeUpdates(1).states, ElementsAre(state_));
}

TEST_F(LinkStateDatabaseTest, SendsDeferredStateToRestartedMachineWithLowerVersion) {
  state_.under_replicated_count = 3;
  PublishState();
  LinkState restarted = state_;
  restarted.incarnation = 6;
  EXPECT_TRUE(database_.MergeState(1, restarted));
  EXPECT_THAT(database_.TakeUpdates(1).states, ElementsAre(state_));
}

}  // namespace
}  // namespace hulmesh
