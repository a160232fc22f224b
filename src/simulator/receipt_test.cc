#include <gtest/gtest.h>

#include "simulator/simulated_client.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// One client drives both machines, with one token a rank.
class ReceiptTest : public testing::Test, public ClientDelegate {
 public:
  const RankInput& GetInput(const CallId& /*key*/, MachineId /*rank*/) override { return input; }
  [[nodiscard]] bool IsDecided(const CallId& /*key*/) const override { return false; }
  void HandleCallEnd(CallResult result) override {
    EXPECT_TRUE(result.outcome && result.outcome->is_committed);
  }

  void RunStep() {
    client.StartCall(10s);
    ASSERT_TRUE(scheduler.RunUntil([&] { return client.GetOpenCallCount() == 0; }, 10s));
  }
  std::optional<FetchStatus> FetchFirstStep(MachineId rank) {
    std::optional<FetchStatus> status;
    requester.Fetch(0, rank,
                    [&](const FetchReply& reply, const ReceivedRows&) { status = reply.status; });
    scheduler.RunUntil([&] { return status.has_value(); }, 10s);
    return status;
  }

  const ClusterConfig config{.topology = MakeTorus({2, 1, 1}),
                             .placement = {{0, 1}},
                             .expert_count = 2,
                             .top_k = 1,
                             .retained_step_count = 1};
  const RankInput input{.submit = {.token_count = 1, .expert_ids = {1}, .weights = {1}},
                        .rows = Bytes(config.GetDispatchRowBytes())};
  Scheduler scheduler{1, nullptr};
  SimulatedCluster cluster{scheduler, config, SimulationTiming()};
  SimulatedRequester requester{cluster};
  SimulatedClient client{cluster, requester, *this, 1, MachineSet::MakeFull(2), {0, 1}};
};

TEST_F(ReceiptTest, ResultsExpireIfReceiptReachesNodeBeforeOutcome) {
  scheduler.RunFor(5s);
  ASSERT_TRUE(cluster.IsHealthy());
  client.SendReceipt(1, 0);
  for (int step = 0; step < 3; ++step) RunStep();
  scheduler.RunFor(1s);
  EXPECT_EQ(FetchFirstStep(1), FetchStatus::kExpired);
  EXPECT_EQ(FetchFirstStep(0), FetchStatus::kOk);
}

}  // namespace
}  // namespace hulmesh
