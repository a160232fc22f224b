#include "dataplane/expert/two_call_host.h"

#include <gmock/gmock.h>

#include "control/exchange/snapshot_builder.h"
#include "control/exchange/test_cluster.h"
#include "dataplane/relay/route_codec.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;
using testing::Pair;
using testing::SizeIs;

// Passes attempts of one token to a host on machine 0, in any order.
class TwoCallHostTest : public testing::Test, public ExchangeCluster, private RelayListener {
 protected:
  TwoCallHostTest() {
    auto snapshot = std::make_shared<ForwardingSnapshot>();
    UpdateSnapshot(registry, 0, *snapshot);
    context_.snapshot = snapshot;
    host_.SetCaller(kCaller);
  }

  // A caller that is the worker has confirmed no expert, so the host rejects all slots.
  void SetCallerAsWorker(bool is_worker) {
    auto snapshot = std::make_shared<ForwardingSnapshot>(*context_.snapshot);
    snapshot->jobs.at(0).serving_client = is_worker ? 1 : 0;
    context_.snapshot = snapshot;
  }
  void AddAttempt(std::uint32_t number, SlotMask slots, Epoch epoch = 1) {
    Bytes route;
    EncodeRoute({{RouteNode{0, slots}}}, std::vector<ExpertId>{0, 1}, std::vector<float>{1, 1},
                route);
    RelayListener& listener = *this;
    const StepTag tag{
        .job = kJob, .start_position = registry.position, .is_two_call = 1, .epoch = epoch};
    relays_.try_emplace(epoch, config, 0, tag, context_.transport, context_.router.GetTraffic(),
                        context_.relay_buffers, listener, context_.open_token_count);
    relays_.at(epoch).StartToken(number, 0, 0, route, Bytes(config.GetDispatchRowBytes()));
  }
  // Each request gets `terms`.
  void AnswerCallersRequests(std::initializer_list<float> terms) {
    host_.PassBarrier();
    Bytes bytes;
    for (const float term : terms) {
      for (int index = 0; index < config.hidden_size; ++index)
        Writer(bytes).Write(RoundFloatToBf16(term));
    }
    for (const TestMachine::Request& request : machines[0].requests)
      host_.HandleReply(kCaller, {request.message.request_id, 0, bytes});
  }

  std::map<std::uint32_t, float> sums_;  // By the number of the attempt.

 private:
  Delivery RunExperts(const ExpertWork& work) override { return host_.AddToken(work); }
  void HandleTokenComplete(const Relay& /*relay*/, std::uint32_t number,
                           std::span<const UnavailableSlots> unavailable,
                           std::span<const PartialSumView> sums) override {
    if (!unavailable.empty()) return;
    Bytes row(config.GetResultRowBytes());
    RoundPartialSums(sums, config.hidden_size, row.data());
    sums_[number] = ConvertBf16ToFloat(LoadUnaligned<std::uint16_t>(row.data()));
  }
  void HandleTokenDelivered(const Relay& /*relay*/, std::uint32_t /*number*/,
                            const Delivery& /*delivery*/) override {}

  ShardContext context_{config,
                        0,
                        0,
                        *machines[0].shards[0].router,
                        *networks[0].machines[0].transport,
                        machines[0].memory,
                        machines[0],
                        now};
  ExpertHost expert_host_{context_};
  TwoCallHost host_{context_, expert_host_, {kJob, 0}, 0};
  std::map<Epoch, Relay> relays_;
};

TEST_F(TwoCallHostTest, AnswersTheLatestAttemptIfAnOlderOneArrivesAfterIt) {
  AddAttempt(2, 1);
  AddAttempt(1, 1);
  EXPECT_THAT(machines[0].requests, SizeIs(1));
  AnswerCallersRequests({3});
  EXPECT_EQ(sums_[2], 3);
}

TEST_F(TwoCallHostTest, TakesNoSlotOfAnEarlierEpochAfterARejection) {
  SetCallerAsWorker(true);
  AddAttempt(2, 1, /*epoch=*/2);
  SetCallerAsWorker(false);
  AddAttempt(1, 1, /*epoch=*/1);
  EXPECT_THAT(machines[0].requests, SizeIs(0));
  AddAttempt(3, 2, /*epoch=*/2);
  EXPECT_THAT(machines[0].requests, SizeIs(1));
}

TEST_F(TwoCallHostTest, AnswersEachBranchOfARouteThatArrivesTwice) {
  AddAttempt(1, 1);
  AddAttempt(2, 2);
  EXPECT_THAT(machines[0].requests, SizeIs(2));
  AnswerCallersRequests({3});
  EXPECT_THAT(sums_, ElementsAre(Pair(1, 3), Pair(2, 3)));
}

TEST_F(TwoCallHostTest, DividesTheTermsOfARequestAmongBranchesWithSomeOfItsSlots) {
  AddAttempt(1, 3);
  AddAttempt(2, 2);
  AddAttempt(3, 1);
  EXPECT_THAT(machines[0].requests, SizeIs(1));
  AnswerCallersRequests({3, 4});
  EXPECT_THAT(sums_, ElementsAre(Pair(1, 7), Pair(2, 4), Pair(3, 3)));
}

TEST_F(TwoCallHostTest, GivesOneTermForAllSlotsToOnlyOneBranch) {
  AddAttempt(1, 3);
  AnswerCallersRequests({7});
  AddAttempt(2, 2);
  AddAttempt(3, 1);
  EXPECT_THAT(sums_, ElementsAre(Pair(1, 7), Pair(2, 0), Pair(3, 7)));
}

}  // namespace
}  // namespace hulmesh
