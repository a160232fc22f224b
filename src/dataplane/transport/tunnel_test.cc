#include <gmock/gmock.h>

#include "dataplane/transport/test_network.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Machine 0 sends numbers to machine 1, whose link from machine 0 can become slow.
class TunnelTest : public testing::TestWithParam<std::optional<Channel>> {
 protected:
  static constexpr LinkId kLink = MakeLinkId(0, 0);

  void SetCapacity(float capacity) {
    NetworkView view = MakeHealthyView(network_.config.topology);
    view.link_capacities.Set(kLink, capacity);
    network_.machines[0].transport->SetView(view);
  }
  void SendNumber(std::uint8_t number) {
    Transport& transport = *network_.machines[0].transport;
    if (const std::optional<Channel> channel = GetParam()) {
      transport.SendUnicast(*channel, 1, Bytes{number});
    } else {
      transport.SendToNeighbor(GetPort(kLink), Bytes{number}, /*outlives_epoch=*/false);
    }
  }
  Bytes TakeNumbers() {
    Bytes numbers;
    for (const Bytes& message : std::exchange(network_.machines[1].messages, {}))
      numbers.push_back(message.at(0));
    return numbers;
  }

  TestNetwork network_{{4, 4, 1}};
};

TEST_P(TunnelTest, BypassesSlowLinkBehindItsEarlierMessages) {
  SendNumber(1);
  SetCapacity(0.1);
  SendNumber(2);
  network_.DeliverFrames(kLink);
  EXPECT_THAT(TakeNumbers(), IsEmpty());
  network_.DeliverFrames();
  EXPECT_THAT(TakeNumbers(), ElementsAre(1, 2));
  SendNumber(3);
  network_.DeliverFrames(kLink);
  EXPECT_THAT(TakeNumbers(), ElementsAre(3));
}

TEST_P(TunnelTest, WaitsBehindALongBacklog) {
  constexpr int kBacklogLength = 1 << 16;
  for (int count = 0; count < kBacklogLength; ++count) SendNumber(1);
  SetCapacity(0.1);
  SendNumber(2);
  network_.DeliverFrames(kLink);
  EXPECT_THAT(TakeNumbers(), IsEmpty());
  network_.DeliverFrames();
  EXPECT_EQ(TakeNumbers().at(kBacklogLength), 2);
}

TEST_P(TunnelTest, ReturnsToRecoveredLinkBehindTheTunnelsMessages) {
  SetCapacity(0.1);
  SendNumber(1);
  SetCapacity(1);
  SendNumber(2);
  EXPECT_TRUE(network_.DeliverFrame(kLink, 1024));
  EXPECT_THAT(TakeNumbers(), IsEmpty());
  network_.DeliverFrames();
  EXPECT_THAT(TakeNumbers(), ElementsAre(1, 2));
}

TEST_P(TunnelTest, WaitsForNoMessageOfAnEarlierEpoch) {
  SendNumber(1);
  SetCapacity(0.1);
  SendNumber(2);
  network_.DeliverFrames(kLink);
  ++network_.epoch.epoch;
  for (TestNetwork::Machine& machine : network_.machines)
    machine.transport->BeginEpoch(network_.epoch, true);
  SetCapacity(0.1);
  SendNumber(3);
  network_.DeliverFrames(kLink);
  EXPECT_THAT(TakeNumbers(), ElementsAre(3));
}

// Machine 0 sends rows and then a reply to machine 2, while a link of their path is stalled.
class RowLimitTest : public testing::TestWithParam<Channel> {
 protected:
  static constexpr std::size_t kRowBytes = 1000;
  static constexpr std::size_t kLimitBytes = 10 * kRowBytes;
  static constexpr LinkId kLink = MakeLinkId(1, 0);

  RowLimitTest() {
    for (TestNetwork::Machine& machine : network_.machines) machine.max_row_bytes = kLimitBytes;
  }
  void SendRows(LinkId stalled_link, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      network_.machines[0].transport->SendUnicast(GetParam(), 2, Bytes(kRowBytes), {{0, 0}});
      network_.DeliverFrames(stalled_link);
    }
  }
  void StartTunnel() {
    NetworkView view = MakeHealthyView(network_.config.topology);
    view.link_capacities.Set(kLink, 0.1);
    network_.machines[1].transport->SetView(view);
  }
  void ExpectFewRowsAndTheReply() {
    // A dropped record of a tunnel keeps its head.
    for (const TestNetwork::Machine& machine : network_.machines)
      EXPECT_LT(machine.transport->GetRowByteCount(), 2 * kLimitBytes);
    network_.machines[0].transport->SendUnicast(GetParam(), 2, Bytes{7}, {{0, 0}});
    network_.DeliverFrames();
    const std::vector<Bytes>& messages = network_.machines[2].messages;
    ASSERT_THAT(messages, testing::SizeIs(testing::AllOf(testing::Gt(5), testing::Lt(20))));
    EXPECT_EQ(messages.back(), Bytes{7});
    EXPECT_THAT(std::span(messages).first(messages.size() - 1), testing::Each(Bytes(kRowBytes)));
    for (const TestNetwork::Machine& machine : network_.machines)
      EXPECT_EQ(machine.transport->GetRowByteCount(), 0U);
  }

  TestNetwork network_{{4, 3, 1}};
};

TEST_P(RowLimitTest, BoundsTheSender) {
  SendRows(MakeLinkId(0, 0), 100);
  ExpectFewRowsAndTheReply();
}

TEST_P(RowLimitTest, BoundsARelay) {
  SendRows(kLink, 100);
  ExpectFewRowsAndTheReply();
}

TEST_P(RowLimitTest, BoundsTheRecordsThatOvertakeInATunnel) {
  SendRows(kLink, 1);
  StartTunnel();
  SendRows(kLink, 100);
  ExpectFewRowsAndTheReply();
}

TEST_P(RowLimitTest, BoundsARelayOfATunnel) {
  StartTunnel();
  SendRows(kLink, 1);
  // The tunnel's other machines have higher indexes than the path's.
  LinkId link = MakeLinkId(3, 0);
  while (
      network_.machines.at(GetSender(link)).transport->GetByteCounts(GetPort(link)).storage_bytes ==
      0)
    ++link;
  SendRows(link, 100);
  ExpectFewRowsAndTheReply();
}

INSTANTIATE_TEST_SUITE_P(FetchesAndRepairs, RowLimitTest,
                         testing::Values(Channel::kFetch, Channel::kBulk));

TEST(BackupPathTest, DefaultPathAvoidsLinkThatSlowsDownWithinTheEpoch) {
  TestNetwork network({4, 4, 1});
  NetworkView view = MakeHealthyView(network.config.topology);
  view.link_capacities.Set(MakeLinkId(0, 0), 0.1);
  network.machines[0].transport->SetView(view);
  network.machines[0].transport->SendBackup(/*job=*/1, /*destination=*/1, Bytes{7}, {});
  network.DeliverFrames(MakeLinkId(0, 0));
  EXPECT_THAT(network.machines[1].messages, ElementsAre(Bytes{7}));
}

INSTANTIATE_TEST_SUITE_P(AllOrderedMessages, TunnelTest,
                         testing::Values(std::nullopt, Channel::kControl, Channel::kStorageControl,
                                         Channel::kFetch, Channel::kBulk));

}  // namespace
}  // namespace hulmesh
