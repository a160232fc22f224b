#include "net/link/link_connector.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <deque>
#include <map>

#include "base/backoff.h"
#include "io/clock.h"
#include "io/unix_socket.h"
#include "operations/deployment/credentials.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

std::vector<LinkKey> MakeKeys() { return {LinkKey{}}; }

// Two machines on two hosts.
class LinkConnectorTest : public testing::Test {
 protected:
  LinkConnectorTest() {
    getrlimit(RLIMIT_NOFILE, &original_limit_);
    demands_.fill(LinkDemand::kConnect);
  }
  ~LinkConnectorTest() override { SetDescriptorLimit(original_limit_.rlim_cur); }

  [[nodiscard]] Deployment MakeDeployment(int host_index) const {
    const std::string prefix = fmt::format("127.{}.{}.", 1 + bits_ % 254, (bits_ >> 16U) % 256);
    return {.host_ips = {prefix + "1", prefix + "2"}, .local_host_index = host_index};
  }

  void SetDescriptorLimit(rlim_t count) const {
    const rlimit limit{count, original_limit_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &limit);
  }

  // Runs one round of both machines, and returns whether it completed a handshake.
  bool RunRound(Duration timeout = 1ms) {
    poll_set_.Clear();
    first_.AddTo(poll_set_);
    second_.AddTo(poll_set_);
    poll_set_.WaitUntil(ReadClock() + timeout);
    const auto first_connections = first_.HandleEvents(poll_set_, demands_, ReadClock());
    const auto second_connections = second_.HandleEvents(poll_set_, demands_, ReadClock());
    return !first_connections.empty() || !second_connections.empty();
  }

  [[nodiscard]] bool RunUntilConnected() {
    for (const Time deadline = ReadClock() + 30s; ReadClock() < deadline;) {
      if (RunRound()) return true;
    }
    return false;
  }

  const std::uint64_t bits_ = DrawRandomBits();
  const ClusterConfig config_{.topology = MakeTorus({2, 1, 1}), .host_indexes = {0, 1}};
  const std::array<Deployment, 2> deployments_{MakeDeployment(0), MakeDeployment(1)};
  LinkConnector first_{config_, deployments_[0], MakeKeys, 0};
  LinkConnector second_{config_, deployments_[1], MakeKeys, 1};
  LinkConnector::Demands demands_{};
  PollSet poll_set_;
  rlimit original_limit_{};
};

TEST_F(LinkConnectorTest, ConnectsAfterDialAndAcceptHaveLackedDescriptors) {
  const FileDescriptor pending_connection =
      ConnectToTcpSocket(deployments_[0].GetNodeAddress(config_, 0));
  // UBSan opens a pipe when it first checks a dynamic type, so use the error and the logger now.
  try {
    throw IoError("the descriptor limit is set to 0");
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
  }
  SetDescriptorLimit(0);
  for (int round = 0; round < 3; ++round) EXPECT_FALSE(RunRound());
  const Time start = ReadClock();
  int wake_up_count = 0;
  for (; ReadClock() < start + 2 * kMaxRetryDelay; ++wake_up_count) RunRound(1s);
  EXPECT_LT(wake_up_count, 10) << "the pending connection makes the event loop spin";
  SetDescriptorLimit(original_limit_.rlim_cur);
  EXPECT_TRUE(RunUntilConnected());
}

TEST_F(LinkConnectorTest, PairsTheConnectionsOfEachPlane) {
  ClusterConfig config = config_;
  config.data_thread_count = 3;
  std::deque<LinkConnector> connectors;
  for (MachineId machine = 0; machine < 2; ++machine) {
    Deployment deployment = deployments_[machine];
    deployment.base_port += 100;
    connectors.emplace_back(config, deployment, MakeKeys, machine);
  }
  std::map<std::uint32_t, std::vector<AuthenticatedConnection>> ends;  // By session.
  auto link = ends.end();
  for (const Time deadline = ReadClock() + 30s; link == ends.end();) {
    ASSERT_LT(ReadClock(), deadline);
    poll_set_.Clear();
    for (const LinkConnector& connector : connectors) connector.AddTo(poll_set_);
    poll_set_.WaitUntil(ReadClock() + 1ms);
    for (LinkConnector& connector : connectors) {
      for (auto& connection : connector.HandleEvents(poll_set_, demands_, ReadClock()))
        ends[connection.session].push_back(std::move(connection));
    }
    link = std::ranges::find_if(ends, [](const auto& entry) { return entry.second.size() == 2; });
  }
  for (std::uint8_t index = 0; index < 3; ++index) {
    link->second[0].plane_sockets.at(index).Send(ViewAsBytes(index));
    BufferedSocket& receiver = link->second[1].plane_sockets.at(index);
    pollfd entry{receiver.GetDescriptor().Get(), POLLIN};
    ASSERT_TRUE(PollDescriptors({&entry, 1}, ReadClock() + 30s));
    Bytes received;
    receiver.Receive([&](ByteView bytes) {
      received.assign(bytes.begin(), bytes.end());
      return bytes.size();
    });
    EXPECT_EQ(received, Bytes{index});
  }
}

// The listener's queue holds one connection, so the kernel drops the SYNs of the others.
TEST_F(LinkConnectorTest, LateConnectionsOfABundleAreDialedAgainBesideTheOthers) {
  ClusterConfig config = config_;
  config.data_thread_count = 3;
  Deployment deployment = deployments_[0];
  deployment.base_port += 100;
  const FileDescriptor listener = ListenOnTcpSocket(deployment.GetNodeAddress(config, 1));
  ASSERT_EQ(listen(listener.Get(), 0), 0);
  LinkConnector dialer(config, deployment, MakeKeys, 0);
  const auto dial_and_accept = [&](Time now) {
    std::ignore = dialer.HandleEvents(poll_set_, demands_, now);
    pollfd entry{listener.Get(), POLLIN};
    EXPECT_TRUE(PollDescriptors({&entry, 1}, ReadClock() + 30s));
    std::ignore = dialer.HandleEvents(poll_set_, demands_, now);
    return AcceptConnection(listener);
  };
  const FileDescriptor first_connection = dial_and_accept(1s);
  EXPECT_TRUE(dial_and_accept(1400ms).IsOpen());
  pollfd entry{first_connection.Get(), POLLRDHUP};
  EXPECT_EQ(poll(&entry, 1, 0), 0) << "the dialer has closed the first connection";
}

// Linux records the effective user of the thread that calls listen or connect.
class LocalLinkUserTest : public LinkConnectorTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only root can act as a second user";
  }

  template <typename Function>
  static FileDescriptor CallAsOtherUser(Function function, const std::string& name) {
    constexpr uid_t kNobody = 65534;
    EXPECT_EQ(seteuid(kNobody), 0);
    FileDescriptor socket = function(name);
    EXPECT_EQ(seteuid(0), 0);
    return socket;
  }

  // Returns the result of the first read that does not block: 0 if the node only closed the socket.
  ssize_t RunUntilReadable(LinkConnector& connector, const std::function<int()>& get_socket) {
    ssize_t size = -1;
    for (const Time deadline = ReadClock() + 30s; size < 0 && ReadClock() < deadline;) {
      poll_set_.Clear();
      connector.AddTo(poll_set_);
      poll_set_.WaitUntil(ReadClock() + 1ms);
      std::ignore = connector.HandleEvents(poll_set_, demands_, ReadClock());
      char byte = 0;
      size = read(get_socket(), &byte, 1);
      if (size < 0 && errno == ECONNRESET) size = 0;
    }
    return size;
  }

  const ClusterConfig local_config_{.topology = MakeTorus({2, 1, 1})};
  const Deployment deployment_{.host_ips = deployments_[0].host_ips, .base_port = 13000};
  const std::string name_ = "hulmesh/" + deployment_.GetNodeAddress(local_config_, 1).ToString();
};

TEST_F(LocalLinkUserTest, DialerSendsNothingToListenerOfAnotherUser) {
  const FileDescriptor listener = CallAsOtherUser(ListenOnAbstractSocket, name_);
  LinkConnector dialer(local_config_, deployment_, {}, 0);
  FileDescriptor socket;
  const auto accept_once = [&] {
    if (!socket.IsOpen()) socket = AcceptConnection(listener);
    return socket.Get();
  };
  EXPECT_EQ(RunUntilReadable(dialer, accept_once), 0);
}

TEST_F(LocalLinkUserTest, AcceptorIgnoresValidGreetingOfAnotherUser) {
  LinkConnector acceptor(local_config_, deployment_, {}, 1);
  const FileDescriptor socket = CallAsOtherUser(ConnectToAbstractSocket, name_);
  const ClusterIdentity identity;
  const Bytes greeting = LinkHandshake(identity, local_config_.topology, 0, 0).TakeOutput();
  ASSERT_EQ(write(socket.Get(), greeting.data(), greeting.size()), std::ssize(greeting));
  EXPECT_EQ(RunUntilReadable(acceptor, [&] { return socket.Get(); }), 0);
}

}  // namespace
}  // namespace hulmesh
