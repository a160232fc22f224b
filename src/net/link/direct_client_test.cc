#include "net/link/direct_client.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <map>

#include "base/backoff.h"
#include "io/clock.h"
#include "net/link/direct_server.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr MachineId kServer = 2;
constexpr MachineId kDeadMachine = 3;

// The parameter is the client's host. The server is on host 1, and echoes each request.
class DirectClientTest : public testing::TestWithParam<int> {
 protected:
  [[nodiscard]] Deployment MakeDeployment(int host_index) const {
    const std::string prefix = fmt::format("127.{}.{}.", 1 + bits_ % 254, (bits_ >> 16U) % 256);
    return {.host_ips = {prefix + "1", prefix + "2"}, .local_host_index = host_index};
  }

  // The clock is virtual, so that a loaded machine causes no timeout.
  void RunRound() {
    poll_set_.Clear();
    client_.AddTo(poll_set_);
    if (!is_server_paused_) {
      connector_.AddTo(poll_set_);
      server_.AddTo(poll_set_);
    }
    poll_set_.WaitUntil(ReadClock() + 1ms);
    client_.HandleEvents(poll_set_, now_, [&](std::uint64_t id, ByteView message) {
      EXPECT_TRUE(responses_.try_emplace(id, message.begin(), message.end()).second);
    });
    if (is_server_paused_) return;
    for (auto& connection : connector_.HandleEvents(poll_set_, {}, now_)) {
      EXPECT_TRUE(connection.is_direct);
      server_.AddConnection(std::move(connection.socket), now_);
    }
    server_.HandleEvents(poll_set_, now_, [&](std::uint64_t id, ByteView message) {
      requests_[id].assign(message.begin(), message.end());
    });
    if (is_disk_stalled_) return;
    for (const auto& [id, message] : std::exchange(requests_, {})) {
      server_.SendResponse(id, message, now_);
    }
  }
  void RunUntil(const std::function<bool()>& condition) {
    for (const Time deadline = ReadClock() + 60s; !condition(); now_ += 1ms) {
      ASSERT_LT(ReadClock(), deadline);
      RunRound();
    }
  }
  Bytes GetResponse(MachineId destination, const Bytes& message) {
    client_.SendRequest(1, destination, message, now_);
    RunUntil([&] { return responses_.contains(1); });
    return std::exchange(responses_, {}).at(1);
  }

  const std::uint64_t bits_ = DrawRandomBits();
  const ClusterConfig config_{.topology = MakeTorus({4, 1, 1}), .host_indexes = {0, 0, 1, 1}};
  LinkKey client_key_;
  LinkConnector connector_{config_, MakeDeployment(1), [] { return std::vector{LinkKey{}}; },
                           kServer};
  DirectServer server_;
  DirectClient client_{config_, MakeDeployment(GetParam()),
                       [this] { return std::vector{client_key_}; }};
  PollSet poll_set_;
  Time now_ = 1h;
  bool is_server_paused_ = false;
  bool is_disk_stalled_ = false;
  std::map<std::uint64_t, Bytes> requests_;
  std::map<std::uint64_t, Bytes> responses_;
};

TEST_P(DirectClientTest, TransfersMessagesThatExceedTheSocketBuffers) {
  Bytes message(3 << 20);
  for (std::size_t index = 0; index < message.size(); ++index) message[index] = index % 251;
  EXPECT_EQ(GetResponse(kServer, message), message);
}

TEST_P(DirectClientTest, FailsWithoutATimeoutIfTheMachineIsDead) {
  EXPECT_EQ(GetResponse(kDeadMachine, {1}), Bytes());
  EXPECT_LT(now_, 1h + kHandshakeTimeout);
}

TEST_P(DirectClientTest, FailsAtTheHandshakeTimeoutIfTheMachineIsPaused) {
  is_server_paused_ = true;
  client_.SendRequest(1, kServer, Bytes{1}, now_);
  RunRound();
  EXPECT_EQ(client_.GetNextDeadline(), now_ + kHandshakeTimeout);
  now_ += kHandshakeTimeout;
  RunRound();
  EXPECT_EQ(responses_.at(1), Bytes());
}

TEST_P(DirectClientTest, FailsAtTheIdleTimeoutIfNoResponseArrives) {
  is_disk_stalled_ = true;
  client_.SendRequest(1, kServer, Bytes{1}, now_);
  RunUntil([&] { return !requests_.empty(); });
  now_ += DirectStream::kIdleTimeout;
  RunRound();
  EXPECT_EQ(responses_.at(1), Bytes());
  is_disk_stalled_ = false;
  responses_.clear();
  EXPECT_EQ(GetResponse(kServer, {2}), Bytes{2});
}

TEST_P(DirectClientTest, DeliversNoRequestWithOtherCredentials) {
  is_disk_stalled_ = true;
  client_key_.secret[0] = 1;
  EXPECT_EQ(GetResponse(kServer, {1}), Bytes());
  EXPECT_TRUE(requests_.empty());
}

TEST_P(DirectClientTest, DialsAgainWhileTheServerIsAtItsLimit) {
  constexpr std::uint8_t kRequestCount = 2 * DirectServer::kMaxRequestCount;
  is_disk_stalled_ = true;
  for (std::uint8_t id = 0; id < kRequestCount; ++id) {
    client_.SendRequest(id, kServer, Bytes{id}, now_);
  }
  RunUntil([&] { return now_ > 1h + 3 * kMaxRetryDelay; });
  EXPECT_EQ(requests_.size(), DirectServer::kMaxRequestCount);
  is_disk_stalled_ = false;
  RunUntil([&] { return responses_.size() == kRequestCount; });
  for (std::uint8_t id = 0; id < kRequestCount; ++id) EXPECT_EQ(responses_[id], Bytes{id});
}

INSTANTIATE_TEST_SUITE_P(TcpAndLocalSockets, DirectClientTest, testing::Values(0, 1));

TEST(DirectStreamTest, EndsAtAWrongChecksumOrAnExcessiveSize) {
  for (const std::uint64_t size : {std::uint64_t{1}, std::uint64_t{1} << 40U}) {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    BufferedSocket sender{FileDescriptor(descriptors[0])};
    DirectStream stream(BufferedSocket(FileDescriptor(descriptors[1])), {});
    sender.Send(Encode(size, std::uint64_t{0}, std::uint8_t{1}));
    PollSet poll_set;
    stream.AddTo(poll_set);
    ASSERT_TRUE(poll_set.CheckEvents());
    EXPECT_EQ(stream.HandleEvents(poll_set, {}), std::nullopt);
    EXPECT_TRUE(stream.HasEnded());
  }
}

}  // namespace
}  // namespace hulmesh
