#include "exchange/two_call_host.h"

#include <gmock/gmock.h>

#include "exchange/route_codec.h"
#include "exchange/test_cluster.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;
using testing::Pair;
using testing::SizeIs;

// Passes attempts of one token to a host on machine 0, in any order.
class TwoCallHostTest : public testing::Test, public ExchangeCluster, private RelayListener {
 protected:
  TwoCallHostTest() { host_.SetCaller(kCaller); }

  void AddAttempt(std::uint32_t number, SlotMask slots) {
    Bytes route;
    EncodeRoute({{RouteNode{0, slots}}}, std::vector<ExpertId>{0, 1}, std::vector<float>{1, 1},
                route);
    relay_.StartToken(number, 0, 0, route, Bytes(config.GetDispatchRowBytes()));
  }
  void AnswerCallersRequests() {
    host_.HandleBarrier();
    const Bytes term(config.GetResultRowBytes());
    for (const TestMachine::Request& request : machines[0].requests)
      host_.HandleReply(kCaller, {request.message.request_id, 0, term});
  }

  std::map<std::uint32_t, bool> has_sum_;  // By the number of the attempt.

 private:
  Delivery RunExperts(const ExpertWork& work) override { return host_.AddToken(work); }
  void HandleTokenComplete(const Relay& /*relay*/, std::uint32_t number,
                           std::span<const UnavailableSlots> unavailable,
                           std::span<const PartialSumView> /*sums*/) override {
    has_sum_[number] = unavailable.empty();
  }
  void HandleTokenDelivered(const Relay& /*relay*/, std::uint32_t /*number*/,
                            const Delivery& /*delivery*/) override {}

  ExchangeContext context_{
      config,      0,           registry, *machines[0].router, *network.machines[0].transport,
      machines[0], machines[0], now};
  ExpertHost expert_host_{context_};
  TwoCallHost host_{context_, expert_host_, {kJob, 0}};
  Relay relay_{config,
               0,
               StepTag{.job = kJob, .start_position = registry.position, .is_two_call = 1},
               context_.transport,
               context_.router.GetTraffic(),
               *this,
               context_.open_token_count};
};

TEST_F(TwoCallHostTest, AnswersTheLatestAttemptIfAnOlderOneArrivesAfterIt) {
  AddAttempt(2, 1);
  AddAttempt(1, 1);
  EXPECT_THAT(machines[0].requests, SizeIs(1));
  AnswerCallersRequests();
  EXPECT_TRUE(has_sum_.at(2));
}

TEST_F(TwoCallHostTest, AddsNoRequestForAnOlderAttemptWithFewerSlots) {
  AddAttempt(2, 3);
  AddAttempt(1, 1);
  EXPECT_THAT(machines[0].requests, SizeIs(1));
  AnswerCallersRequests();
  EXPECT_THAT(has_sum_, ElementsAre(Pair(1, false), Pair(2, true)));
}

TEST_F(TwoCallHostTest, GivesTermsOnlyToAnAttemptWithAllSlotsOfTheToken) {
  AddAttempt(1, 1);
  AddAttempt(2, 3);
  EXPECT_THAT(machines[0].requests, SizeIs(2));
  AnswerCallersRequests();
  EXPECT_THAT(has_sum_, ElementsAre(Pair(1, false), Pair(2, true)));
}

}  // namespace
}  // namespace hulmesh
