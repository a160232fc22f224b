#include "net/link/link_handshake.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class LinkHandshakeTest : public testing::Test {
 protected:
  static void Deliver(LinkHandshake& sender, LinkHandshake& receiver) {
    const Bytes bytes = sender.TakeOutput();
    EXPECT_EQ(receiver.HandleBytes(bytes), bytes.size());
  }
  void ExpectRejectionAtBothEnds(const char* reason) {
    EXPECT_THAT([&] { Deliver(dialer_, acceptor_); }, ThrowsMessage<Error>(HasSubstr(reason)));
    EXPECT_THAT([&] { Deliver(acceptor_, dialer_); }, ThrowsMessage<Error>(HasSubstr(reason)));
  }

  Topology topology_ = MakeTorus({3, 3, 3});
  ClusterIdentity dialer_identity_{.keys = {{.secret = {1, 2, 3}}}};
  ClusterIdentity acceptor_identity_ = dialer_identity_;
  LinkHandshake dialer_{dialer_identity_, topology_, 0, Port{0}};
  LinkHandshake acceptor_{acceptor_identity_, topology_, 1, std::nullopt};
};

TEST_F(LinkHandshakeTest, AgreesOnSessionAndLeavesFollowingFrames) {
  Deliver(dialer_, acceptor_);
  Deliver(acceptor_, dialer_);
  ASSERT_TRUE(dialer_.IsComplete());
  EXPECT_FALSE(acceptor_.IsComplete());
  Bytes bytes = dialer_.TakeOutput();
  const std::size_t proof_bytes = bytes.size();
  EXPECT_EQ(acceptor_.HandleBytes(ByteView(bytes).first(proof_bytes - 1)), 0U);
  bytes.resize(proof_bytes + 100);
  EXPECT_EQ(acceptor_.HandleBytes(bytes), proof_bytes);
  ASSERT_TRUE(acceptor_.IsComplete());
  EXPECT_EQ(acceptor_.GetPort(), Port{1});
  EXPECT_EQ(acceptor_.GetSession(), dialer_.GetSession());
}

TEST_F(LinkHandshakeTest, AcceptsDirectConnectionWithoutALink) {
  dialer_ = LinkHandshake::MakeDirectDialer(dialer_identity_, topology_, 1);
  Deliver(dialer_, acceptor_);
  Deliver(acceptor_, dialer_);
  EXPECT_FALSE(acceptor_.IsComplete());
  Deliver(dialer_, acceptor_);
  EXPECT_TRUE(dialer_.IsComplete() && acceptor_.IsComplete() && acceptor_.IsDirect());
  EXPECT_EQ(acceptor_.GetPort(), std::nullopt);
}

TEST_F(LinkHandshakeTest, RejectsDirectConnectionToOtherMachine) {
  dialer_ = LinkHandshake::MakeDirectDialer(dialer_identity_, topology_, 2);
  ExpectRejectionAtBothEnds("direct connection to machine");
}

TEST_F(LinkHandshakeTest, RejectsOtherCluster) {
  acceptor_identity_.keys[0].secret[0] = 9;
  ExpectRejectionAtBothEnds("credentials differ");
}

TEST_F(LinkHandshakeTest, AcceptsAlternateKeyDuringRotation) {
  acceptor_identity_.keys.insert(acceptor_identity_.keys.begin(), {.secret = {9}});
  Deliver(dialer_, acceptor_);
  Deliver(acceptor_, dialer_);
  Deliver(dialer_, acceptor_);
  ASSERT_TRUE(acceptor_.IsComplete());
  EXPECT_EQ(acceptor_.GetSession(), dialer_.GetSession());
}

TEST_F(LinkHandshakeTest, RejectsOtherProtocolVersion) {
  ++acceptor_identity_.protocol_version;
  ExpectRejectionAtBothEnds("protocol version");
}

TEST_F(LinkHandshakeTest, RejectsOtherSettings) {
  ++acceptor_identity_.link_digests[1];
  ExpectRejectionAtBothEnds("other cluster flags");
}

TEST_F(LinkHandshakeTest, RejectsMachineThatIsNotTheNeighbor) {
  acceptor_ = LinkHandshake(acceptor_identity_, topology_, 5, std::nullopt);
  ExpectRejectionAtBothEnds("not wired");
}

TEST_F(LinkHandshakeTest, RejectsReplayOfEarlierHandshake) {
  const Bytes greeting = dialer_.TakeOutput();
  std::ignore = acceptor_.HandleBytes(greeting);
  Deliver(acceptor_, dialer_);
  LinkHandshake later_acceptor(acceptor_identity_, topology_, 1, std::nullopt);
  std::ignore = later_acceptor.HandleBytes(greeting);
  EXPECT_THAT([&] { Deliver(dialer_, later_acceptor); }, ThrowsMessage<Error>(HasSubstr("secret")));
}

TEST_F(LinkHandshakeTest, RejectsReflectionOfOwnProof) {
  Deliver(dialer_, acceptor_);
  const Bytes reply = acceptor_.TakeOutput();
  EXPECT_THAT([&] { std::ignore = acceptor_.HandleBytes(ByteView(reply).last(32)); },
              ThrowsMessage<Error>(HasSubstr("secret")));
}

TEST_F(LinkHandshakeTest, DialerRejectsWrongProof) {
  Deliver(dialer_, acceptor_);
  Bytes reply = acceptor_.TakeOutput();
  reply.back() ^= 1U;
  EXPECT_THAT([&] { std::ignore = dialer_.HandleBytes(reply); },
              ThrowsMessage<Error>(HasSubstr("secret")));
}

}  // namespace
}  // namespace hulmesh
