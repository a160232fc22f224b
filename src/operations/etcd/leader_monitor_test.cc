#include "operations/etcd/leader_monitor.h"

#include <gtest/gtest.h>

#include <vector>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kTerm = 7;

// Member 0 leads, and the id of a member is its index plus 1. Time advances in steps of 1 ms.
class EtcdLeaderMonitorTest : public testing::Test {
 protected:
  struct FakeMember {
    EtcdMemberStatus status;
    Duration response_time = 1ms;
    bool refuses_connections = false;
    Time answer_time = kNever;  // Of the open probe.
  };

  EtcdLeaderMonitorTest() {
    for (std::uint64_t index = 0; index < kEtcdMemberCount; ++index)
      members_[index].status = {.member_id = index + 1, .leader_id = 1, .raft_term = kTerm};
  }

  void StartWriteAfter(Duration previous_latency) {
    monitor_.RecordWriteResult(kTerm, previous_latency);
    monitor_.RecordWrite(now_);
  }

  void RunUntil(Time end_time) {
    for (; now_ < end_time; now_ += 1ms) {
      for (int index = 0; index < kEtcdMemberCount; ++index) {
        FakeMember& member = members_[index];
        if (now_ < member.answer_time) continue;
        member.answer_time = kNever;
        if (member.refuses_connections) {
          monitor_.RecordConnectionFailure(index, /*had_open_probe=*/true, now_);
        } else {
          monitor_.RecordStatus(index, member.status, now_);
        }
      }
      const EtcdLeaderMonitor::Actions actions = monitor_.Poll(now_);
      ASSERT_GT(monitor_.GetNextDeadline(), now_);
      for (FakeMember& member : members_) {
        if (actions.must_probe)
          member.answer_time = std::min(member.answer_time, now_ + member.response_time);
      }
      if (actions.election) {
        candidates_.push_back(actions.election->candidate);
        election_time_ = now_;
        election_term_ = actions.election->status.raft_term;
      }
      repetition_count_ += actions.has_new_leader ? 1 : 0;
    }
  }

  Time now_{};
  std::array<FakeMember, kEtcdMemberCount> members_;
  bool is_leader_runnable_ = false;
  EtcdLeaderMonitor monitor_{[this](int member) { return member == 0 && is_leader_runnable_; }};
  std::vector<int> candidates_;
  Time election_time_ = kNever;
  std::uint64_t election_term_ = 0;
  int repetition_count_ = 0;
};

TEST_F(EtcdLeaderMonitorTest, ReplacesPausedLeaderAndRepeatsWriteOnce) {
  members_[0].response_time = 1h;
  members_[2].status.committed_index = members_[2].status.applied_index = 1;
  StartWriteAfter(3ms);
  RunUntil(250ms);
  EXPECT_EQ(candidates_, std::vector{2});
  EXPECT_GT(election_time_, 200ms);
  EXPECT_EQ(repetition_count_, 0);
  members_[2].status = {.member_id = 3, .leader_id = 3, .raft_term = kTerm + 1};
  RunUntil(270ms);
  EXPECT_EQ(repetition_count_, 1);
  EXPECT_EQ(monitor_.GetNextDeadline(), kNever);
}

TEST_F(EtcdLeaderMonitorTest, ReplacesKilledLeaderWithoutTimeout) {
  members_[0].refuses_connections = is_leader_runnable_ = true;
  StartWriteAfter(3ms);
  monitor_.RecordConnectionFailure(0, /*had_open_probe=*/false, now_);
  RunUntil(3s);
  EXPECT_EQ(candidates_, std::vector{1});
  EXPECT_EQ(election_time_, 1ms);
}

TEST_F(EtcdLeaderMonitorTest, AsksOtherFollowerOnceAfterLostElection) {
  members_[0].response_time = 1h;
  StartWriteAfter(3ms);
  RunUntil(250ms);
  // etcd reports the term of the last applied entry.
  for (const int member : {1, 2}) members_[member].status.leader_id = 0;
  RunUntil(3s);
  EXPECT_EQ(candidates_, (std::vector{1, 2}));
  EXPECT_LT(election_time_, 350ms);
  EXPECT_EQ(election_term_, kTerm + 1);
}

TEST_F(EtcdLeaderMonitorTest, KeepsLeaderThatAnswersProbesAfterResetConnectionAndSlowSync) {
  StartWriteAfter(3ms);
  monitor_.RecordConnectionFailure(0, /*had_open_probe=*/false, now_);
  RunUntil(3s);
  EXPECT_TRUE(candidates_.empty());
  EXPECT_EQ(monitor_.GetNextDeadline(), kNever);
}

TEST_F(EtcdLeaderMonitorTest, KeepsLeaderThatWaitsForCpu) {
  members_[0].response_time = 1h;
  is_leader_runnable_ = true;
  StartWriteAfter(3ms);
  RunUntil(3s);
  EXPECT_TRUE(candidates_.empty());
}

TEST_F(EtcdLeaderMonitorTest, KeepsLeaderWhileAllMembersAreSlow) {
  for (FakeMember& member : members_) member.response_time = 500ms;
  members_[0].response_time = 900ms;
  StartWriteAfter(3ms);
  RunUntil(3s);
  EXPECT_TRUE(candidates_.empty());
}

TEST_F(EtcdLeaderMonitorTest, KeepsDistantLeaderOfNearFollowers) {
  members_[0].response_time = 3 * 300ms;  // With the handshakes of TCP and TLS.
  StartWriteAfter(2 * 300ms);
  RunUntil(3s);
  EXPECT_TRUE(candidates_.empty());
}

TEST_F(EtcdLeaderMonitorTest, KeepsLeaderWhenFollowerFails) {
  members_[1].refuses_connections = true;
  StartWriteAfter(3ms);
  RunUntil(3s);
  EXPECT_TRUE(candidates_.empty());
}

TEST_F(EtcdLeaderMonitorTest, StartsNoElectionUntilFollowersHaveAppliedTheirEntries) {
  members_[0].response_time = 1h;
  members_[1].status.committed_index = 1;
  StartWriteAfter(3ms);
  RunUntil(500ms);
  EXPECT_TRUE(candidates_.empty());
  members_[1].status.applied_index = 1;
  RunUntil(520ms);
  EXPECT_EQ(candidates_, std::vector{1});
}

TEST_F(EtcdLeaderMonitorTest, StartsNoElectionBeforeFirstWriteResult) {
  members_[0].refuses_connections = true;
  monitor_.RecordWrite(now_);
  RunUntil(3s);
  EXPECT_TRUE(candidates_.empty());
}

}  // namespace
}  // namespace hulmesh
