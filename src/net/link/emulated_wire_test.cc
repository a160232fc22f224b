#include "net/link/emulated_wire.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

#include "net/link/local_channel.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr double kRate = 1e6;
constexpr Duration kLatency = 5ms;

class EmulatedWireTest : public testing::Test {
 protected:
  EmulatedWireTest() {
    std::array<int, 2> sockets{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    connection_.socket = BufferedSocket(FileDescriptor(sockets[0]));
    receiver_ = BufferedSocket(FileDescriptor(sockets[1]));
  }

  void Send(const Bytes& content, Time now) {
    const ByteView part = content;
    wire_.Send({.parts = {&part, 1}, .size = part.size(), .has_control_message = true}, now);
  }
  Bytes Receive(Time now) {
    wire_.ReleaseFrames(now);
    Bytes content;
    receiver_.Receive([&](ByteView bytes) {
      content.assign(bytes.begin(), bytes.end());
      return bytes.size();
    });
    return content;
  }

  LinkConnection connection_;
  BufferedSocket receiver_;
  EmulatedWire wire_{std::make_unique<LocalChannel>(connection_, kRate), connection_, kRate,
                     kLatency, 0s};
};

TEST_F(EmulatedWireTest, DeliversEachFrameAfterTheLatency) {
  Send({1, 2}, 0ms);
  Send({3}, 1ms);
  EXPECT_EQ(wire_.GetNextReleaseTime(), kLatency);
  EXPECT_EQ(Receive(kLatency - 1ns), Bytes{});
  EXPECT_FALSE(connection_.has_sent_control_message);
  EXPECT_EQ(Receive(kLatency), (Bytes{1, 2}));
  EXPECT_TRUE(connection_.has_sent_control_message);
  EXPECT_EQ(Receive(kLatency + 1ms), Bytes{3});
  EXPECT_EQ(wire_.GetNextReleaseTime(), kNever);
}

TEST_F(EmulatedWireTest, FramesInFlightEndWithTheirConnection) {
  Send({1}, 0ms);
  wire_.HandleDisconnection();
  EXPECT_EQ(Receive(1s), Bytes{});
}

TEST_F(EmulatedWireTest, SlowWireIsBusyForLongerAndCutWireLosesItsConnection) {
  EXPECT_EQ(wire_.GetBusyTime(1000), 1ms);
  EXPECT_TRUE(wire_.SetFraction(0.1, 0s));
  EXPECT_EQ(wire_.GetBusyTime(1000), 10ms);
  EXPECT_TRUE(wire_.SetFraction(0, 0s));
  Send({1}, 0ms);
  EXPECT_EQ(Receive(1s), Bytes{});
  EXPECT_FALSE(wire_.SetFraction(1, 1s));
}

}  // namespace
}  // namespace hulmesh
