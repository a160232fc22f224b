#include "net/link/heartbeat_channel.h"

#include <gmock/gmock.h>

#include "io/clock.h"
#include "operations/deployment/credentials.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Contains;
using testing::Each;

// The receiver has session 5 on port 0 and session 7 on port 1.
class HeartbeatChannelTest : public testing::Test {
 protected:
  HeartbeatChannelTest() {
    receiver_.SetLinkState(0, 5, ReadClock() + 1h);
    receiver_.SetLinkState(1, 7, ReadClock() + 1h);
  }

  [[nodiscard]] TcpAddress MakeAddress(int index) const {
    return {fmt::format("127.{}.{}.{}", 1 + bits_ % 254, (bits_ >> 16U) % 256, index),
            kDefaultBasePort};
  }
  [[nodiscard]] HeartbeatChannel MakeSender(bool uses_tcp) const {
    const LinkAddresses link{MakeAddress(2), MakeAddress(1), uses_tcp};
    return {{link, link}, [](Port, const LinkHeartbeat&) {}};
  }

  // Returns the ports of at least `count` heartbeats, unless the test's timeout comes first.
  [[nodiscard]] std::vector<Port> ReceivePorts(std::size_t count) {
    for (const Time deadline = ReadClock() + 30s;
         ports_.size() < count && ReadClock() < deadline;) {
      PollSet poll_set;
      receiver_.AddTo(poll_set);
      poll_set.WaitUntil(deadline);
      receiver_.Receive(poll_set);
    }
    return ports_;
  }

  const std::uint64_t bits_ = DrawRandomBits();
  std::vector<Port> ports_;
  std::vector<Duration> intervals_;  // Of the periodic heartbeats.
  HeartbeatChannel receiver_{{LinkAddresses{MakeAddress(1), MakeAddress(2)}},
                             [this](Port port, const LinkHeartbeat& heartbeat) {
                               ports_.push_back(port);
                               if (heartbeat.interval_milliseconds != 0)
                                 intervals_.emplace_back(heartbeat.interval_milliseconds * 1ms);
                             }};
};

TEST_F(HeartbeatChannelTest, SendsToLocalNeighborOnlyWhileFramesAreOverdue) {
  HeartbeatChannel sender = MakeSender(/*uses_tcp=*/false);
  sender.SetLinkState(0, 0, ReadClock() + 1h);
  sender.SetLinkState(0, 5, ReadClock() + 1h);
  sender.SetLinkState(1, 7, ReadClock());
  EXPECT_THAT(ReceivePorts(2), AllOf(Contains(1), Each(1)));
  EXPECT_THAT(intervals_, testing::IsEmpty());
}

TEST_F(HeartbeatChannelTest, SendsToLocalNeighborAfterFramesHaveStopped) {
  HeartbeatChannel sender = MakeSender(/*uses_tcp=*/false);
  for (const Time end = ReadClock() + 300ms; ReadClock() < end;) {
    sender.SetLinkState(0, 5, ReadClock() + 100ms);
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_THAT(ReceivePorts(2), AllOf(Contains(0), Each(0)));
}

TEST_F(HeartbeatChannelTest, SendsPeriodicallyToRemoteNeighborWhileLinkHasSession) {
  HeartbeatChannel sender = MakeSender(/*uses_tcp=*/true);
  sender.SetActiveUntil(kNever);
  sender.SetLinkState(1, 7, ReadClock() + 1h);
  // While the periodic thread waits for a CPU, the real-time one sends heartbeats with interval 0.
  const Time deadline = ReadClock() + 30s;
  while (intervals_.size() < 2 && ReadClock() < deadline)
    ASSERT_THAT(ReceivePorts(ports_.size() + 1), Each(1));
  EXPECT_GE(intervals_.size(), 2);
  EXPECT_THAT(intervals_, Each(HeartbeatChannel::kActiveInterval));
}

TEST_F(HeartbeatChannelTest, IgnoresDatagramsWithoutTheSessionOfALink) {
  const FileDescriptor socket = BindUdpSocket(MakeAddress(2));
  for (const Bytes& datagram :
       {Bytes{}, Bytes{5, 0, 0, 0}, Bytes(8, 0), Bytes(8, 2), Bytes(100, 1)}) {
    SendDatagram(socket, MakeAddress(1), datagram);
  }
  SendDatagram(socket, MakeAddress(1), ViewAsBytes(LinkHeartbeat{.session = 7}));
  EXPECT_THAT(ReceivePorts(1), testing::ElementsAre(1));
}

TEST_F(HeartbeatChannelTest, WakeUpEndsOneSleepAndHeartbeatsEndNone) {
  HeartbeatChannel sender = MakeSender(/*uses_tcp=*/true);
  sender.SetLinkState(0, 5, ReadClock());
  sender.SendWakeUp(0);
  EXPECT_FALSE(receiver_.SleepUntil(ReadClock() + 600s));
  const Time deadline = ReadClock() + 3 * HeartbeatChannel::kIdleInterval;
  EXPECT_TRUE(receiver_.SleepUntil(deadline));
  EXPECT_GE(ReadClock(), deadline);
}

}  // namespace
}  // namespace hulmesh
