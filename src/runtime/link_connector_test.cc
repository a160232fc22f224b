#include "runtime/link_connector.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "io/clock.h"
#include "runtime/credentials.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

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
  bool RunRound() {
    poll_set_.Clear();
    first_.AddTo(poll_set_);
    second_.AddTo(poll_set_);
    poll_set_.WaitUntil(ReadClock() + 1ms);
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
  LinkConnector first_{config_, deployments_[0], {}, 0};
  LinkConnector second_{config_, deployments_[1], {}, 1};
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
  SetDescriptorLimit(original_limit_.rlim_cur);
  EXPECT_TRUE(RunUntilConnected());
}

}  // namespace
}  // namespace hulmesh
