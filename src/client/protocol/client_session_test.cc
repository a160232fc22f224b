#include "client/protocol/client_session.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "protocol/limits.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::ThrowsMessage;

constexpr ClientId kClient = 77;
constexpr ClusterId kCluster = 5;
constexpr JobId kJob = 3;
constexpr Epoch kEpoch = 2;
constexpr std::uint64_t kDigest = 1234;
constexpr StepId kFirstStep = 100;

// Plays the nodes of machines 0 to 3. The client's ranks start at 0.
class ClientSessionTest : public testing::Test, private SessionHost {
 protected:
  void CreateSession(int rank_count, int world_size, int window = 8) {
    SessionOptions options{.client = {.id = kClient},
                           .group = 9,
                           .ranks = MachineSet::MakeFull(rank_count).ToVector(),
                           .world = MachineSet::MakeFull(world_size),
                           .local_machines = {0, 1, 2, 3},
                           .window = window,
                           .is_durable = is_durable_};
    world_ = options.world;
    sent_.resize(rank_count + 1);
    session_.emplace(std::move(options), static_cast<SessionHost&>(*this));
    Advance(0s);
  }
  void ConnectSession(int rank_count, int world_size, int window = 8) {
    CreateSession(rank_count, world_size, window);
    for (int rank = 0; rank < rank_count; ++rank) Deliver(rank, Welcome{kCluster});
    AnswerAttach(AttachStatus::kActive);
    ASSERT_TRUE(session_->IsConnected());
  }
  // Returns the request.
  Attach AnswerAttach(AttachStatus status, JobId job = kJob) {
    std::vector<Attach> requests;
    for (std::size_t rank = 0; rank + 1 < sent_.size(); ++rank) {
      for (const Attach& request : TakeSent<Attach>(rank)) requests.push_back(request);
    }
    const Attach request = requests.at(requests.size() - 1);
    attach_number_ = request.attach_number;
    const std::vector<MachineId> ranks = request.connected_ranks.ToSet().ToVector();
    Deliver(ranks.front(), AttachReply{attach_number_, status, job, "", epoch_});
    for (const MachineId rank :
         status == AttachStatus::kJobEnded ? std::vector<MachineId>() : ranks) {
      const bool is_active = status == AttachStatus::kActive;
      Deliver(rank,
              RankState{job, attach_number_, is_active ? RankStatus::kActive : RankStatus::kJoining,
                        request.next_index});
    }
    return request;
  }
  void RestartNode(int rank) {
    session_->HandleConnectionClosed(rank, "", now_);
    Advance(50ms);
    Deliver(rank, Welcome{kCluster});
  }
  void KillNode(MachineId rank) {
    dead_machines_.insert(rank);
    session_->HandleConnectionClosed(rank, "", now_);
    Advance(0s);
  }

  CallPointer AddCall(CallDescription description = {}) {
    auto call = std::make_shared<ClientCall>();
    if (description.timeout == 0s) description.timeout = 60s;
    call->description = std::move(description);
    session_->AddCall(call, now_);
    Advance(0s);
    return call;
  }
  void DeliverRows(int rank, const CallPointer& call, Epoch epoch = kEpoch) {
    session_->HandleRowsComplete(*call, rank, kDigest, /*has_tokens=*/true);
    Deliver(rank, Sealed{call->id.value().index, epoch, kDigest});
  }
  void Commit(std::size_t connection, CallIndex index,
              const std::vector<MachineId>& lost_ranks = {}) {
    Deliver(connection, OutcomeNotice{{kFirstStep + index,
                                       {kJob, index},
                                       kEpoch,
                                       0,
                                       std::nullopt,
                                       MachineRanges(world_ - MachineSet(lost_ranks))}});
  }
  void Fail(CallIndex index, FailureCode code = FailureCode::kTimeout) {
    Deliver(0, OutcomeNotice{
                   {kFirstStep + index, {kJob, index}, kEpoch, 0, Failure{code, "the cause"}}});
  }
  // Does what a caller's wait does.
  void ThrowError(const CallPointer& call) {
    ASSERT_TRUE(call->error);
    session_->RecordErrorDelivery(call);
    Advance(0s);
    std::rethrow_exception(call->error);
  }
  void Synchronize() {
    const std::exception_ptr error = session_->Synchronize(0).error;
    Advance(0s);
    if (error) std::rethrow_exception(error);
  }

  template <typename Message>
  void Deliver(std::size_t connection, const Message& message) {
    const Bytes bytes = EncodeClientMessage(message);
    ByteView input = bytes;
    session_->HandleMessage(connection, TakeClientMessage(input).value(), now_);
    Advance(0s);
  }
  void Advance(Duration duration) {
    const Time end = now_ + duration;
    for (Time time = session_->Poll(now_); time <= end; time = session_->Poll(now_)) {
      now_ = std::max(now_, time);
    }
    now_ = end;
  }
  template <typename Message>
  std::vector<Message> TakeSent(std::size_t connection) {
    std::vector<Message> messages;
    std::erase_if(sent_.at(connection), [&](const auto& entry) {
      if (entry.first == Message::kType) messages.push_back(Decode<Message>(entry.second));
      return entry.first == Message::kType;
    });
    return messages;
  }
  std::vector<CallIndex> TakeSubmittedIndexes(int rank) {
    std::vector<CallIndex> indexes;
    for (const Submit& submit : TakeSent<Submit>(rank)) indexes.push_back(submit.index);
    return indexes;
  }
  std::vector<CallIndex> TakeUnresolvedEndIndexes() {
    std::vector<CallIndex> indexes;
    for (const Submit& submit : TakeSent<Submit>(0)) indexes.push_back(submit.unresolved_end_index);
    return indexes;
  }

  Time now_ = 1000s;
  MachineSet world_;
  std::uint32_t attach_number_ = 0;
  Epoch epoch_ = 0;
  std::set<MachineId> dead_machines_;
  std::vector<std::size_t> fetched_ranks_;
  bool is_durable_ = true;
  std::optional<ClientSession> session_;

 private:
  bool OpenConnection(std::size_t /*connection*/, MachineId machine) override {
    return !dead_machines_.contains(machine);
  }
  void CloseConnection(std::size_t /*connection*/) override {}
  void SendMessage(std::size_t connection, Bytes bytes) override {
    ByteView input = bytes;
    while (const auto message = TakeClientMessage(input)) {
      sent_[connection].emplace_back(message->type,
                                     Bytes(message->body.begin(), message->body.end()));
    }
  }
  void SendHeartbeat(std::size_t connection) override {
    SendMessage(connection, EncodeClientMessage(Heartbeat{}));
  }
  void SendSubmit(const CallPointer& /*call*/, std::size_t rank_index, Submit submit) override {
    SendMessage(rank_index, EncodeClientMessage(submit));
  }
  void FetchResults(const CallPointer& /*call*/, std::size_t rank_index) override {
    fetched_ranks_.push_back(rank_index);
  }
  void HandleCallChanged(const CallPointer& /*call*/) override {}
  void HandleCallRetired(const CallPointer& /*call*/) override {}

  std::vector<std::vector<std::pair<ClientMessageType, Bytes>>> sent_;
};

bool IsAcknowledged(const CallPointer& call) { return call->is_complete && !call->error; }

TEST_F(ClientSessionTest, HasOutputsBeforeOutcomeAndSendsReceiptOnlyAfterIt) {
  ConnectSession(2, 2);
  const CallPointer call = AddCall();
  DeliverRows(0, call);
  EXPECT_FALSE(call->has_outputs);
  DeliverRows(1, call);
  EXPECT_TRUE(call->has_outputs);
  Advance(100ms);
  EXPECT_FALSE(call->is_complete);
  EXPECT_THAT(TakeSent<ResultsReceived>(1), IsEmpty());
  Commit(0, 0);
  EXPECT_TRUE(IsAcknowledged(call));
  Advance(100ms);
  EXPECT_EQ(TakeSent<ResultsReceived>(1).at(0).step, kFirstStep);
}

TEST_F(ClientSessionTest, GivesIdleRankNoOutputsBeforeItsCallRuns) {
  ConnectSession(1, 2);
  const CallPointer call = AddCall();
  session_->HandleRowsComplete(*call, 0, 0, /*has_tokens=*/false);
  Advance(100ms);
  EXPECT_FALSE(call->has_outputs);
  Deliver(0, Sealed{0, kEpoch, 0});
  EXPECT_TRUE(call->has_outputs);
}

TEST_F(ClientSessionTest, LimitsCallsInFlightByCountAndCompletesThemInOrder) {
  ConnectSession(1, 1, /*window=*/2);
  const std::array calls = {AddCall(), AddCall(), AddCall()};
  EXPECT_THAT(TakeSubmittedIndexes(0), ElementsAre(0, 1));
  DeliverRows(0, calls[0]);
  DeliverRows(0, calls[1]);
  Commit(0, 1);
  EXPECT_FALSE(calls[1]->is_complete);
  Commit(0, 0);
  EXPECT_TRUE(IsAcknowledged(calls[1]));
  EXPECT_THAT(TakeSubmittedIndexes(0), ElementsAre(2));
}

TEST_F(ClientSessionTest, AllowsDelayOfPipelinedCallsUntilTheCallerOrTheWindowWaits) {
  ConnectSession(2, 2, /*window=*/3);
  AddCall();
  session_->AwaitAcknowledgements();
  EXPECT_THAT(TakeSent<AwaitOutcomes>(0), IsEmpty());
  AddCall();
  session_->AwaitAcknowledgements();
  EXPECT_THAT(TakeSent<AwaitOutcomes>(0), SizeIs(1));
  AddCall();
  AddCall();
  EXPECT_THAT(TakeSent<AwaitOutcomes>(0), SizeIs(1));
  const auto allows_delay = [](bool value) { return testing::Field(&Submit::allows_delay, value); };
  EXPECT_THAT(TakeSent<Submit>(0),
              ElementsAre(allows_delay(false), allows_delay(true), allows_delay(true)));
  EXPECT_THAT(TakeSent<Submit>(1),
              ElementsAre(allows_delay(false), allows_delay(true), allows_delay(true)));
  EXPECT_THAT(TakeSent<AwaitOutcomes>(1), IsEmpty());
}

TEST_F(ClientSessionTest, LimitsBytesInFlightUnlessAnOpenDispatchWouldBlockForever) {
  ConnectSession(1, 1);
  const CallPointer first = AddCall({.byte_count = 2 * kWindowBytes});
  AddCall({.is_two_call = true, .byte_count = kWindowBytes});
  AddCall({.is_two_call = true, .byte_count = kWindowBytes});
  EXPECT_THAT(TakeSubmittedIndexes(0), ElementsAre(0));
  DeliverRows(0, first);
  Commit(0, 0);
  EXPECT_THAT(TakeSubmittedIndexes(0), ElementsAre(1, 2));
}

TEST_F(ClientSessionTest, CountsFailureAsNoticedOnlyWhenItReachesTheCaller) {
  ConnectSession(1, 2);
  const CallPointer failed = AddCall();
  Fail(0);
  AddCall();
  EXPECT_TRUE(session_->FindUnreportedFailure());
  EXPECT_THAT([&] { ThrowError(failed); }, ThrowsMessage<StepFailed>("step 100 failed: the cause"));
  Fail(1);
  EXPECT_FALSE(session_->FindUnreportedFailure());
  AddCall();
  const std::vector<Submit> submits = TakeSent<Submit>(0);
  EXPECT_EQ(submits.at(1).error_end_index, 0U);
  EXPECT_EQ(submits.at(2).error_end_index, 1U);
  EXPECT_EQ(submits.at(2).failed_end_index, 1U);
}

TEST_F(ClientSessionTest, CancelsCallAtTimeoutWhichIsNoStepFailed) {
  ConnectSession(1, 2);
  const CallPointer call = AddCall({.timeout = 500ms});
  EXPECT_EQ(TakeSent<Submit>(0).at(0).timeout_milliseconds, 400U);
  Advance(500ms);
  EXPECT_THROW(ThrowError(call), OutcomeUnknown);
  EXPECT_THAT(TakeSent<Cancel>(0), SizeIs(1));
  AddCall();
  const Submit unresolved = TakeSent<Submit>(0).at(0);
  EXPECT_EQ(unresolved.error_end_index, 0U);
  EXPECT_EQ(unresolved.unresolved_end_index, 1U);
  Fail(0);
  session_->RecordOutcomeDelivery(call->outcome.value());
  AddCall();
  const Submit next = TakeSent<Submit>(0).at(0);
  EXPECT_EQ(next.error_end_index, 1U);
  EXPECT_EQ(next.failed_end_index, 0U);
}

TEST_F(ClientSessionTest, UsesUpNumbersOfRejectedAndCancelledCallsInSharedWorld) {
  ConnectSession(1, 2, /*window=*/1);
  AddCall();
  session_->CancelCall(AddCall(), "was cancelled");
  AddCall({.rejection = "bad rows"});
  const std::vector<Submit> submits = TakeSent<Submit>(0);
  ASSERT_THAT(submits, SizeIs(3));
  EXPECT_THAT(submits[1].rejection, HasSubstr("was cancelled"));
  EXPECT_EQ(submits[2].rejection, "bad rows");
  EXPECT_EQ(submits[2].index, 2U);
}

TEST_F(ClientSessionTest, GivesRejectedCallNoNumberWithoutPeers) {
  ConnectSession(1, 1);
  AddCall({.rejection = "bad rows"});
  AddCall();
  EXPECT_THAT(TakeSubmittedIndexes(0), ElementsAre(0));
}

TEST_F(ClientSessionTest, SynchronizeThrowsOnceAndContinuesAtTheNextStart) {
  ConnectSession(1, 2);
  AddCall();
  AddCall();
  Fail(0);
  Fail(1);
  EXPECT_THROW(std::rethrow_exception(session_->Synchronize(0).error), StepFailed);
  EXPECT_NO_THROW(Synchronize());
  EXPECT_EQ(TakeSent<Skip>(0).at(0).next_index, 2U);
  std::ignore = TakeSent<Submit>(0);
  const CallPointer call = AddCall();
  Deliver(0, RankState{kJob, attach_number_, RankStatus::kActive, 0, /*start_index=*/0});
  EXPECT_FALSE(call->id);
  Deliver(0, RankState{kJob, attach_number_, RankStatus::kActive, 0, /*start_index=*/5});
  const Submit submit = TakeSent<Submit>(0).at(0);
  EXPECT_EQ(submit.index, 5U);
  EXPECT_EQ(submit.failed_end_index, 5U);
}

TEST_F(ClientSessionTest, SynchronizeSkipsAlthoughEarlierCommitRetiresAfterTheFailure) {
  ConnectSession(1, 2);
  const CallPointer committed = AddCall();
  AddCall({.rejection = "bad rows"});
  Commit(0, 0);
  Fail(1, FailureCode::kRejected);
  session_->HandleFetchReply(*committed, 0, {.digest = kDigest, .client = kClient}, kDigest);
  Advance(0s);
  EXPECT_NO_THROW(Synchronize());
  EXPECT_THAT(TakeSent<Skip>(0), SizeIs(1));
}

TEST_F(ClientSessionTest, FailsEveryCallOfJoinerUntilItsCallerHasNoticedTheJoin) {
  CreateSession(1, 2);
  Deliver(0, Welcome{kCluster});
  AnswerAttach(AttachStatus::kJoining);
  EXPECT_TRUE(session_->IsConnected());
  const CallPointer first = AddCall();
  EXPECT_FALSE(first->is_complete);
  const JoinFailure join{kFirstStep, "a process joined"};
  Deliver(0, RankState{kJob, attach_number_, RankStatus::kActive, 7, 7, join});
  const CallPointer second = AddCall();
  EXPECT_TRUE(first->error);
  EXPECT_THAT([&] { ThrowError(second); }, ThrowsMessage<StepFailed>(HasSubstr("joined")));
  Deliver(0, RankState{kJob, attach_number_, RankStatus::kActive, 7, 7, join});
  EXPECT_FALSE(AddCall()->is_complete);
  EXPECT_THAT(TakeSubmittedIndexes(0), ElementsAre(7));
}

TEST_F(ClientSessionTest, StartsAtZeroWithoutFailureWhenNewJobTakesOverJoiner) {
  CreateSession(1, 2);
  Deliver(0, Welcome{kCluster});
  AnswerAttach(AttachStatus::kJoining);
  const CallPointer call = AddCall();
  Deliver(0, RankState{kJob + 1, attach_number_, RankStatus::kActive});
  EXPECT_EQ(call->id, (CallId{kJob + 1, 0}));
  EXPECT_THAT(TakeSubmittedIndexes(0), ElementsAre(0));
}

TEST_F(ClientSessionTest, SendsWaitingCallAfterReturnWithoutMissedCalls) {
  ConnectSession(1, 2);
  KillNode(0);
  AddCall();
  dead_machines_.clear();
  RestartNode(0);
  const Attach request = AnswerAttach(AttachStatus::kActive);
  EXPECT_EQ(request.job, kJob);
  EXPECT_EQ(request.next_index, 0U);
  EXPECT_EQ(request.used_end_index, 1U);
  EXPECT_THAT(TakeSubmittedIndexes(0), ElementsAre(0));
}

TEST_F(ClientSessionTest, NeverResubmitsAndEndsStaleCallsWithRankLost) {
  ConnectSession(1, 2);
  const CallPointer sent = AddCall();
  KillNode(0);
  const CallPointer unsent = AddCall();
  dead_machines_.clear();
  RestartNode(0);
  AnswerAttach(AttachStatus::kJoining);
  EXPECT_THROW(ThrowError(unsent), RankLost);
  EXPECT_FALSE(TakeSent<OutcomeQuery>(0).at(0).forces_outcome);
  Commit(0, 0, /*lost_ranks=*/{0});
  EXPECT_THROW(ThrowError(sent), RankLost);
  EXPECT_THAT(TakeSubmittedIndexes(0), ElementsAre(0));
}

TEST_F(ClientSessionTest, GoesOnWithoutPausedRankAndAttachesItAgain) {
  ConnectSession(2, 2);
  const CallPointer first = AddCall();
  DeliverRows(0, first);
  Commit(0, 0, /*lost_ranks=*/{1});
  EXPECT_TRUE(IsAcknowledged(first));
  const CallPointer second = AddCall();
  DeliverRows(0, second);
  EXPECT_TRUE(second->has_outputs);
  EXPECT_FALSE(second->HasRows(1));
  Deliver(1, RankState{kJob, attach_number_, RankStatus::kLost});
  AddCall();
  EXPECT_THAT(TakeSubmittedIndexes(0), ElementsAre(0, 1));
  EXPECT_EQ(AnswerAttach(AttachStatus::kActive).next_index, 2U);
  EXPECT_THAT(TakeSubmittedIndexes(1), ElementsAre(0, 2));
}

TEST_F(ClientSessionTest, IgnoresStaleStateOfEvictedRankWhileJoining) {
  ConnectSession(2, 3);
  const CallPointer first = AddCall();
  DeliverRows(0, first);
  Commit(0, 0, /*lost_ranks=*/{1});
  RestartNode(0);
  AnswerAttach(AttachStatus::kJoining);
  const CallPointer second = AddCall();
  EXPECT_FALSE(second->id || second->is_complete);
}

TEST_F(ClientSessionTest, RepeatsAttachOnAnotherConnectionWhenNodeIsSilent) {
  CreateSession(2, 2);
  Deliver(0, Welcome{kCluster});
  Deliver(1, Welcome{kCluster});
  const Attach request = TakeSent<Attach>(1).at(0);
  Advance(600ms);
  EXPECT_EQ(Encode(TakeSent<Attach>(0).at(0)), Encode(request));
}

TEST_F(ClientSessionTest, FetchesWhenSealIsOfAnotherEpochAndChecksTheClient) {
  ConnectSession(1, 1);
  const std::array calls = {AddCall(), AddCall()};
  for (const CallPointer& call : calls) DeliverRows(0, call, kEpoch - 1);
  Commit(0, 0);
  EXPECT_THAT(fetched_ranks_, ElementsAre(0));
  EXPECT_FALSE(calls[0]->is_complete);
  session_->HandleFetchReply(*calls[0], 0, {.digest = kDigest, .client = kClient}, kDigest);
  Commit(0, 1);
  EXPECT_TRUE(IsAcknowledged(calls[0]));
  session_->HandleFetchReply(*calls[1], 0, {.digest = kDigest, .client = kClient + 1}, kDigest);
  Advance(0s);
  EXPECT_THAT([&] { ThrowError(calls[1]); }, ThrowsMessage<ClientRejected>(HasSubstr("replaced")));
  EXPECT_THROW(ThrowError(AddCall()), ClientRejected);
}

TEST_F(ClientSessionTest, AsksAnotherNodeWithoutForcingWhenOwnNodeIsSilent) {
  ConnectSession(1, 2);
  const CallPointer call = AddCall();
  Advance(1100ms);
  EXPECT_EQ(TakeSent<Hello>(1).at(0).cluster, kCluster);
  Deliver(1, Welcome{kCluster});
  EXPECT_FALSE(TakeSent<OutcomeQuery>(1).at(0).forces_outcome);
  Commit(1, 0, /*lost_ranks=*/{0});
  EXPECT_TRUE(IsAcknowledged(call));
  EXPECT_FALSE(call->HasRows(0));
}

TEST_F(ClientSessionTest, ForcesOutcomeWithoutPeersOnceItsSilentNodeIsEvicted) {
  ConnectSession(1, 1);
  AddCall();
  Advance(1100ms);
  Deliver(1, Welcome{kCluster});
  EXPECT_FALSE(TakeSent<OutcomeQuery>(1).at(0).forces_outcome);
  const std::uint64_t request_id = TakeSent<StatusRequest>(1).at(0).request_id;
  Deliver(1, StatusReply{request_id, {.members = MachineSet::MakeFull(4) - world_}});
  EXPECT_TRUE(TakeSent<OutcomeQuery>(1).at(0).forces_outcome);
}

TEST_F(ClientSessionTest, StartsNewJobWhenItsOwnHasEnded) {
  ConnectSession(1, 1);
  session_->CancelCall(AddCall(), "was cancelled");
  Fail(0, FailureCode::kRejected);
  RestartNode(0);
  AnswerAttach(AttachStatus::kJobEnded, 0);
  const CallPointer call = AddCall();
  EXPECT_EQ(AnswerAttach(AttachStatus::kActive, kJob + 1).job, 0U);
  EXPECT_EQ(call->id, (CallId{kJob + 1, 0}));
  EXPECT_EQ(TakeSent<Submit>(0).at(1).error_end_index, 0U);
}

TEST_F(ClientSessionTest, RejectsNodeOfAnotherCluster) {
  ConnectSession(1, 1);
  session_->HandleConnectionClosed(0, "", now_);
  Advance(50ms);
  Deliver(0, Welcome{kCluster + 1});
  EXPECT_THAT([&] { ThrowError(AddCall()); }, ThrowsMessage<ClientRejected>(HasSubstr("cluster")));
}

TEST_F(ClientSessionTest, HasNoTimeoutBetweenDispatchAndCombine) {
  ConnectSession(1, 2);
  const CallPointer call = AddCall({.is_two_call = true, .timeout = 1s});
  Deliver(0, DispatchComplete{0});
  EXPECT_TRUE(call->is_dispatched);
  Advance(10s);
  EXPECT_FALSE(call->is_complete);
  EXPECT_GE(TakeSent<Heartbeat>(0).size(), 10s / kClientHeartbeatInterval);
  session_->CombineCall(*call, 1s, now_);
  EXPECT_EQ(TakeSent<Combine>(0).at(0).timeout_milliseconds, 800U);
  Advance(1s);
  EXPECT_THROW(ThrowError(call), OutcomeUnknown);
}

TEST_F(ClientSessionTest, FailsRejectedDispatchWhileEarlierOneIsOpen) {
  ConnectSession(1, 2);
  const CallPointer first = AddCall({.is_two_call = true});
  Deliver(0, DispatchComplete{0});
  const CallPointer second = AddCall({.is_two_call = true});
  Deliver(0, RejectionNotice{{kJob, 1}, {FailureCode::kMismatch, "labels differ", 4}});
  EXPECT_THAT([&] { ThrowError(second); },
              testing::Throws<StepFailed>(testing::Property(&StepFailed::GetMinimumLabel, 4)));
  EXPECT_FALSE(first->is_complete);
}

TEST_F(ClientSessionTest, DoesNotReportFailureOfUncombinedDispatchOnClose) {
  ConnectSession(1, 2);
  AddCall({.is_two_call = true});
  Deliver(0, DispatchComplete{0});
  Fail(0);
  EXPECT_FALSE(session_->FindUnreportedFailure());
}

TEST_F(ClientSessionTest, EndsDispatchWithoutRankWhoseMachineWasEvicted) {
  ConnectSession(2, 2);
  const CallPointer call = AddCall({.is_two_call = true});
  Deliver(0, DispatchComplete{0});
  Advance(300ms);
  EXPECT_FALSE(call->is_dispatched);
  Deliver(0, StatusReply{TakeSent<StatusRequest>(0).at(0).request_id,
                         {.members = MachineSet::MakeFull(1)}});
  EXPECT_TRUE(call->is_dispatched);
}

TEST_F(ClientSessionTest, IgnoresAnEvictionThatPrecedesTheAttachment) {
  epoch_ = 3;
  ConnectSession(2, 2);
  const CallPointer call = AddCall({.is_two_call = true});
  Deliver(0, DispatchComplete{0});
  Advance(300ms);
  const std::uint64_t request_id = TakeSent<StatusRequest>(0).at(0).request_id;
  Deliver(0, StatusReply{request_id, {.epoch = 2, .members = MachineSet::MakeFull(1)}});
  EXPECT_FALSE(call->is_dispatched);
  Deliver(0, StatusReply{request_id, {.epoch = 4, .members = MachineSet::MakeFull(1)}});
  EXPECT_TRUE(call->is_dispatched);
}

TEST_F(ClientSessionTest, EndsDispatchThatAllRanksHaveLostOnceOneTakesPartInTheNextCall) {
  ConnectSession(2, 3);
  KillNode(1);
  const CallPointer lost = AddCall({.is_two_call = true});
  dead_machines_.clear();
  RestartNode(1);
  KillNode(0);
  EXPECT_FALSE(lost->is_dispatched);
  AnswerAttach(AttachStatus::kActive);
  ASSERT_TRUE(lost->is_dispatched);
  AddCall({.is_two_call = true});
  EXPECT_THAT(TakeSubmittedIndexes(1), ElementsAre(1));
  session_->CombineCall(*lost, 1s, now_);
  Advance(0s);
  EXPECT_FALSE(lost->has_outputs);
  Commit(1, 0, /*lost_ranks=*/{0, 1});
  EXPECT_TRUE(lost->is_complete);
  EXPECT_FALSE(lost->HasRows(0) || lost->HasRows(1));
}

TEST_F(ClientSessionTest, IsUnavailableAtOnceWhenNoNodeAcceptsConnections) {
  dead_machines_ = {0, 1};
  CreateSession(2, 2);
  EXPECT_THROW(std::rethrow_exception(session_->GetFatalError()), Unavailable);
}

TEST_F(ClientSessionTest, SynchronizeThrowsFailedStepBehindCallThatTimedOutAndCommitted) {
  ConnectSession(1, 1);
  AddCall({.timeout = 1s});
  AddCall({.timeout = 1s});
  Advance(1s);
  Commit(0, 0);
  Fail(1);
  EXPECT_THAT([&] { Synchronize(); }, ThrowsMessage<StepFailed>("step 101 failed: the cause"));
  EXPECT_NO_THROW(Synchronize());
}

TEST_F(ClientSessionTest, SynchronizeThrowsEachOutcomeUnknownOnce) {
  ConnectSession(1, 1);
  AddCall({.timeout = 1s});
  AddCall({.timeout = 1s});
  Advance(1s);
  Commit(0, 0);
  Commit(0, 1);
  EXPECT_THAT([&] { Synchronize(); }, ThrowsMessage<OutcomeUnknown>(HasSubstr("call 0")));
  EXPECT_THAT([&] { Synchronize(); }, ThrowsMessage<OutcomeUnknown>(HasSubstr("call 1")));
  EXPECT_NO_THROW(Synchronize());
}

// Call 0 has had its early outputs. The caller learns of its failure through call 1, and restarts.
class RepeatedPassTest : public ClientSessionTest {
 protected:
  RepeatedPassTest() {
    ConnectSession(1, 2);
    DeliverRows(0, AddCall());
    Fail(0);
  }
  void RepeatPass() {
    const CallPointer call = AddCall();
    DeliverRows(0, call);
    Commit(0, call->id.value().index);
  }
};

TEST_F(RepeatedPassTest, ThrowsNoOldFailureAfterStepFailed) {
  const CallPointer call = AddCall();
  Fail(1);
  EXPECT_THROW(ThrowError(call), StepFailed);
  RepeatPass();
  EXPECT_NO_THROW(Synchronize());
  EXPECT_FALSE(session_->FindUnreportedFailure());
}

TEST_F(RepeatedPassTest, ThrowsNoOldFailureAfterResolvedOutcomeUnknown) {
  const CallPointer call = AddCall({.timeout = 1s});
  Advance(1s);
  EXPECT_THROW(ThrowError(call), OutcomeUnknown);
  Fail(1);
  session_->RecordOutcomeDelivery(call->outcome.value());
  RepeatPass();
  EXPECT_NO_THROW(Synchronize());
  EXPECT_FALSE(session_->FindUnreportedFailure());
}

TEST_F(RepeatedPassTest, LeavesOldFailureToCloseAfterOwnRejection) {
  AddCall({.rejection = "bad rows"});
  Fail(1, FailureCode::kRejected);
  RepeatPass();
  EXPECT_NO_THROW(Synchronize());
  EXPECT_THAT([&] { std::rethrow_exception(session_->FindUnreportedFailure()); },
              ThrowsMessage<StepFailed>(HasSubstr("step 100")));
}

TEST_F(RepeatedPassTest, ThrowsFailureThatTheCallerHasOnlyLookedUp) {
  session_->RecordOutcomeDelivery({kFirstStep, {kJob, 0}, kEpoch, 0, Failure{}});
  EXPECT_THROW(Synchronize(), StepFailed);
}

TEST_F(RepeatedPassTest, ThrowsJoinThatFollowsTheDeliveredFailure) {
  const CallPointer call = AddCall();
  AddCall();
  Fail(1);
  Fail(2, FailureCode::kJoin);
  EXPECT_THROW(ThrowError(call), StepFailed);
  EXPECT_THAT([&] { Synchronize(); }, testing::Throws<StepFailed>(testing::Property(
                                          &StepFailed::GetKind, FailureKind::kJoin)));
}

TEST_F(ClientSessionTest, ReportsNewFailureWithTheTextOfAnOldOneThatIsReadLater) {
  ConnectSession(1, 2);
  const std::array old_calls = {AddCall(), AddCall()};
  Fail(0);
  Fail(1);
  EXPECT_THROW(ThrowError(old_calls[0]), StepFailed);
  DeliverRows(0, AddCall());
  Fail(2);
  EXPECT_THROW(ThrowError(old_calls[1]), StepFailed);
  ASSERT_TRUE(session_->FindUnreportedFailure());
  EXPECT_THAT([&] { std::rethrow_exception(session_->FindUnreportedFailure()); },
              ThrowsMessage<StepFailed>("step 102 failed: the cause"));
}

TEST_F(ClientSessionTest, SynchronizeThrowsFailureOfDiscardedDispatch) {
  ConnectSession(1, 2);
  const CallPointer call = AddCall({.is_two_call = true});
  Deliver(0, DispatchComplete{0});
  session_->DiscardCall(*call);
  Fail(0);
  EXPECT_THROW(Synchronize(), StepFailed);
}

TEST_F(ClientSessionTest, CountsNoJoinAsNoticedAfterEarlyRejectionOfLaterCall) {
  ConnectSession(1, 2);
  AddCall({.is_two_call = true});
  const CallPointer rejected = AddCall({.is_two_call = true});
  Deliver(0, RejectionNotice{{kJob, 1}, {FailureCode::kRejected, "bad rows"}});
  EXPECT_THROW(ThrowError(rejected), StepFailed);
  AddCall();
  const Submit submit = TakeSent<Submit>(0).at(2);
  EXPECT_EQ(submit.error_end_index, 2U);
  EXPECT_EQ(submit.failed_end_index, 0U);
}

TEST_F(ClientSessionTest, FlagsCallsAfterOutcomeUnknownUntilItIsResolved) {
  ConnectSession(1, 2);
  const CallPointer call = AddCall({.timeout = 1s});
  Advance(1s);
  AddCall();
  EXPECT_THROW(ThrowError(call), OutcomeUnknown);
  AddCall();
  Commit(0, 0);
  session_->RecordOutcomeDelivery(call->outcome.value());
  EXPECT_THROW(ThrowError(call), OutcomeUnknown);
  AddCall();
  EXPECT_THAT(TakeUnresolvedEndIndexes(), ElementsAre(0, 0, 1, 0));
}

TEST_F(ClientSessionTest, FlagsCallsAfterTimeoutOfSynchronizeUntilAnotherOneReturns) {
  ConnectSession(1, 2);
  const std::array calls = {AddCall(), AddCall()};
  const std::uint64_t last_serial = session_->BeginSynchronize(1s, now_);
  EXPECT_EQ(session_->HandleSynchronizeTimeout(last_serial).GetTicket().index, 0U);
  AddCall();
  for (const CallPointer& call : calls) {
    DeliverRows(0, call);
    Commit(0, call->id.value().index);
  }
  ASSERT_TRUE(session_->CanSynchronize(last_serial));
  EXPECT_FALSE(session_->Synchronize(last_serial).error);
  AddCall();
  EXPECT_THAT(TakeUnresolvedEndIndexes(), ElementsAre(0, 0, 2, 0));
}

// Call 0 has failed, and the caller has synchronized.
class SkippingSessionTest : public ClientSessionTest {
 protected:
  SkippingSessionTest() {
    ConnectSession(1, 2);
    AddCall();
    Fail(0);
    EXPECT_THROW(Synchronize(), StepFailed);
    EXPECT_FALSE(TakeSent<Skip>(0).at(0).has_call);
    std::ignore = TakeSent<Submit>(0);
  }
  void StartJob(CallIndex index) {
    Deliver(0, RankState{kJob, attach_number_, RankStatus::kActive, 0, index});
  }
};

TEST_F(SkippingSessionTest, ResolvesTicketOfCallThatGetsItsIndexLater) {
  const CallPointer call = AddCall();
  const StepTicket ticket = session_->MakeTicket(*call);
  EXPECT_EQ(session_->FindCall(ticket), call);
  EXPECT_TRUE(session_->IsQueued(*call));
  StartJob(5);
  DeliverRows(0, call);
  Commit(0, 5);
  EXPECT_EQ(session_->GetCallId(ticket), (CallId{kJob, 5}));
}

TEST_F(SkippingSessionTest, TellsItsNodesOfTheWaitingCallAndGivesItTimeAfterALateStart) {
  AddCall({.timeout = 5s});
  AddCall({.timeout = 5s});
  Advance(4500ms);
  const std::vector<Skip> skips = TakeSent<Skip>(0);
  ASSERT_THAT(skips, SizeIs(1));
  EXPECT_TRUE(skips[0].has_call);
  EXPECT_EQ(skips[0].timeout_milliseconds, 4000U);
  StartJob(2);
  EXPECT_EQ(TakeSent<Submit>(0).at(0).timeout_milliseconds, 400U);
}

TEST_F(SkippingSessionTest, DropsExpiredCallsOnSynchronizeAndThenDemandsAJoin) {
  AddCall({.timeout = 1s});
  const std::uint64_t last_serial = session_->BeginSynchronize(60s, now_);
  EXPECT_FALSE(session_->CanSynchronize(last_serial));
  Advance(1s);
  ASSERT_TRUE(session_->CanSynchronize(last_serial));
  EXPECT_THROW(Synchronize(), StepFailed);
  EXPECT_FALSE(TakeSent<Skip>(0).back().has_call);
  const CallPointer call = AddCall();
  StartJob(2);
  Fail(2, FailureCode::kJoin);
  EXPECT_THROW(ThrowError(call), StepFailed);
  AddCall();
  EXPECT_THAT(TakeSent<Submit>(0), ElementsAre(testing::Field(&Submit::needs_join, true),
                                               testing::Field(&Submit::needs_join, false)));
}

TEST_F(SkippingSessionTest, KeepsThePositionOfARejection) {
  AddCall({.rejection = "bad rows"});
  Advance(100s);
  EXPECT_FALSE(session_->CanSynchronize(session_->BeginSynchronize(60s, now_)));
  StartJob(2);
  EXPECT_EQ(TakeSent<Submit>(0).at(0).rejection, "bad rows");
}

// Call 0 is a dispatch whose handle the caller has dropped.
class DiscardedDispatchTest : public ClientSessionTest {
 protected:
  DiscardedDispatchTest() {
    ConnectSession(1, 2);
    const CallPointer call =
        AddCall({.is_two_call = true, .timeout = 10s, .byte_count = kWindowBytes});
    Deliver(0, DispatchComplete{0});
    session_->DiscardCall(*call);
    Advance(100s);
  }
};

TEST_F(DiscardedDispatchTest, GetsATimeoutWhenALaterCallIsAboutToExpire) {
  AddCall({.timeout = 5s});
  Advance(3900ms);
  EXPECT_THAT(TakeSent<Combine>(0), IsEmpty());
  Advance(1s);
  const Combine combine = TakeSent<Combine>(0).at(0);
  EXPECT_EQ(combine.index, 0U);
  EXPECT_EQ(combine.timeout_milliseconds, 250U);
}

TEST_F(DiscardedDispatchTest, GetsAtLeastItsOwnTimeoutFromSynchronize) {
  const auto poll_for = [&](int second_count) {
    for (int count = 0; count < second_count; ++count) {
      std::ignore = session_->BeginSynchronize(0s, now_);
      Advance(1s);
    }
  };
  poll_for(7);
  EXPECT_THAT(TakeSent<Combine>(0), IsEmpty());
  poll_for(2);
  EXPECT_THAT(TakeSent<Combine>(0), SizeIs(1));
}

TEST_F(DiscardedDispatchTest, GetsNoTimeoutFromASynchronizeThatHasEnded) {
  std::ignore = session_->BeginSynchronize(1s, now_);
  Advance(100s);
  std::ignore = session_->BeginSynchronize(100s, now_);
  Advance(97s);
  EXPECT_THAT(TakeSent<Combine>(0), IsEmpty());
  Advance(2s);
  EXPECT_THAT(TakeSent<Combine>(0), SizeIs(1));
}

TEST_F(DiscardedDispatchTest, LetsALaterDispatchExceedTheBytesOfTheWindowAndStayOpen) {
  AddCall({.is_two_call = true, .timeout = 5s, .byte_count = kWindowBytes});
  EXPECT_THAT(TakeSubmittedIndexes(0), ElementsAre(0, 1));
  Deliver(0, DispatchComplete{1});
  Advance(100s);
  EXPECT_THAT(TakeSent<Combine>(0), IsEmpty());
}

TEST_F(DiscardedDispatchTest, IsNotCancelledByClosing) {
  session_->Leave();
  EXPECT_THAT(TakeSent<Cancel>(0), IsEmpty());
  EXPECT_THAT(TakeSent<Leave>(0), SizeIs(1));
}

TEST_F(ClientSessionTest, GivesOutputsWithoutDeadRankBehindAnOpenDispatch) {
  ConnectSession(2, 2);
  const std::array calls = {AddCall({.is_two_call = true}), AddCall({.is_two_call = true})};
  for (const CallIndex index : {0, 1}) {
    for (const int rank : {0, 1}) Deliver(rank, DispatchComplete{index});
  }
  KillNode(1);
  session_->CombineCall(*calls[1], 60s, now_);
  DeliverRows(0, calls[1]);
  ASSERT_TRUE(calls[1]->has_outputs);
  EXPECT_TRUE(calls[1]->HasRows(0));
  EXPECT_FALSE(calls[1]->HasRows(1));
  session_->CombineCall(*calls[0], 60s, now_);
  DeliverRows(0, calls[0]);
  Commit(0, 0, /*lost_ranks=*/{1});
  Commit(0, 1);
  EXPECT_THAT(fetched_ranks_, ElementsAre(1));
}

TEST_F(ClientSessionTest, GivesOutputsWithoutEvictedRankBehindADispatchThatAPeerMayHold) {
  ConnectSession(2, 3);
  const std::array calls = {AddCall({.is_two_call = true}), AddCall({.is_two_call = true})};
  for (const CallIndex index : {0, 1}) {
    for (const int rank : {0, 1}) Deliver(rank, DispatchComplete{index});
  }
  session_->DiscardCall(*calls[0]);
  session_->CombineCall(*calls[1], 60s, now_);
  DeliverRows(0, calls[1]);
  Advance(1100ms);
  const std::size_t spare = 2;
  Deliver(spare, Welcome{kCluster});
  const std::uint64_t request_id = TakeSent<StatusRequest>(spare).at(0).request_id;
  Deliver(spare, StatusReply{request_id, {.members = MachineSet(std::vector<MachineId>{0, 2, 3})}});
  ASSERT_TRUE(calls[1]->has_outputs);
  EXPECT_TRUE(calls[1]->HasRows(0));
  EXPECT_FALSE(calls[1]->HasRows(1));
}

TEST_F(ClientSessionTest, NumbersNoMoreCallsThanAJoinCanFail) {
  ConnectSession(1, 2);
  const CallPointer first = AddCall();
  for (std::size_t count = 1; count < kMaxOpenCallCount; ++count) AddCall();
  const CallPointer last = AddCall();
  EXPECT_FALSE(last->id);
  DeliverRows(0, first);
  Commit(0, 0);
  EXPECT_EQ(last->id, (CallId{kJob, kMaxOpenCallCount}));
}

TEST_F(ClientSessionTest, DemandsAJoinInTheJobThatFollowsItsOwn) {
  ConnectSession(1, 2);
  const CallPointer old_call = AddCall();
  RestartNode(0);
  AnswerAttach(AttachStatus::kJobEnded, 0);
  AnswerAttach(AttachStatus::kActive, kJob + 1);
  EXPECT_TRUE(TakeSent<OutcomeQuery>(0).back().forces_outcome);
  Deliver(0, CallAbandoned{{kJob, 0}});
  EXPECT_THROW(ThrowError(old_call), RankLost);
  AddCall();
  EXPECT_TRUE(TakeSent<Submit>(0).at(1).needs_join);
}

TEST_F(ClientSessionTest, NextCallNamesARejectionAsUnresolved) {
  ConnectSession(1, 2);
  AddCall({.rejection = "bad rows"});
  AddCall();
  EXPECT_THAT(TakeUnresolvedEndIndexes(), ElementsAre(0, 1));
}

// The outcome of call 0 expires while the client's only node restarts.
class ExpiredOutcomeTest : public ClientSessionTest {
 protected:
  ExpiredOutcomeTest() {
    ConnectSession(1, 2);
    session_->HandleConnectionClosed(0, "", now_);
    const CallPointer call = AddCall();
    Deliver(1, Welcome{kCluster});
    Deliver(1, OutcomeExpired{{kJob, 0}});
    EXPECT_THROW(ThrowError(call), RankLost);
    RestartNode(0);
  }
};

TEST_F(ExpiredOutcomeTest, NextCallDemandsAJoin) {
  AnswerAttach(AttachStatus::kActive);
  AddCall();
  EXPECT_TRUE(TakeSent<Submit>(0).at(0).needs_join);
}

TEST_F(ExpiredOutcomeTest, JoinerDemandsNoSecondJoin) {
  AnswerAttach(AttachStatus::kJoining);
  Deliver(0, RankState{kJob, attach_number_, RankStatus::kActive, 5, 5, JoinFailure{kFirstStep}});
  EXPECT_THROW(Synchronize(), StepFailed);
  AddCall();
  EXPECT_FALSE(TakeSent<Submit>(0).at(0).needs_join);
}

TEST_F(ClientSessionTest, SubmitsNoCallOfItsJobToARankOfTheNextOne) {
  ConnectSession(1, 2);
  Deliver(0, RankState{kJob + 1, attach_number_, RankStatus::kActive, 0});
  AddCall();
  EXPECT_THAT(TakeSent<Submit>(0), IsEmpty());
  EXPECT_EQ(AnswerAttach(AttachStatus::kJobEnded, 0).job, kJob);
  AnswerAttach(AttachStatus::kActive, kJob + 1);
  EXPECT_TRUE(TakeSent<Submit>(0).at(0).needs_join);
}

TEST_F(ClientSessionTest, CountsCancellationAsNoticedOnlyOnceTheCallerKnowsOfTheFailure) {
  ConnectSession(1, 2);
  const CallPointer call = AddCall();
  session_->CancelCall(call, "was cancelled");
  AddCall();
  Fail(0, FailureCode::kRejected);
  session_->RecordOutcomeDelivery(call->outcome.value());
  AddCall();
  const std::vector<Submit> submits = TakeSent<Submit>(0);
  EXPECT_EQ(submits.at(1).error_end_index, 0U);
  EXPECT_EQ(submits.at(2).error_end_index, 1U);
}

TEST_F(ClientSessionTest, SynchronizeThrowsFailureOfCancelledCallIfThePeersRestart) {
  ConnectSession(1, 2);
  session_->CancelCall(AddCall(), "was cancelled");
  Fail(0, FailureCode::kRejected);
  EXPECT_FALSE(session_->FindUnreportedFailure());
  EXPECT_THROW(Synchronize(), StepFailed);
}

TEST_F(ClientSessionTest, FlagsCallAfterOutcomeUnknownThatPrecedesAResolvedOne) {
  ConnectSession(1, 2);
  const std::array calls = {AddCall({.timeout = 1s}), AddCall({.timeout = 1s})};
  Advance(1s);
  Commit(0, 0);
  Commit(0, 1);
  session_->RecordOutcomeDelivery(calls[1]->outcome.value());
  EXPECT_THROW(ThrowError(calls[0]), OutcomeUnknown);
  AddCall();
  EXPECT_THAT(TakeUnresolvedEndIndexes(), ElementsAre(0, 0, 1));
}

TEST_F(ClientSessionTest, RestartsNoNonDurableJobWhileACallOfTheEarlierStartIsUndecided) {
  is_durable_ = false;
  ConnectSession(2, 2);
  const CallPointer failed_call = AddCall();
  session_->CancelCall(AddCall(), "was cancelled");
  const CallPointer late_call = AddCall();
  session_->HandleRowsComplete(*late_call, 0, kDigest, /*has_tokens=*/true);
  Deliver(0, CallEnded{.call = {kJob, 2}, .digest = kDigest});
  Deliver(0, CallEnded{{kJob, 0}, Failure{FailureCode::kModelMismatch}, 7});
  EXPECT_THROW(ThrowError(failed_call), StepFailed);
  AddCall();
  EXPECT_THAT(TakeSubmittedIndexes(0), testing::Not(testing::Contains(3)));

  session_->HandleRowsComplete(*late_call, 1, kDigest, /*has_tokens=*/true);
  Deliver(1, CallEnded{.call = {kJob, 2}, .digest = kDigest});
  EXPECT_TRUE(late_call->is_complete && !late_call->error);
  EXPECT_THAT(TakeSent<Submit>(0), ElementsAre(testing::Field(&Submit::min_start_position, 7)));
}

}  // namespace
}  // namespace hulmesh
