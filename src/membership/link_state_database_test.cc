#include "membership/link_state_database.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

// Machine 0, whose port 0 leads to port 1 of machine 1 in session 9.
class LinkStateDatabaseTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kSession = 9;

  LinkStateDatabaseTest() {
    MergeNeighborState(/*incarnation=*/7, /*version=*/2, kSession);
    EXPECT_EQ(PublishSession(), kSession);
  }

  void MergeNeighborState(std::uint64_t incarnation, std::uint64_t version, std::uint32_t session) {
    LinkState state{.machine = 1, .incarnation = incarnation, .version = version};
    state.capacities.fill(1);
    state.sessions[1] = session;
    EXPECT_TRUE(database_.MergeState(2, state));
  }
  // Returns what the database publishes while the connection is still open at this end.
  std::uint32_t PublishSession() {
    database_.SetLocalState({.sessions = {kSession}});
    return database_.GetState(0).sessions[0];
  }

  const Topology topology_ = MakeTorus({3, 3, 3});
  LinkStateDatabase database_{topology_, 0, 1};
};

TEST_F(LinkStateDatabaseTest, ConfirmsThatNeighborHasEndedSession) {
  MergeNeighborState(7, 3, 0);
  EXPECT_EQ(PublishSession(), 0);
}

TEST_F(LinkStateDatabaseTest, KeepsSessionWhenStateOfEarlierIncarnationArrivesLate) {
  MergeNeighborState(6, 20, 0);
  EXPECT_EQ(PublishSession(), kSession);
  MergeNeighborState(7, 21, kSession);
  EXPECT_EQ(database_.GetLiveSession(MakeLinkId(0, 0)), kSession);
}

TEST_F(LinkStateDatabaseTest, SupersedesStateOfOwnEarlierIncarnation) {
  LinkState earlier{.machine = 0, .incarnation = 5, .version = 40};
  earlier.capacities.fill(1);
  EXPECT_TRUE(database_.MergeState(0, earlier));
  EXPECT_EQ(database_.GetState(0).incarnation, 1);
  EXPECT_EQ(database_.GetState(0).version, 41);
}

}  // namespace
}  // namespace hulmesh
