#include "runtime/heartbeat_channel.h"

#include <gmock/gmock.h>

#include "io/clock.h"
#include "runtime/credentials.h"
#include "runtime/deployment.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

class HeartbeatChannelTest : public testing::Test {
 protected:
  [[nodiscard]] TcpAddress MakeAddress(int index) const {
    return {fmt::format("127.{}.{}.{}", 1 + bits_ % 254, (bits_ >> 16U) % 256, index),
            kDefaultBasePort};
  }

  // Returns the sessions of at least `count` heartbeats, unless the test's timeout comes first.
  [[nodiscard]] std::vector<std::uint32_t> ReceiveSessions(std::size_t count) const {
    std::vector<std::uint32_t> sessions;
    for (const Time deadline = ReadClock() + 30s;
         sessions.size() < count && ReadClock() < deadline;) {
      PollSet poll_set;
      receiver_.AddTo(poll_set);
      poll_set.WaitUntil(deadline);
      receiver_.Receive(poll_set, [&](std::uint32_t session) { sessions.push_back(session); });
    }
    return sessions;
  }

  const std::uint64_t bits_ = DrawRandomBits();
  const TcpAddress address_ = MakeAddress(1);
  const HeartbeatChannel receiver_{address_, {}};
};

TEST_F(HeartbeatChannelTest, SendsToLocalNeighborOnlyWhileFramesAreOverdue) {
  const HeartbeatChannel::Neighbor neighbor{address_};
  HeartbeatChannel sender(MakeAddress(2), {neighbor, neighbor});
  sender.SetLinkState(0, 0, ReadClock() + 1h);
  sender.SetLinkState(0, 5, ReadClock() + 1h);
  sender.SetLinkState(1, 7, ReadClock());
  EXPECT_THAT(ReceiveSessions(2), testing::AllOf(testing::Contains(7), testing::Each(7)));
}

TEST_F(HeartbeatChannelTest, SendsToLocalNeighborAfterFramesHaveStopped) {
  const HeartbeatChannel::Neighbor neighbor{address_};
  HeartbeatChannel sender(MakeAddress(2), {neighbor});
  for (const Time end = ReadClock() + 300ms; ReadClock() < end;) {
    sender.SetLinkState(0, 5, ReadClock() + 100ms);
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_THAT(ReceiveSessions(2), testing::AllOf(testing::Contains(5), testing::Each(5)));
}

TEST_F(HeartbeatChannelTest, SendsToRemoteNeighborWhileLinkHasSession) {
  const HeartbeatChannel::Neighbor neighbor{address_, true};
  HeartbeatChannel sender(MakeAddress(2), {neighbor, neighbor});
  sender.SetLinkState(1, 7, ReadClock() + 1h);
  EXPECT_THAT(ReceiveSessions(2), testing::AllOf(testing::Contains(7), testing::Each(7)));
}

TEST_F(HeartbeatChannelTest, IgnoresDatagramsThatHoldNoSession) {
  const FileDescriptor socket = BindUdpSocket(MakeAddress(2));
  for (const Bytes& datagram : {Bytes{}, Bytes{1}, Bytes(4, 0), Bytes(100, 1), Bytes(4, 2)}) {
    SendDatagram(socket, address_, datagram);
  }
  EXPECT_THAT(ReceiveSessions(1), testing::ElementsAre(0x02020202));
}

}  // namespace
}  // namespace hulmesh
