#include <gmock/gmock.h>

#include "control/exchange/test_cluster.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::Pair;
using testing::SizeIs;
using Result = TestMachine::Result;

constexpr CallId kCall{ExchangeCluster::kJob, 0};

class FlowControlTest : public testing::Test, public ExchangeCluster {
 public:
  static constexpr std::size_t kWindowTokenCount = 256;  // Of 16 MiB.

  FlowControlTest() {
    config.hidden_size = 32768;
    config.link_bytes_per_second = 0;
    config.compresses_rows = false;
  }

  [[nodiscard]] static Submit MakeBatch(std::size_t token_count, ExpertId second_expert,
                                        bool is_two_call = false) {
    std::vector<ExpertId> expert_ids;
    while (expert_ids.size() < 2 * token_count)
      expert_ids.insert(expert_ids.end(), {0, second_expert});
    return MakeSubmit(std::move(expert_ids), is_two_call);
  }
  void RemoveMemory(MachineId machine) {
    machines[machine].available_memory = 0;
    AdvanceTime(2 * MemoryAdmission::kCreditLifetime);
  }
  // Runs `action` and what follows from it while the link of machine 2 on `port` sends nothing.
  void RunWithStalledLink(Port port, const std::function<void()>& action) {
    runs_automatically = false;
    action();
    for (int count = 0; count < 10; ++count) {
      for (MachineId machine = 0; machine < kMachineCount; ++machine) PollMachine(machine);
      networks[0].DeliverFrames(MakeLinkId(2, port));
    }
    EXPECT_LT(networks[0].machines[2].transport->GetQueuedBytes(port),
              MemoryAdmission::kMinBufferBytes + 2 * config.GetResultRowBytes());
    runs_automatically = true;
    for (int count = 0; count < 100; ++count) AdvanceTime(200ms);
  }
  void AnswerAllRequests() {
    for (int count = 0; count < 200; ++count) {
      AnswerRequests({1, 3});
      AdvanceTime(200ms);
    }
  }
  void ExpectResults(CallIndex index, std::size_t token_count, float value) {
    EXPECT_THAT(machines[0].results[index], SizeIs(token_count));
    EXPECT_THAT(machines[0].results[index], Each(Pair(testing::_, Result{0, value})));
  }
};

TEST_F(FlowControlTest, CallsOfOneRankShareOneWindowOldestFirst) {
  constexpr CallIndex kCallCount = 8;
  constexpr std::size_t kTokenCount = 100;
  StartWorkers({1});
  for (CallIndex index = 0; index < kCallCount; ++index) {
    Submit submit = MakeBatch(kTokenCount, kNoExpert);
    submit.index = index;
    StartCall(0, submit);
  }
  ASSERT_EQ(machines[1].requests.size(), kWindowTokenCount * 3 / 2);
  EXPECT_EQ(machines[1].requests.back().message.call.index, 3);
  AnswerRequests({1});
  for (CallIndex index = 0; index < kCallCount; ++index) ExpectResults(index, kTokenCount, 1);
}

TEST_F(FlowControlTest, HostWithoutMemoryTakesFewRequestsAndRefusesNothing) {
  StartWorkers({1});
  RemoveMemory(1);
  StartCall(0, MakeBatch(50, kNoExpert));
  EXPECT_EQ(machines[1].requests.size(), 2);
  EXPECT_EQ(DescribeWait(0, kCall).machines_without_memory.ToString(), "[1]");
  AnswerAllRequests();
  ExpectResults(0, 50, 1);
}

TEST_F(FlowControlTest, ResultsOfAFastWorkerLeaveAFullOneItsWindow) {
  constexpr std::size_t kTokenCount = 160;
  StartWorkers({1, 3});
  machines[1].available_memory = 2 * MemoryAdmission::kBufferMarginBytes;  // For 64 requests.
  AdvanceTime(2 * MemoryAdmission::kCreditLifetime);
  Submit submit = MakeBatch(kTokenCount, kNoExpert);
  for (std::size_t index = 0; index < kTokenCount; index += 2) submit.expert_ids[2 * index] = 1;
  // The first rank fills the buffer, so the second gets only results of the fast worker at first.
  for (const MachineId rank : {0, 2}) StartCall(rank, submit);
  for (int call_count = 0; call_count < 3; ++call_count) {
    for (int count = 0; count < 250; ++count) {
      // The fast worker takes one row at a time.
      auto& requests = machines[3].requests;
      if (!requests.empty()) {
        const TestMachine::Request request = requests.back();
        requests.pop_back();
        SendReply(3, request);
      }
      AdvanceTime(2ms);
    }
    EXPECT_LE(machines[1].requests.size(), 64);
    for (const auto& request : std::exchange(machines[1].requests, {})) SendReply(1, request);
  }
  for (const MachineId rank : {0, 2}) EXPECT_THAT(machines[rank].results[0], SizeIs(kTokenCount));
}

// A relay's entry is much larger than such a row.
TEST_F(FlowControlTest, RelayWithoutMemoryOpensFewEntriesForTinyRows) {
  constexpr std::size_t kTokenCount = 2000;
  config.hidden_size = 4;
  config.policy = Policy::kStaticTree;
  StartWorkers({1, 3});
  RemoveMemory(1);
  StartCall(0, MakeBatch(kTokenCount, kNoExpert));
  EXPECT_LT(machines[1].GetOpenTokenCount(), 1024U);
  AnswerAllRequests();
  ExpectResults(0, kTokenCount, 1);
}

TEST_F(FlowControlTest, TwoCallStepFailsIfItsTermsFindTheirMemoryTaken) {
  for (const MachineId rank : {2, 4}) ApplyEntry(RanksLost{kJob, MakeRanges(rank)});
  for (const MachineId host : {1, 3}) StartCall(host, MakeSubmit({}, /*is_two_call=*/true));
  StartCall(0, MakeBatch(10, 1, /*is_two_call=*/true));
  for (TestMachine& machine : machines) machine.exchange->HandleBarrier(kCall);
  RunUntilIdle();
  RemoveMemory(3);
  AnswerAllRequests();
  const Failure failure = GetExchange(0).GetSourceState(kCall).failure.value();
  EXPECT_EQ(failure.code, FailureCode::kNoCapacity);
  EXPECT_THAT(failure.message, testing::MatchesRegex("machine=3 needs [0-9]+ .* has 0 bytes .*"));
  EXPECT_THAT(machines[0].results[0], SizeIs(0));
}

TEST_F(FlowControlTest, HostWithoutMemoryTakesTheTokensOfFewCalls) {
  constexpr CallIndex kCallCount = 600;
  config.hidden_size = 4;
  StartWorkers({1});
  RemoveMemory(1);
  for (CallIndex index = 0; index < kCallCount; ++index) {
    Submit submit = MakeBatch(1, kNoExpert);
    submit.index = index;
    StartCall(0, submit);
  }
  EXPECT_LT(machines[1].requests.size(), kCallCount / 2);
  for (int count = 0; count < 3; ++count) AnswerAllRequests();
  for (CallIndex index = 0; index < kCallCount; ++index) ExpectResults(index, 1, 1);
}

TEST_F(FlowControlTest, TwoCallStepHasNoWindowWithoutDrops) {
  for (const MachineId rank : {2, 4}) ApplyEntry(RanksLost{kJob, MakeRanges(rank)});
  runs_automatically = false;
  StartCall(0, MakeBatch(2 * kWindowTokenCount, kNoExpert, /*is_two_call=*/true));
  for (int count = 0; count < 100; ++count) PollMachine(0);
  EXPECT_EQ(machines[0].GetOpenTokenCount(), 2 * kWindowTokenCount);
}

TEST_F(FlowControlTest, SumsWhoseTokensAreLostDisplaceNoSumOfALaterEpoch) {
  config.policy = Policy::kStaticTree;  // Machine 1 then adds the terms of machine 3 to its own.
  StartWorkers({1, 3});
  StartCall(0, MakeBatch(50, 1));
  AnswerRequests({1});
  ASSERT_GT(machines[1].GetOpenTokenCount(), 4);
  RemoveMemory(1);
  GetExchange(0).SetLinks({{{MakeLinkId(1, 0), registry.epoch}}});
  BeginEpoch(/*readmitted=*/2);
  AnswerAllRequests();
  ExpectResults(0, 50, 31);
}

TEST_F(FlowControlTest, TokenReturnsToWorkerThatLackedMemory) {
  StartWorkers({1});
  StartCall(0, MakeBatch(1, kNoExpert));
  machines[1].shards[0].shard.HandleExpertReply(
      kWorker, {.request_id = std::exchange(machines[1].requests, {}).at(0).message.request_id,
                .failed_slots = 1,
                .lacks_memory = true});
  AnswerAllRequests();
  ExpectResults(0, 1, 1);
}

TEST_F(FlowControlTest, CallerGetsEachSlotOnceThroughRelayWithoutMemory) {
  constexpr std::size_t kTokenCount = 30;
  RemoveMemory(2);
  ApplyEntry(RanksLost{kJob, MakeRanges(2)});
  ApplyEntry(RanksLost{kJob, MakeRanges(4)});
  for (const MachineId host : {1, 3}) StartCall(host, MakeSubmit({}, /*is_two_call=*/true));
  RunWithStalledLink(0, [&] { StartCall(0, MakeBatch(kTokenCount, 1, /*is_two_call=*/true)); });
  ASSERT_TRUE(GetExchange(0).GetSourceState(kCall).is_delivered);
  const LinkByteCounts& counts = networks[0].machines[0].transport->GetByteCounts(0);
  const std::uint64_t dispatch_count = counts.dispatch_record_count;
  EXPECT_GT(dispatch_count, 2 * kTokenCount);
  for (TestMachine& machine : machines) machine.exchange->HandleBarrier(kCall);
  RunUntilIdle();
  for (const MachineId host : {1, 3}) EXPECT_EQ(machines[host].requests.size(), kTokenCount);
  RunWithStalledLink(1, [&] { AnswerRequests({1, 3}); });
  EXPECT_GT(counts.dispatch_record_count, dispatch_count);
  for (const MachineId host : {1, 3}) EXPECT_EQ(machines[host].requests.size(), 0);
  ExpectResults(0, kTokenCount, 31);
}

}  // namespace
}  // namespace hulmesh
