#include "control/registry/job.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

// A job of clients 10 and 11 on ranks 0 and 1, which has failed call 0 and committed call 1.
class JobTest : public testing::Test {
 protected:
  JobTest() {
    AttachClient(10, 0, "v1");
    AttachClient(11, 1, "v1");
    DecideCall(Failure{FailureCode::kJoin, "join"});
    job_.ApplyEntry(JobStarted{job_.id, "v1"}, 5);
    DecideCall(std::nullopt);
  }

  static MachineRanges MakeRanks(MachineId rank) {
    return MachineRanges(MachineSet(std::span(&rank, 1)));
  }

  void AttachClient(ClientId client, MachineId rank, std::string model_id,
                    bool is_joining = false) {
    job_.ApplyEntry(ClientAttached{.client = {.id = client, .model_id = std::move(model_id)},
                                   .owned_ranks = MakeRanks(rank),
                                   .connected_ranks = MakeRanks(rank),
                                   .is_joining = is_joining,
                                   .next_index = job_.next_index});
  }

  void DecideCall(std::optional<Failure> failure) {
    job_.ApplyEntry(
        CallDecided{{.call = {job_.id, job_.next_index}, .failure = std::move(failure)}});
  }

  Job job_{.id = 1, .ranks = {{0}, {1}}};
};

TEST_F(JobTest, KeepsRunningWhenAClientAttachesAgainWithItsModelId) {
  AttachClient(10, 0, "v1");
  EXPECT_TRUE(job_.is_running);
}

TEST_F(JobTest, IsSuspendedByANewModelIdWithoutAFailureToNotice) {
  const std::uint32_t version = job_.version;
  AttachClient(10, 0, "v2");
  EXPECT_FALSE(job_.is_running);
  EXPECT_NE(job_.version, version);
  EXPECT_TRUE(job_.IsNoticed(0, 0));
  EXPECT_FALSE(job_.NeedsStepFailed());
  EXPECT_EQ(job_.FindClient(10)->description.model_id, "v2");
}

TEST_F(JobTest, AdvancesItsStartIndexOnlyAfterAFailure) {
  AttachClient(10, 0, "v2");
  job_.ApplyEntry(JobStarted{job_.id, "v2"}, 9);
  EXPECT_EQ(job_.start.value().index, 1);
  EXPECT_EQ(job_.start.value().position, 9);
  DecideCall(Failure{FailureCode::kRejected, "rejected"});
  AttachClient(10, 0, "v3");
  EXPECT_FALSE(job_.IsNoticed(0, 0));
  job_.ApplyEntry(JobStarted{job_.id, "v3"}, 12);
  EXPECT_EQ(job_.start.value().index, 3);
}

TEST_F(JobTest, KeepsALostRankInTheCallsThatItHasCompleted) {
  job_.ApplyEntry(RanksLost{.ranks = MakeRanks(1), .end_index = 4});
  EXPECT_TRUE(job_.IsInCall(1, 3));
  EXPECT_FALSE(job_.IsInCall(1, 4));
  job_.EvictRanks(MachineSet::MakeFull(1));
  EXPECT_FALSE(job_.IsInCall(1, 2));
}

TEST_F(JobTest, ActivatesAJoinerOnlyAtTheStartAfterItsAnnouncement) {
  AttachClient(12, 1, "v1", /*is_joining=*/true);
  EXPECT_EQ(job_.FindClient(11), nullptr);
  DecideCall(Failure{FailureCode::kTimeout, "timeout"});
  job_.ApplyEntry(JobStarted{job_.id, "v1"}, 9);
  EXPECT_TRUE(job_.HasUnannouncedJoin());
  DecideCall(job_.MakeJoinFailure());
  EXPECT_FALSE(job_.IsNoticed(/*error_end_index=*/4, /*failed_end_index=*/0));
  job_.ApplyEntry(JobStarted{job_.id, "v1"}, 12);
  EXPECT_FALSE(job_.IsInCall(1, 3));
  EXPECT_TRUE(job_.IsInCall(1, 4));
}

}  // namespace
}  // namespace hulmesh
