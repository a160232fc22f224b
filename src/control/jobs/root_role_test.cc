#include "control/jobs/root_role.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/jobs/wait_diagnosis.h"
#include "protocol/limits.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using ::testing::HasSubstr;

constexpr std::uint64_t kGroup = 77;
constexpr int kMachineCount = 4;

MachineSet MakeSet(const std::vector<MachineId>& machines) { return MachineSet(machines); }

// Drives the root's decisions with the messages that nodes would send, and applies its entries.
class RootRoleTest : public ::testing::Test {
 protected:
  RootRoleTest() {
    config_.topology = MakeTorus({kMachineCount, 1, 1});
    config_.expert_mode = ExpertMode::kClient;
    config_.placement = MakeDefaultPlacement(config_.topology, config_.expert_count, 1);
    registry_.placements.BindConfig(config_);
    BeginEpoch({0, 1, 2, 3});
  }

  void BeginEpoch(const std::vector<MachineId>& members) {
    EpochRecord record{.epoch = registry_.epoch + 1};
    record.machines = std::vector<MemberRecord>(kMachineCount);
    for (const MachineId machine : members) record.machines.Set(machine, {1});
    registry_.ApplyEntry(record);
    root_.emplace(config_, registry_, outbox_, now_);
  }

  // Records entries until the root has no more, and returns the outcomes among them.
  std::vector<Outcome> RecordEntries() {
    std::vector<Outcome> outcomes;
    for (auto entries = root_->ProposeEntries(); !entries.empty();
         entries = root_->ProposeEntries()) {
      for (const LogEntry& entry : entries) {
        registry_.ApplyEntry(Decode<LogEntry>(Encode(entry)));
        if (const auto* decided = std::get_if<CallDecided>(&entry))
          outcomes.push_back(decided->outcome);
      }
    }
    return outcomes;
  }

  static Attach MakeAttach(ClientId client, MachineId rank) {
    const MachineRanges ranks(MakeSet({rank}));
    return {.attach_number = 1,
            .client{.id = client,
                    .process = fmt::format("process {}", client),
                    .model_id = "model",
                    .serves_experts = true},
            .group = kGroup,
            .world = MachineRanges(MakeSet({0, 1})),
            .owned_ranks = ranks,
            .connected_ranks = ranks};
  }

  static Attach MakeReturn(ClientId client, MachineId rank, JobId job, CallIndex next_index) {
    Attach attach = MakeAttach(client, rank);
    attach.attach_number = 2;
    attach.job = job;
    attach.next_index = next_index;
    attach.connect_position = UINT64_MAX;
    return attach;
  }

  AttachReply SendAttach(const Attach& attach) {
    root_->HandleMessage(0, AttachRequest{1, attach});
    RecordEntries();
    return std::get<AttachResponse>(std::exchange(outbox_.to_machines, {}).at(0).second).reply;
  }

  // Returns the job of clients 10 and 11 on ranks 0 and 1, after its first commit.
  JobId StartJob() {
    const JobId job = SendAttach(MakeAttach(10, 0)).job;
    EXPECT_EQ(SendAttach(MakeAttach(11, 1)).job, job);
    SendReport(job, ReportKind::kSubmitted);
    EXPECT_TRUE(SendReport(job, ReportKind::kFinished).at(0).IsCommitted());
    return job;
  }

  [[nodiscard]] const Job& GetJob(JobId job) { return registry_.jobs.GetJob(job); }

  CallReport MakeReport(JobId job, CallIndex index, ReportKind kind) {
    return {{job, index}, GetJob(job).version, kind, GetJob(job).GetCallRanks(index), CallShape{}};
  }

  std::vector<Outcome> SendReport(JobId job, ReportKind kind) {
    root_->HandleMessage(0, MakeReport(job, GetJob(job).next_index, kind));
    return RecordEntries();
  }

  std::vector<Outcome> RequestFailure(JobId job, CallIndex index, Failure failure,
                                      bool follows_open_dispatch = false) {
    root_->HandleMessage(
        0, FailureRequest{
               {job, index}, GetJob(job).version, 0, std::move(failure), follows_open_dispatch});
    return RecordEntries();
  }

  std::vector<Outcome> DetachRank(JobId job, MachineId rank, CallIndex end_index,
                                  CallIndex used_end_index) {
    const JobRank& record = *GetJob(job).FindRank(rank);
    root_->HandleMessage(rank, RankDetachment{job, record.client, record.attach_number, end_index,
                                              used_end_index, true});
    return RecordEntries();
  }

  ClusterConfig config_;
  Registry registry_;
  JobOutbox outbox_;
  Time now_{};
  std::optional<RootRole> root_;
};

TEST_F(RootRoleTest, AwaitsARankThatHasNotConnected) {
  const JobId job = SendAttach(MakeAttach(10, 0)).job;
  EXPECT_EQ(GetJob(job).GetCallRanks(0), MakeSet({0, 1}));
  EXPECT_FALSE(GetJob(job).is_running);
}

TEST_F(RootRoleTest, CommitsAllReadyCallsInOneBatchAndInOrder) {
  const JobId job = StartJob();
  for (const CallIndex index : {3, 2})
    root_->HandleMessage(0, MakeReport(job, index, ReportKind::kFinished));
  EXPECT_TRUE(root_->ProposeEntries().empty());
  root_->HandleMessage(0, MakeReport(job, 1, ReportKind::kFinished));
  const std::vector<LogEntry> entries = root_->ProposeEntries();
  ASSERT_EQ(entries.size(), 3);
  EXPECT_EQ(std::get<CallDecided>(entries[2]).outcome.call.index, 3);
  EXPECT_EQ(std::get<CallDecided>(entries[2]).outcome.step, 3);
}

class DelayedCommitTest : public RootRoleTest {
 protected:
  DelayedCommitTest() {
    for (const CallIndex index : {1, 2}) {
      CallReport report = MakeReport(job_, index, ReportKind::kFinished);
      report.allows_delay = true;
      root_->HandleMessage(0, report);
      EXPECT_TRUE(RecordEntries().empty());
      now_ += kMaxCommitDelay / 4;
    }
  }

  const JobId job_ = StartJob();
};

TEST_F(DelayedCommitTest, CommitsAllFinishedCallsAfterTheDelayOfTheFirst) {
  now_ = root_->GetCalls().GetNextDeadline();
  EXPECT_EQ(now_, kMaxCommitDelay);
  EXPECT_EQ(root_->ProposeEntries().size(), 2);
}

TEST_F(DelayedCommitTest, RequestsOneSyncWhenCallersWait) {
  for (const MachineId rank : {0, 1})
    root_->HandleMessage(rank, CommitRequest{{job_, 3}, GetJob(job_).version});
  ASSERT_EQ(outbox_.to_members.size(), 1);
  EXPECT_EQ(std::get<SyncRequest>(outbox_.to_members[0]).call.index, 3);
  EXPECT_EQ(RecordEntries().size(), 2);
  CallReport report = MakeReport(job_, 3, ReportKind::kFinished);
  report.allows_delay = true;  // The client has told only one of its nodes.
  root_->HandleMessage(0, report);
  EXPECT_EQ(RecordEntries().size(), 1);
}

TEST_F(DelayedCommitTest, WaitsForTheLastAwaitedCallAsLongAsACommitTakes) {
  const auto finish_call = [&](CallIndex index) {
    CallReport report = MakeReport(job_, index, ReportKind::kFinished);
    report.allows_delay = true;
    root_->HandleMessage(0, report);
  };
  now_ = kMaxCommitDelay;
  for (const LogEntry& entry : root_->ProposeEntries()) registry_.ApplyEntry(entry);
  now_ += kMaxCommitDelay / 2;
  finish_call(3);
  root_->HandleMessage(0, CommitRequest{{job_, 4}, GetJob(job_).version});
  EXPECT_TRUE(root_->ProposeEntries().empty());
  EXPECT_EQ(root_->GetCalls().GetNextDeadline(), now_ + kMaxCommitDelay / 2);
  finish_call(4);
  EXPECT_EQ(root_->ProposeEntries().size(), 2);
}

TEST_F(DelayedCommitTest, EndsTheDelayForALaterCallThatAllowsNone) {
  root_->HandleMessage(0, MakeReport(job_, 3, ReportKind::kFinished));
  EXPECT_EQ(RecordEntries().size(), 3);
}

TEST_F(DelayedCommitTest, EndsTheDelayForALaterFailure) {
  EXPECT_EQ(RequestFailure(job_, 3, {FailureCode::kRejected, "invalid"}).size(), 3);
}

TEST_F(RootRoleTest, GivesARestartedGroupANewJobWhileAnOldCallIsOpen) {
  const JobId old_job = StartJob();
  DetachRank(old_job, 0, 2, 2);
  DetachRank(old_job, 1, 1, 1);
  const AttachReply reply = SendAttach(MakeAttach(20, 0));
  EXPECT_EQ(reply.status, AttachStatus::kActive);
  EXPECT_NE(reply.job, old_job);
  EXPECT_EQ(SendReport(old_job, ReportKind::kFinished).at(0).ranks.ToSet(), MakeSet({0}));
  EXPECT_EQ(registry_.jobs.FindJob(old_job), nullptr);
  EXPECT_EQ(GetJob(reply.job).next_index, 0);
}

TEST_F(RootRoleTest, MovesAJoinerToANewJobWhenTheLastOldClientLeaves) {
  const JobId old_job = StartJob();
  DetachRank(old_job, 0, 1, 1);
  EXPECT_EQ(SendAttach(MakeAttach(20, 0)).status, AttachStatus::kJoining);
  EXPECT_TRUE(DetachRank(old_job, 1, 1, 1).empty());
  const Job& job = *registry_.jobs.FindCurrentJob(kGroup);
  EXPECT_NE(job.id, old_job);
  EXPECT_EQ(job.GetRanks(RankStatus::kActive), MakeSet({0}));
  EXPECT_EQ(job.GetRanks(RankStatus::kAwaited), MakeSet({1}));
}

TEST_F(RootRoleTest, StartsAJoinerAfterOneFailureThatOnlyStepFailedNotices) {
  const JobId job = StartJob();
  DetachRank(job, 1, 1, 1);
  SendAttach(MakeAttach(21, 1));
  EXPECT_EQ(RequestFailure(job, 1, GetJob(job).MakeJoinFailure()).size(), 1);
  EXPECT_FALSE(GetJob(job).IsNoticed(2, 0));
  EXPECT_TRUE(GetJob(job).IsNoticed(2, 2));
  EXPECT_TRUE(SendReport(job, ReportKind::kSubmitted).empty());
  EXPECT_EQ(GetJob(job).FindRank(1)->begin_index, 2);
  EXPECT_EQ(GetJob(job).GetCallRanks(2), MakeSet({0, 1}));
}

TEST_F(RootRoleTest, StartsAJoinerAfterEveryCallThatItsNodeHasUsed) {
  const JobId job = StartJob();
  DetachRank(job, 1, 1, 4);
  SendAttach(MakeAttach(21, 1));
  EXPECT_EQ(RequestFailure(job, 1, GetJob(job).MakeJoinFailure()).size(), 3);
  EXPECT_EQ(GetJob(job).failure.value().index, 1);
}

TEST_F(RootRoleTest, FailsUnnoticedCallsWithTheFirstFailure) {
  const JobId job = StartJob();
  RequestFailure(job, 1, {FailureCode::kRejected, "bad layer"});
  root_->HandleMessage(1, UnnoticedCall{{job, 4}, GetJob(job).version});
  const std::vector<Outcome> outcomes = RecordEntries();
  ASSERT_EQ(outcomes.size(), 3);
  EXPECT_EQ(outcomes[2].failure.value().message, "bad layer");
  EXPECT_TRUE(GetJob(job).IsNoticed(2, 0));
}

TEST_F(RootRoleTest, RecordsARejectionBehindAnOpenDispatchAtOnce) {
  const JobId job = StartJob();
  EXPECT_TRUE(RequestFailure(job, 2, {FailureCode::kRejected, "bad id"}, true).empty());
  EXPECT_NE(GetJob(job).FindRejection(2), nullptr);
  BeginEpoch({0, 1, 2});
  const std::vector<Outcome> outcomes = SendReport(job, ReportKind::kFinished);
  ASSERT_EQ(outcomes.size(), 2);
  EXPECT_TRUE(outcomes[0].IsCommitted());
  EXPECT_EQ(outcomes[1].failure.value().message, "bad id");
}

TEST_F(RootRoleTest, IgnoresAReportFromBeforeTheLossOfARank) {
  const JobId job = StartJob();
  const CallReport report = MakeReport(job, 1, ReportKind::kFinished);
  DetachRank(job, 1, 1, 1);
  root_->HandleMessage(0, report);
  EXPECT_TRUE(RecordEntries().empty());
}

TEST_F(RootRoleTest, ReadmitsAnEvictedClientSilentlyOnlyIfItMissedNothing) {
  const JobId job = StartJob();
  BeginEpoch({0, 2, 3});
  BeginEpoch({0, 1, 2, 3});
  EXPECT_EQ(SendAttach(MakeReturn(11, 1, job, 1)).status, AttachStatus::kActive);
  BeginEpoch({0, 2, 3});
  SendReport(job, ReportKind::kFinished);
  BeginEpoch({0, 1, 2, 3});
  Attach attach = MakeReturn(11, 1, job, 2);
  attach.attach_number = 3;
  EXPECT_EQ(SendAttach(attach).status, AttachStatus::kJoining);
  EXPECT_EQ(SendAttach(attach).status, AttachStatus::kJoining);
}

TEST_F(RootRoleTest, RejectsAReplacedClientAndNamesItsSuccessor) {
  const JobId job = StartJob();
  SendAttach(MakeAttach(21, 1));
  Attach attach = MakeReturn(11, 1, job, 1);
  EXPECT_EQ(SendAttach(attach).status, AttachStatus::kRejected);
  attach.connect_position = 0;
  EXPECT_THAT(SendAttach(attach).error, HasSubstr("process 21"));
}

TEST_F(RootRoleTest, FailsTheFirstCallIfTheClientsHaveDifferentModels) {
  Attach first = MakeAttach(10, 0);
  Attach second = MakeAttach(11, 1);
  first.client.model_id = "alpha";
  second.client.model_id = "beta";
  const JobId job = SendAttach(first).job;
  SendAttach(second);
  EXPECT_THAT(SendReport(job, ReportKind::kSubmitted).at(0).failure.value().message,
              ::testing::AllOf(HasSubstr("'alpha'"), HasSubstr("'beta'")));
}

TEST_F(RootRoleTest, StartsNoJobOfTwoWorkersWithoutModelId) {
  JobId job = 0;
  for (const MachineId rank : {0, 1}) {
    Attach attach = MakeAttach(10 + rank, rank);
    attach.client.model_id.clear();
    job = SendAttach(attach).job;
  }
  const Failure failure = SendReport(job, ReportKind::kSubmitted).at(0).failure.value();
  EXPECT_EQ(failure.code, FailureCode::kModelMismatch);
  EXPECT_THAT(failure.message, HasSubstr("pass the same model_id"));
}

TEST_F(RootRoleTest, FailsAStepThatHasOnlyOneMachineLeft) {
  const JobId job = StartJob();
  BeginEpoch({0});
  EXPECT_EQ(SendReport(job, ReportKind::kFinished).at(0).failure.value().code,
            FailureCode::kTooFewMachines);
}

TEST_F(RootRoleTest, NamesTheLateWorkerAndNotTheRanksThatWaitForIt) {
  const JobId job = StartJob();
  const std::uint32_t version = GetJob(job).version;
  root_->HandleMessage(0, InquiryRequest{{job, 1}, version, InquiryReason::kExpired, 1000});
  for (MachineId machine = 0; machine < kMachineCount; ++machine) {
    EXPECT_TRUE(RecordEntries().empty());
    root_->HandleMessage(machine,
                         CallProgress{{job, 1},
                                      version,
                                      machine < 2 ? CallPhase::kRunning : CallPhase::kNotSubmitted,
                                      std::nullopt,
                                      machine == 3});
  }
  EXPECT_EQ(RecordEntries().at(0).failure.value().message,
            "timeout: the workers of ranks [3] have not replied");
}

class SlowInquiryTest : public RootRoleTest {
 protected:
  // Returns the number of inquiries in a minute after a rank has reported a call of that age.
  int CountInquiries(Duration answer_time) {
    const JobId job = StartJob();
    const std::uint32_t version = GetJob(job).version;
    outbox_ = {};
    root_->HandleMessage(0, InquiryRequest{{job, 1}, version, InquiryReason::kSlow, 1000, 60'000});
    int inquiry_count = 0;
    for (const Time end_time = now_ + std::chrono::minutes(1); now_ < end_time;) {
      now_ += std::chrono::milliseconds(10);
      EXPECT_TRUE(RecordEntries().empty());
      if (std::exchange(outbox_.to_members, {}).empty()) continue;
      ++inquiry_count;
      for (int count = 0; count < kAnswerCount; ++count) {
        now_ += answer_time / kAnswerCount;
        root_->HandleMessage(count % kMachineCount, CallProgress{{job, 1}, version});
      }
    }
    return inquiry_count;
  }

  static constexpr int kAnswerCount = 100;
};

TEST_F(SlowInquiryTest, RootRepeatsThemUntilTheNextReportIsDue) {
  EXPECT_EQ(CountInquiries(std::chrono::milliseconds(10)), 20);
}

TEST_F(SlowInquiryTest, AnswersTakeAFifthOfASlowLinksTime) {
  EXPECT_EQ(CountInquiries(std::chrono::seconds(2)), 6);
}

TEST_F(SlowInquiryTest, ManyJobsTakeTurnsWithABoundedNumberOfAnswers) {
  constexpr int kJobCount = 200;
  for (int index = 0; index < kJobCount; ++index) {
    Attach attach = MakeAttach(100 + index, 0);
    attach.group += index;
    attach.client.serves_experts = false;
    SendAttach(attach);
  }
  ASSERT_EQ(std::ranges::distance(registry_.jobs.GetJobs()), kJobCount);
  outbox_ = {};
  for (const Job& job : registry_.jobs.GetJobs()) {
    root_->HandleMessage(
        0, InquiryRequest{{job.id, 0}, job.version, InquiryReason::kSlow, 1'000'000, 60'000});
  }
  std::vector<JobId> inquired_jobs;
  for (int round = 0; round < 100 && std::ssize(inquired_jobs) < kJobCount; ++round) {
    now_ += std::chrono::seconds(1);
    EXPECT_TRUE(RecordEntries().empty());
    const std::vector broadcasts = std::exchange(outbox_.to_members, {});
    EXPECT_LE(broadcasts.size() * kMachineCount, 256);
    for (const Broadcast::Content& content : broadcasts) {
      const auto& inquiry = std::get<Inquiry>(content);
      inquired_jobs.push_back(inquiry.call.job);
      for (MachineId machine = 0; machine < kMachineCount; ++machine)
        root_->HandleMessage(machine, CallProgress{inquiry.call, inquiry.version});
    }
  }
  inquired_jobs.resize(kJobCount);
  EXPECT_EQ(std::set(inquired_jobs.begin(), inquired_jobs.end()).size(), kJobCount);
}

TEST_F(RootRoleTest, KeepsTheCodeOfAJoinOrOwnerChangeUntilTheJobResumes) {
  const JobId job = StartJob();
  for (const FailureCode code : {FailureCode::kOwnerChange, FailureCode::kJoin}) {
    const CallIndex index = GetJob(job).next_index;
    RequestFailure(job, index, {code, "the first cause"});
    EXPECT_FALSE(GetJob(job).HasTimedOut());
    root_->HandleMessage(
        0, InquiryRequest{{job, index + 1}, GetJob(job).version, InquiryReason::kExpired});
    const Failure failure = RecordEntries().at(0).failure.value();
    EXPECT_EQ(failure.code, code);
    EXPECT_THAT(failure.message, HasSubstr("timeout"));
    EXPECT_TRUE(GetJob(job).HasTimedOut());
    EXPECT_FALSE(GetJob(job).IsNoticed(index + 2, 0));
  }
  SendReport(job, ReportKind::kSubmitted);
  const Failure rejection{FailureCode::kRejected, "invalid"};
  EXPECT_EQ(RequestFailure(job, GetJob(job).next_index, rejection).at(0).failure, rejection);
}

TEST_F(RootRoleTest, AbandonsTheLaterCallsOfEachReplacedClientUntilTheOutcomesExpire) {
  const JobId job = StartJob();
  for (const ClientId client : {21, 31}) {
    SendAttach(MakeAttach(client, 1));
    RequestFailure(job, GetJob(job).next_index, GetJob(job).MakeJoinFailure());
    SendReport(job, ReportKind::kSubmitted);
    SendReport(job, ReportKind::kFinished);
  }
  for (const MachineId rank : {0, 1}) DetachRank(job, rank, 0, 0);
  const AbandonedCalls& abandoned = registry_.jobs.abandoned_calls;
  registry_.ApplyEntry(ServingTimeAdvanced{630'000});
  EXPECT_FALSE(abandoned.HasJobEndedBefore({job, 4}));
  EXPECT_TRUE(abandoned.HasJobEndedBefore({job, 5}));
  registry_.ApplyEntry(ServingTimeAdvanced{630'000});
  EXPECT_FALSE(abandoned.HasJobEndedBefore({job, 5}));
  EXPECT_FALSE(abandoned.IsReplacedBefore({job, 0}, 11));
  EXPECT_TRUE(abandoned.IsReplacedBefore({job, 1}, 11));
  EXPECT_FALSE(abandoned.IsReplacedBefore({job, 2}, 21));
  EXPECT_TRUE(abandoned.IsReplacedBefore({job, 3}, 21));
  EXPECT_FALSE(abandoned.IsReplacedBefore({job, 4}, 31));
  registry_.ApplyEntry(RetentionAdvanced{5});
  registry_.ApplyEntry(ServingTimeAdvanced{1});
  EXPECT_FALSE(abandoned.IsReplaced(job, 11));
  EXPECT_EQ(abandoned.GetForgottenEndStep(), 5);
}

TEST_F(RootRoleTest, ReadmitsAClientWithALongQueueOfCalls) {
  Attach attach = MakeAttach(10, 0);
  attach.world = attach.owned_ranks;
  attach.job = SendAttach(attach).job;
  attach.attach_number = 2;
  attach.used_end_index = 10 * kMaxOpenCallCount;
  EXPECT_EQ(SendAttach(attach).status, AttachStatus::kActive);
}

TEST_F(RootRoleTest, LetsAnEvictedClientEnterTheNextJobUnlessItsRankHasAnOwner) {
  const JobId job = StartJob();
  BeginEpoch({0, 2, 3});
  DetachRank(job, 0, 1, 1);
  EXPECT_NE(SendAttach(MakeAttach(20, 0)).job, job);
  BeginEpoch({0, 1, 2, 3});
  EXPECT_EQ(SendAttach(MakeReturn(11, 1, job, 1)).status, AttachStatus::kJobEnded);
  SendAttach(MakeAttach(21, 1));
  EXPECT_EQ(SendAttach(MakeReturn(11, 1, job, 1)).status, AttachStatus::kRejected);
}

TEST_F(RootRoleTest, FailsAPolledCallOnlyIfAClientIsPaused) {
  const JobId job = StartJob();
  const std::uint32_t version = GetJob(job).version;
  for (const bool is_paused : {false, true}) {
    root_->HandleMessage(0, InquiryRequest{{job, 1}, version, InquiryReason::kPolled, 1000});
    for (MachineId machine = 0; machine < kMachineCount; ++machine) {
      CallProgress progress{{job, 1}, version, CallPhase::kNotCombined};
      progress.is_client_paused = is_paused && machine == 1;
      root_->HandleMessage(machine, progress);
    }
    ASSERT_EQ(RecordEntries().size(), is_paused ? 1 : 0);
  }
  EXPECT_EQ(GetJob(job).failure.value().failure.code, FailureCode::kTimeout);
}

TEST_F(RootRoleTest, FailureOfAPolledCallNamesThePausedRank) {
  const JobId job = StartJob();
  const std::uint32_t version = GetJob(job).version;
  root_->HandleMessage(0, InquiryRequest{{job, 1}, version, InquiryReason::kPolled, 1000});
  for (MachineId machine = 0; machine < kMachineCount; ++machine) {
    CallProgress progress{
        {job, 1}, version, machine == 0 ? CallPhase::kRunning : CallPhase::kNotCombined};
    progress.is_client_paused = machine == 0;
    root_->HandleMessage(machine, progress);
  }
  ASSERT_EQ(RecordEntries().size(), 1);
  EXPECT_TRUE(GetJob(job).failure.value().failure.message.ends_with("ranks [0] are paused"));
}

TEST_F(RootRoleTest, AbandonsAQueriedCallOfALiveClientOnlyAfterTwoRoundsOfAllRanks) {
  const JobId job = StartJob();
  const std::uint32_t version = GetJob(job).version;
  const auto answer_inquiry = [&](MachineId machine, Duration delay) {
    root_->HandleMessage(machine, CallProgress{{job, 1}, version});
    now_ += delay;
    return RecordEntries();
  };
  root_->HandleMessage(0, InquiryRequest{{job, 1}, version, InquiryReason::kQueried, 1000});
  for (const bool is_last_round : {false, true}) {
    EXPECT_EQ(std::exchange(outbox_.to_members, {}).size(), 1);
    EXPECT_TRUE(answer_inquiry(0, std::chrono::seconds(10)).empty());
    ASSERT_EQ(answer_inquiry(1, {}).size(), is_last_round ? 1 : 0);
    now_ += std::chrono::seconds(2);
    EXPECT_TRUE(RecordEntries().empty());
  }
  EXPECT_EQ(GetJob(job).failure.value().failure.code, FailureCode::kAbandoned);
}

TEST_F(RootRoleTest, AdmitsTwoJobsForEachMachineOfTheLargestCluster) {
  Attach attach = MakeAttach(10, 0);
  attach.client.serves_experts = false;
  attach.world = attach.owned_ranks;
  for (attach.group = 1; attach.group <= 2 * kMaxMachineCount + 1; ++attach.group) {
    registry_.jobs.ApplyEntry(JobCreated{attach.group, attach.group, attach.world},
                              registry_.members);
  }
  BeginEpoch({0, 1, 2, 3});
  EXPECT_EQ(SendAttach(attach).status, AttachStatus::kActive);
}

TEST_F(RootRoleTest, RecordsARejectionBehindAnEqualOneAsItsConsequence) {
  const JobId job = StartJob();
  for (const CallIndex index : {2, 3})
    RequestFailure(job, index, {FailureCode::kRejected, "cancelled"}, true);
  EXPECT_EQ(SendReport(job, ReportKind::kFinished).size(), 3);
  EXPECT_EQ(GetJob(job).failure.value().index, 2);
}

TEST_F(RootRoleTest, AnnouncesAJoinWithTheFailureOfAnOwnerChange) {
  const JobId job = StartJob();
  DetachRank(job, 1, 1, 1);
  EXPECT_EQ(SendAttach(MakeAttach(12, 1)).status, AttachStatus::kJoining);
  const auto outcomes = RequestFailure(job, 1, {FailureCode::kOwnerChange, "replaced"});
  ASSERT_EQ(outcomes.size(), 1);
  EXPECT_EQ(outcomes[0].failure.value().code, FailureCode::kJoin);
  SendReport(job, ReportKind::kSubmitted);
  EXPECT_EQ(GetJob(job).GetCallRanks(2), MakeSet({0, 1}));
}

TEST(DiagnoseWaitTest, IgnoresTheLayerOfACallThatNeedsAJoin) {
  const MachineSet ranks = MakeSet({0, 1, 2});
  std::map<MachineId, CallProgress> answers = {
      {0, {.phase = CallPhase::kRunning, .shape = CallShape{.layer = 0}}},
      {1, {.phase = CallPhase::kRunning, .shape = CallShape{.layer = 1}}},
      {2, {}}};
  EXPECT_EQ(DiagnoseWait(ranks, ranks, answers).code, FailureCode::kMismatch);
  answers[1].needs_join = true;
  EXPECT_EQ(DiagnoseWait(ranks, ranks, answers).message, "ranks [2] have not submitted");
}

TEST_F(RootRoleTest, TellsAClientThatItsJobHasEndedAfterALateCopyOfItsFirstAttach) {
  const JobId old_job = StartJob();
  for (const MachineId rank : {0, 1}) DetachRank(old_job, rank, 1, 1);
  const JobId job = SendAttach(MakeAttach(12, 1)).job;
  EXPECT_EQ(SendAttach(MakeAttach(10, 0)).job, job);
  EXPECT_EQ(SendAttach(MakeReturn(10, 0, old_job, 1)).status, AttachStatus::kJobEnded);
  EXPECT_EQ(GetJob(job).GetCallRanks(0), MakeSet({1}));
  Attach attach = MakeReturn(10, 0, 0, 0);
  attach.attach_number = 3;
  EXPECT_EQ(SendAttach(attach).job, job);
  SendAttach(MakeReturn(10, 0, old_job, 1));
  EXPECT_EQ(GetJob(job).GetCallRanks(0), MakeSet({0, 1}));
}

TEST_F(RootRoleTest, ReadmitsALostJoinerAsAJoinerAlthoughItsOtherRankHasMissedNothing) {
  const auto make_attach = [](ClientId client, const std::vector<MachineId>& ranks) {
    Attach attach = MakeAttach(client, 0);
    attach.world = MachineRanges(MakeSet({0, 1, 2}));
    attach.owned_ranks = attach.connected_ranks = MachineRanges(MakeSet(ranks));
    return attach;
  };
  const JobId job = SendAttach(make_attach(10, {0})).job;
  SendAttach(make_attach(11, {1, 2}));
  SendReport(job, ReportKind::kSubmitted);
  for (const MachineId rank : {1, 2}) DetachRank(job, rank, 0, 0);
  Attach attach = make_attach(12, {1, 2});
  attach.connected_ranks = MachineRanges(MakeSet({1}));
  EXPECT_EQ(SendAttach(attach).status, AttachStatus::kJoining);
  DetachRank(job, 1, 0, 0);
  ++attach.attach_number;
  EXPECT_EQ(SendAttach(attach).status, AttachStatus::kJoining);
}

TEST_F(RootRoleTest, StartsAgainOnlyAtACallInWhichEachClientHasARank) {
  const auto make_attach = [](ClientId client, const std::vector<MachineId>& ranks) {
    Attach attach = MakeAttach(client, 0);
    attach.world = MachineRanges(MakeSet({0, 1, 2}));
    attach.owned_ranks = attach.connected_ranks = MachineRanges(MakeSet(ranks));
    return attach;
  };
  SendAttach(make_attach(10, {0}));
  Attach attach = make_attach(11, {1, 2});
  const JobId job = attach.job = SendAttach(attach).job;
  SendReport(job, ReportKind::kSubmitted);
  attach.next_index = 3;
  for (const MachineId rank : {1, 2}) {
    ++attach.attach_number;
    attach.connected_ranks = MachineRanges(MakeSet({rank}));
    EXPECT_EQ(SendAttach(attach).status, AttachStatus::kActive);
  }
  EXPECT_EQ(RequestFailure(job, 0, {FailureCode::kRejected, "invalid"}).size(), 3);
  EXPECT_EQ(GetJob(job).GetCallRanks(GetJob(job).next_index), MakeSet({0, 1, 2}));
}

}  // namespace
}  // namespace hulmesh
