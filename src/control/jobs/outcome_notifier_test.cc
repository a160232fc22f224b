#include "control/jobs/outcome_notifier.h"

#include <gtest/gtest.h>

#include "control/registry/registry.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

class OutcomeNotifierTest : public testing::Test, public ClientChannel, public OutcomeFinder {
 protected:
  OutcomeNotifierTest() {
    registry_.ApplyEntry(JobCreated{kJob, 1, ranks_});
    registry_.ApplyEntry(ClientAttached{kJob, {.id = 10}, 1, ranks_, ranks_});
  }
  void SendToClient(ConnectionId connection, ByteView messages) override {
    answers_[connection] = TakeClientMessage(messages).value().type;
  }
  void CloseClient(ConnectionId /*connection*/) override {}
  void FindOutcome(const CallId& /*call*/, Handler handler) override { handler(nullptr); }
  void FindOutcome(StepId /*step*/, Handler handler) override { handler(nullptr); }

  static constexpr JobId kJob = 1;
  const MachineRanges ranks_{MachineSet::MakeFull(1)};
  Registry registry_;
  JobOutbox outbox_;
  std::map<ConnectionId, ClientMessageType> answers_;
  OutcomeNotifier notifier_{registry_, *this, *this, outbox_};
};

TEST_F(OutcomeNotifierTest, GivesTheOutcomeOfASuccessorToNoWaiterOfTheReplacedClient) {
  for (const ClientId client : {10, 20}) notifier_.AddWaiter(client, {{kJob, 0}, false, client});
  registry_.ApplyEntry(ClientAttached{kJob, {.id = 20}, 1, ranks_, ranks_, true});
  notifier_.HandleOutcome({0, {kJob, 0}});
  EXPECT_EQ(answers_.at(10), CallAbandoned::kType);
  EXPECT_EQ(answers_.at(20), OutcomeNotice::kType);
}

TEST_F(OutcomeNotifierTest, ServesReplacedAndForcingWaitersBehindAnUndecidedCall) {
  notifier_.AddWaiter(1, {{kJob, 0}});
  notifier_.AddWaiter(1, {{UINT64_MAX, 0}});
  notifier_.AddWaiter(2, {{kJob, 1}, false, 10});
  notifier_.UpdateWaiters();
  EXPECT_TRUE(answers_.empty());
  registry_.ApplyEntry(ClientAttached{kJob, {.id = 20}, 1, ranks_, ranks_, true});
  notifier_.UpdateWaiters();
  EXPECT_EQ(answers_.at(2), CallAbandoned::kType);
  EXPECT_TRUE(outbox_.to_root.empty());
  notifier_.AddWaiter(3, {{kJob, 2}});
  notifier_.AddWaiter(3, {{kJob, 2}, true});
  notifier_.UpdateWaiters();
  EXPECT_EQ(outbox_.to_root.size(), 1);
}

TEST_F(OutcomeNotifierTest, LimitsTheWaitersOfEachConnectionByItself) {
  for (ConnectionId connection = 1; connection <= 70; ++connection) {
    for (CallIndex index = 0; index < kMaxOpenCallCount; ++index)
      notifier_.AddWaiter(connection, {{kJob, index}});
  }
  const auto add_waiters = [&] {
    for (CallIndex index = 0; index < 10 * kMaxOpenCallCount; ++index)
      notifier_.AddWaiter(1, {{kJob, index}});
  };
  EXPECT_THROW(add_waiters(), CorruptData);
}

}  // namespace
}  // namespace hulmesh
