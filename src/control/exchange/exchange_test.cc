#include <gmock/gmock.h>

#include <random>

#include "control/exchange/test_cluster.h"

namespace hulmesh {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::Pair;
using testing::SizeIs;

constexpr CallIndex kCallCount = 3;
constexpr std::uint32_t kTokenCount = 40;

// Interleaves single frames, polls, replies and faults at random. The seed also selects 1 to 3
// shards, and whether their commands and events are delayed.
class ExchangeTest : public testing::TestWithParam<int>, public ExchangeCluster {
 public:
  ExchangeTest()
      : ExchangeCluster(1 + GetParam() % 3, std::chrono::milliseconds(GetParam() % 2 * 500)) {
    runs_automatically = false;
  }

  // Delivers all commands and events.
  void RunForTenSeconds() {
    const bool ran_automatically = std::exchange(runs_automatically, true);
    for (int count = 0; count < 10; ++count) AdvanceTime(std::chrono::seconds(1));
    runs_automatically = ran_automatically;
  }

  void StartCalls(bool is_two_call) {
    for (CallIndex index = 0; index < kCallCount; ++index) {
      std::vector<ExpertId> expert_ids(std::size_t{2} * kTokenCount);
      for (std::size_t slot = 1; slot < expert_ids.size(); slot += 2) expert_ids[slot] = 1;
      Submit submit = MakeSubmit(expert_ids, is_two_call);
      submit.index = index;
      for (MachineId rank = 0; rank < kMachineCount; ++rank) StartCall(rank, submit);
    }
  }

  // Returns the machine that has acted.
  MachineId RunRandomAction(bool sends_replies) {
    const MachineId machine = random() % kMachineCount;
    std::deque<TestMachine::Request>& requests = machines[machine].requests;
    const auto action = random() % 4000;
    if (action == 0) {
      BeginEpoch();
    } else if (action < 500) {
      now += std::chrono::milliseconds(1);
      PollMachine(machine);
    } else if (action < 2000) {
      networks[random() % networks.size()].DeliverFrame(
          MakeLinkId(machine, static_cast<int>(random() % 2)), 100);
    } else if (sends_replies && !requests.empty()) {
      std::swap(requests.front(), requests[random() % requests.size()]);
      SendReply(machine, requests.front());
      requests.pop_front();
    }
    return machine;
  }

  // Each token of each rank that is not lost must have one term of each expert.
  void ExpectWholeSums(MachineId lost_rank) {
    runs_automatically = true;
    RunForTenSeconds();
    AnswerRequests({1, 2, 3, 4});
    RunForTenSeconds();
    for (MachineId rank = 0; rank < kMachineCount; ++rank) {
      EXPECT_EQ(machines[rank].GetOpenTokenCount(), 0);
      for (CallIndex index = 0; index < kCallCount && rank != lost_rank; ++index) {
        EXPECT_THAT(machines[rank].results[index], SizeIs(kTokenCount));
        EXPECT_TRUE(GetExchange(rank).GetSourceState({kJob, index}).confirmed);
        for (const auto& [token_index, result] : machines[rank].results[index]) {
          EXPECT_THAT(result.value, AnyOf(31, 32, 41, 42));
        }
      }
    }
  }

  std::mt19937 random{static_cast<unsigned>(GetParam())};
};

TEST_P(ExchangeTest, RefusesNothingWhileEachExpertHasOneLiveWorker) {
  StartWorkers({1, 2, 3, 4});
  RunForTenSeconds();
  StartCalls(/*is_two_call=*/false);
  for (int count = 0; count < 10000; ++count) {
    const MachineId machine = RunRandomAction(/*sends_replies=*/true);
    if (machine % 2 == 1 && random() % 200 == 0)
      GetExchange(machine).SetWorkerPaused(random() % 2 == 0);
  }
  ExpectWholeSums(kNoMachine);
}

TEST_P(ExchangeTest, RefusesNothingWhenOneRankIsLostBeforeTheBarrier) {
  StartCalls(/*is_two_call=*/true);
  for (auto count = random() % 5000; count > 0; --count) RunRandomAction(/*sends_replies=*/false);
  const MachineId lost_rank = 1 + random() % 4;
  ApplyEntry(RanksLost{kJob, MakeRanges(lost_rank)});
  for (CallIndex index = 0; index < kCallCount; ++index)
    GetExchange(lost_rank).DropSource({kJob, index});
  for (CallIndex index = 0; index < kCallCount; ++index) {
    const auto is_delivered = [&](const TestMachine& machine) {
      return &machine == &machines[lost_rank] ||
             machine.exchange->GetSourceState({kJob, index}).is_delivered;
    };
    for (int count = 0; !std::ranges::all_of(machines, is_delivered); ++count) {
      ASSERT_LT(count, 1000000);
      RunRandomAction(/*sends_replies=*/false);
    }
    for (TestMachine& machine : machines) machine.exchange->HandleBarrier({kJob, index});
  }
  for (int count = 0; count < 5000; ++count) RunRandomAction(/*sends_replies=*/true);
  ExpectWholeSums(lost_rank);
  EXPECT_EQ(machines[0].dispatch_complete_count, kCallCount);
}

TEST_P(ExchangeTest, RefusesNoExpertThatAWorkerHasJustConfirmed) {
  ApplyEntry(PlacementStaged{1, 8, false, {{0, 3, {1, 1, 0}}}});
  StartWorkers({5});
  RunForTenSeconds();
  ApplyEntry(PlacementPrepared{1});
  while (machines[5].loads.size() < 2) RunRandomAction(/*sends_replies=*/false);
  ConfirmLoad(5);
  ApplyEntry(PlacementSwitched{});
  StartCall(6, MakeSubmit({0, -1}));
  for (int count = 0; count < 5000; ++count) RunRandomAction(/*sends_replies=*/false);
  RunForTenSeconds();
  AnswerRequests({5});
  RunForTenSeconds();
  EXPECT_THAT(machines[6].results[0], ElementsAre(Pair(0, TestMachine::Result{0, 5})));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExchangeTest, testing::Range(0, 60));

}  // namespace
}  // namespace hulmesh
