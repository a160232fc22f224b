#include "control/membership/link_state_database.h"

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

LinkState MakeHostState(MachineId machine, std::uint64_t version, const HostAddress& host) {
  LinkState state{.machine = machine, .incarnation = 7, .version = version, .host = host};
  state.capacities.fill(1);
  state.sessions[1] = 9;
  return state;
}

TEST_F(LinkStateDatabaseTest, DiscardsStatesOfReplacedHost) {
  EXPECT_TRUE(database_.MergeState(2, MakeHostState(1, 3, {1, "10.0.0.1", 1})));
  EXPECT_EQ(database_.FindComponent().GetCount(), 2);
  std::vector<HostAddress> addresses(27);
  addresses[1] = {1, "10.0.0.2", 2};
  database_.SetHostAddresses(addresses);
  EXPECT_FALSE(database_.MergeState(2, MakeHostState(1, 4, {1, "10.0.0.1", 1})));
  EXPECT_EQ(database_.FindComponent().GetCount(), 1);
  // The replacement is undone.
  EXPECT_TRUE(database_.MergeState(2, MakeHostState(1, 1, {1, "10.0.0.1", 3})));
  EXPECT_EQ(database_.FindComponent().GetCount(), 2);
}

TEST_F(LinkStateDatabaseTest, OmitsFencedMachineUntilItsGenerationRises) {
  const HostAddress host{1, "10.0.0.1", 0};
  EXPECT_TRUE(database_.MergeState(2, MakeHostState(1, 3, host)));
  database_.FenceHost(host);
  EXPECT_TRUE(database_.MergeState(2, MakeHostState(1, 4, host)));
  EXPECT_EQ(database_.FindComponent().GetCount(), 1);
  const std::uint64_t change_count = database_.GetLinkChangeCount();
  EXPECT_TRUE(database_.MergeState(2, MakeHostState(1, 5, {1, "10.0.0.1", 3})));
  EXPECT_GT(database_.GetLinkChangeCount(), change_count);
  database_.FenceHost(host);  // A delayed response of etcd.
  EXPECT_EQ(database_.FindComponent().GetCount(), 2);
}

TEST_F(LinkStateDatabaseTest, PublishesReceivedFenceAfterItsSourceRestarts) {
  const HostAddress host{1, "10.0.0.1", 0};
  EXPECT_TRUE(database_.MergeState(2, MakeHostState(1, 3, host)));
  LinkState source = MakeHostState(2, 1, {2, "10.0.0.2", 1});
  source.fenced_hosts = {host, database_.GetState(0).host};
  EXPECT_TRUE(database_.MergeState(2, source));
  EXPECT_TRUE(database_.MergeState(2, MakeHostState(2, 2, source.host)));
  PublishSession();
  EXPECT_EQ(database_.FindComponent().GetCount(), 1);
  EXPECT_THAT(database_.GetState(0).fenced_hosts, testing::ElementsAre(host));
}

TEST_F(LinkStateDatabaseTest, PrefersStateOfSpareToHigherVersion) {
  EXPECT_TRUE(database_.MergeState(2, MakeHostState(1, 1, {1, "10.0.0.2", 2})));
  EXPECT_FALSE(database_.MergeState(2, MakeHostState(1, 50, {1, "10.0.0.1", 1})));
  EXPECT_EQ(database_.GetState(1).host.ip, "10.0.0.2");
}

TEST_F(LinkStateDatabaseTest, SupersedesLaterGenerationOnlyAtOwnAddress) {
  database_.SetHostAddresses(std::vector<HostAddress>(27, {0, "10.0.0.1", 0}));
  EXPECT_TRUE(database_.MergeState(0, MakeHostState(0, 40, {0, "10.0.0.1", 1})));
  EXPECT_FALSE(database_.MergeState(0, MakeHostState(0, 50, {0, "10.0.0.2", 2})));
  EXPECT_EQ(database_.GetState(0).host, (HostAddress{0, "10.0.0.1", 1}));
  EXPECT_EQ(database_.GetState(0).version, 41);
}

}  // namespace
}  // namespace hulmesh
