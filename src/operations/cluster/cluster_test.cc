#include "operations/cluster/cluster.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "io/clock.h"
#include "io/temporary_directory.h"
#include "operations/cluster/etcd_health.h"
#include "operations/cluster/etcd_member.h"
#include "operations/cluster/fault_injection.h"
#include "operations/deployment/credentials.h"
#include "operations/etcd/deployment_records.h"
#include "operations/etcd/election_request.h"
#include "operations/etcd/etcd_client.h"
#include "operations/etcd/etcd_connection.h"

// These tests run real nodes and etcd members.
namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr const char* kProgram = HULMESH_PROGRAM;

ClusterConfig MakeConfig() {
  ClusterConfig config{.topology = MakeTorus({3, 3, 1}), .expert_count = 8, .allow_faults = true};
  config.placement = MakeDefaultPlacement(config.topology, config.expert_count, 1);
  return config;
}

EtcdResponse WaitForResponse(EtcdClient& etcd) {
  while (true) {
    pollfd entry{.fd = etcd.GetEventDescriptor().Get(), .events = POLLIN};
    poll(&entry, 1, -1);
    if (const auto responses = etcd.TakeResponses(); !responses.empty()) return responses.front();
  }
}

template <typename Predicate>
bool WaitUntil(Predicate predicate) {
  for (const Time deadline = ReadClock() + 60s; ReadClock() < deadline;) {
    if (predicate()) return true;
    std::this_thread::sleep_for(20ms);
  }
  return false;
}

class ClusterTest : public testing::Test {
 protected:
  ClusterTest() { std::ignore = std::signal(SIGPIPE, SIG_IGN); }

  void Inject(std::string_view text) {
    InjectFault(directory_, ParseFault(SplitFaultFields(text)), kProgram);
  }
  NodeReport ReadReport(MachineId machine) { return probe_.ReadReports()[machine].value(); }
  bool WaitForMemberCount(int member_count) {
    return WaitUntil([&] { return ReadReport(0).status.member_count == member_count; });
  }
  bool WaitForFullService(MachineId machine) {
    return WaitUntil([&] {
      const auto report = probe_.ReadReports()[machine];
      return report && report->status.is_serving && report->status.has_all_links;
    });
  }
  // Repeats the request until its outcome is known.
  EtcdResponse RunTransaction(const EtcdRequest& request) {
    EtcdResponse response;
    EXPECT_TRUE(WaitUntil([&] {
      etcd_.SendRequest(request);
      response = WaitForResponse(etcd_);
      return response.status != EtcdStatus::kUnknown;
    }));
    return response;
  }

  // Of a second host without processes, whose predecessors thus have no port to probe.
  Deployment PublishAddress(const std::string& ip) {
    Deployment deployment = LoadDeployment(directory_);
    deployment.host_ips.push_back(ip);
    deployment.local_host_index = 1;
    deployment.has_unpublished_address = true;
    EtcdGateway gateway(ListEtcdAddresses(deployment), directory_.GetCredentialsDirectory(), 30s);
    SynchronizeDeployment(directory_, LoadClusterConfig(directory_), gateway, deployment);
    return deployment;
  }

  TemporaryCluster cluster_{MakeConfig(), {.executable = kProgram}};
  const StateDirectory& directory_ = cluster_.GetStateDirectory();
  NodeProbe probe_{directory_};
  EtcdClient etcd_{LoadDeployment(directory_), directory_};
};

TEST_F(ClusterTest, CountersAgreeWithTheKernel) {
  constexpr std::uint64_t kHandshakeBytes = 80;
  PortReport port;
  EXPECT_TRUE(WaitUntil([&] {  // The kernel may hold bytes back for a moment.
    port = ReadReport(4).ports[0];
    return port.kernel_sent_bytes == port.socket_bytes;
  }));
  const LinkByteCounts& counts = port.counts;
  EXPECT_EQ(port.socket_bytes % kHandshakeBytes,
            (counts.control_bytes + counts.storage_bytes) % kHandshakeBytes);
  EXPECT_GT(port.socket_bytes, kHandshakeBytes);
  EXPECT_GT(MeasureNodeMemoryBytes(directory_), 0U);
}

TEST_F(ClusterTest, KilledAndPausedMachinesLeaveAndRejoin) {
  const std::uint64_t incarnation = ReadReport(4).incarnation;
  Inject("kind=kill,machine=4");
  Inject("kind=pause,machine=8");
  EXPECT_EQ(GetNodeProcessState(directory_, 4), ProcessState::kDead);
  EXPECT_EQ(GetNodeProcessState(directory_, 8), ProcessState::kPaused);
  EXPECT_FALSE(probe_.ReadReports(1h)[8].has_value());
  ASSERT_TRUE(WaitForMemberCount(7));
  Inject("kind=restart,machine=4,wipe");
  Inject("kind=resume,machine=8");
  ASSERT_TRUE(WaitForMemberCount(9));
  EXPECT_TRUE(WaitForFullService(4));
  EXPECT_NE(ReadReport(4).incarnation, incarnation);
}

TEST_F(ClusterTest, CutLinkIsSilentAndOutlastsRestart) {
  Inject("kind=cut_link,machine=3,direction=+x");
  const std::uint64_t sent_bytes = ReadReport(4).ports[1].socket_bytes;
  ASSERT_TRUE(WaitUntil([&] { return !ReadReport(4).status.has_all_links; }));
  EXPECT_EQ(ReadReport(4).status.member_count, 9);
  Inject("kind=restart,machine=3");
  ASSERT_TRUE(WaitUntil([&] {
    const auto report = probe_.ReadReports()[3];
    return report && report->status.is_serving;
  }));
  EXPECT_FALSE(ReadReport(3).ports[0].is_connected);
  EXPECT_EQ(ReadReport(4).ports[1].socket_bytes, sent_bytes);
  Inject("kind=restore_link,machine=4,direction=-x");
  EXPECT_TRUE(WaitForFullService(4));
}

// The parameter says whether the client can use the members' Unix sockets.
class EtcdTransportTest : public ClusterTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(TlsAndUnixSocket, EtcdTransportTest, testing::Bool());

TEST_P(EtcdTransportTest, TransactionWritesOnlyIfItsConditionHolds) {
  // Leaves the client only one way to connect.
  if (GetParam()) {
    std::filesystem::remove(directory_.GetCredentialsDirectory() / kAuthorityFileName);
  } else {
    for (int member = 0; member < kEtcdMemberCount; ++member) {
      std::filesystem::remove(directory_.GetEtcdSocketPath(member));
    }
  }
  Bytes large_value(3 << 20);  // Exceeds the flow control windows and the socket buffers.
  std::iota(large_value.begin(), large_value.end(), 0);
  const EtcdRequest create{.request_id = 5,
                           .condition = KeyValue{"test/a"},
                           .puts = {{"test/a", {1}}, {"test/b", large_value}, {"test/c"}},
                           .reads = {{"test/", "test0"}}};
  for (const EtcdStatus expected : {EtcdStatus::kApplied, EtcdStatus::kConditionFailed}) {
    const EtcdResponse response = RunTransaction(create);
    EXPECT_EQ(response.request_id, 5);
    EXPECT_EQ(response.status, expected);
    ASSERT_EQ(response.values.size(), 3);
    EXPECT_EQ(response.values[1].key, "test/b");
    EXPECT_TRUE(response.values[1].value == large_value);
  }

  EtcdRequest remove{.condition = KeyValue{"test/a", {2}},
                     .puts = {{"test/d", large_value}, {"test/e", large_value}},
                     .deletions = {{"test/a", "test/c"}},
                     .reads = {{"test/a"}, {"test/", "test0"}}};
  EXPECT_EQ(RunTransaction(remove).values.size(), 4);
  remove.condition->value = {1};
  const EtcdResponse removed = RunTransaction(remove);
  EXPECT_EQ(removed.status, EtcdStatus::kApplied);
  ASSERT_EQ(removed.values.size(), 3);
  EXPECT_EQ(removed.values[0].key, "test/c");
}

TEST_F(ClusterTest, EtcdClientFindsTheLeaderAgainAfterItIsKilled) {
  const auto prefers_leader = [&] {
    RunTransaction({.reads = {{"test"}}});
    const nlohmann::json status =
        EtcdConnection(LoadDeployment(directory_).GetEtcdClientAddress(etcd_.GetPreferredMember()),
                       directory_.GetCredentialsDirectory())
            .Post("/v3/maintenance/status", "{}");
    return status.value("leader", "") == status.at("header").at("member_id");
  };
  ASSERT_TRUE(WaitUntil(prefers_leader));
  Inject(fmt::format("kind=kill,etcd_member={}", etcd_.GetPreferredMember()));
  EXPECT_TRUE(WaitUntil(prefers_leader));
}

// Like a root, it repeats a request after 200 ms without an answer.
TEST_F(ClusterTest, EtcdClientStaysAwayFromPausedLeaderOnceItIsReplaced) {
  std::uint64_t request_id = 0;
  const auto run_transaction = [&] {
    const std::uint64_t first_id = request_id + 1;
    for (Time retry_time{};;) {
      if (ReadClock() >= retry_time) {
        etcd_.SendRequest({.request_id = ++request_id, .puts = {{"test", {7}}}});
        retry_time = ReadClock() + 200ms;
      }
      pollfd entry{.fd = etcd_.GetEventDescriptor().Get(), .events = POLLIN};
      poll(&entry, 1, 10);
      for (const EtcdResponse& response : etcd_.TakeResponses()) {
        if (response.request_id >= first_id && response.status == EtcdStatus::kApplied) return;
      }
    }
  };
  std::vector<EtcdMemberHealth> members;
  const auto find_leader = [&] {
    return std::ranges::find_if(members, &EtcdMemberHealth::is_leader);
  };
  ASSERT_TRUE(WaitUntil([&] {
    members = ReadEtcdHealth(directory_);
    return find_leader() != members.end();
  }));
  const int leader = find_leader()->member;
  run_transaction();
  Inject(fmt::format("kind=pause,etcd_member={}", leader));
  for (int count = 0; count < 30; ++count) {
    run_transaction();
    ASSERT_NE(etcd_.GetPreferredMember(), leader) << "count=" << count;
  }
  EXPECT_FALSE(ReadEtcdHealth(directory_)[leader].IsHealthy());
}

// The leader is healthy, so etcd has no reason of its own for an election.
TEST_F(ClusterTest, ElectionRequestMakesEachEtcdMemberTheLeader) {
  const Deployment deployment = LoadDeployment(directory_);
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    EtcdConnection connection(deployment.GetEtcdClientAddress(member),
                              directory_.GetCredentialsDirectory());
    const auto try_election = [&] {
      const nlohmann::json response = connection.Post("/v3/maintenance/status", "{}");
      const auto parse_header = [&](const char* name) {
        return std::stoull(response.at("header").at(name).get<std::string>());
      };
      const EtcdMemberStatus status{.cluster_id = parse_header("cluster_id"),
                                    .member_id = parse_header("member_id"),
                                    .leader_id = std::stoull(response.value("leader", "0")),
                                    .raft_term = parse_header("raft_term"),
                                    .version = response.at("version")};
      if (status.leader_id != 0 && !status.IsLeader())
        RequestEtcdElection(directory_, deployment, {member, status, status.leader_id});
      return status.IsLeader();
    };
    EXPECT_TRUE(WaitUntil(try_election)) << "member=" << member;
  }
}

TEST_F(ClusterTest, EtcdReadPassesThroughTheRaftLog) {
  const auto read_status = [&] {
    return EtcdConnection(
               LoadDeployment(directory_).GetEtcdClientAddress(etcd_.GetPreferredMember()),
               directory_.GetCredentialsDirectory())
        .Post("/v3/maintenance/status", "{}");
  };
  const auto get_raft_index = [](const nlohmann::json& status) {
    return std::stoull(status.at("raftIndex").get<std::string>());
  };
  constexpr int kReadCount = 20;
  RunTransaction({.puts = {{"test", {7}}}});
  const nlohmann::json initial_status = read_status();
  for (int count = 0; count < kReadCount; ++count) {
    EXPECT_EQ(RunTransaction({.reads = {{"test"}}}).values.at(0).value, Bytes{7});
  }
  // The client may have turned to a follower, which learns of the last entry later.
  EXPECT_TRUE(WaitUntil([&] {
    return get_raft_index(read_status()) >= get_raft_index(initial_status) + kReadCount;
  }));
}

TEST_F(ClusterTest, EtcdClientRefusesMembersWithCertificateOfAnotherAuthority) {
  const TemporaryDirectory temporary;
  const StateDirectory other(temporary.GetPath());
  const Deployment deployment = LoadDeployment(directory_);
  CreateCredentials(other.GetCredentialsDirectory(), deployment.host_ips);
  // The members would accept this client.
  for (const char* name : {kCertificateFileName, kKeyFileName}) {
    std::filesystem::copy_file(directory_.GetCredentialsDirectory() / name,
                               other.GetCredentialsDirectory() / name,
                               std::filesystem::copy_options::overwrite_existing);
  }
  EtcdClient etcd(deployment, other);
  etcd.SendRequest({.puts = {{"test", {7}}}});
  EXPECT_EQ(WaitForResponse(etcd).status, EtcdStatus::kUnknown);
  EXPECT_TRUE(RunTransaction({.reads = {{"test"}}}).values.empty());
}

TEST_F(ClusterTest, ReplacedHostCannotWriteUntilItsAddressIsPublishedAgain) {
  const auto write_as = [&](const Deployment& deployment) {
    etcd_.SetDeployment(deployment);
    return RunTransaction({.condition = KeyValue{"test/absent"}, .puts = {{"test/a", {1}}}}).status;
  };
  const Deployment first = PublishAddress("127.0.0.2");
  EXPECT_EQ(write_as(first), EtcdStatus::kApplied);
  const Deployment spare = PublishAddress("127.0.0.3");
  EXPECT_EQ(write_as(first), EtcdStatus::kConditionFailed);
  EXPECT_EQ(write_as(spare), EtcdStatus::kApplied);
  EXPECT_EQ(write_as(PublishAddress("127.0.0.2")), EtcdStatus::kApplied);
  EXPECT_EQ(write_as(spare), EtcdStatus::kConditionFailed);
}

TEST_F(ClusterTest, WritesFailOnceAMembersHostIsReplaced) {
  Deployment writer = PublishAddress("127.0.0.2");
  const HostAddress member = writer.GetHostAddress(1);
  writer.local_host_index = 0;
  etcd_.SetDeployment(writer);
  const auto write_with = [&](std::vector<HostAddress> member_hosts, std::uint8_t value) {
    return RunTransaction({.condition = KeyValue{"test/absent"},
                           .puts = {{"test/a", {value}}},
                           .reads = {{"test/a"}},
                           .member_hosts = std::move(member_hosts)});
  };
  EXPECT_EQ(write_with({member}, 1).status, EtcdStatus::kApplied);
  const HostAddress spare = PublishAddress("127.0.0.3").GetHostAddress(1);
  // Without `member_hosts`, the write belongs to the previous epoch.
  for (const EtcdResponse& response : {write_with({}, 2), write_with({member}, 3)}) {
    EXPECT_EQ(response.status, EtcdStatus::kConditionFailed);
    EXPECT_EQ(response.replaced_hosts, std::vector{member});
    EXPECT_EQ(response.values.at(0).value, Bytes{1});
  }
  EXPECT_EQ(write_with({spare}, 4).status, EtcdStatus::kApplied);
  std::ignore = PublishAddress("127.0.0.4");
  EXPECT_EQ(write_with({}, 5).replaced_hosts, std::vector{spare});
}

TEST_F(ClusterTest, EtcdKeepsDataThroughPausedAndWipedMembers) {
  RunTransaction({.puts = {{"test", {7}}}});
  const EtcdRequest read{.reads = {{"test"}}};
  Inject("kind=pause,etcd_member=0");
  EXPECT_EQ(RunTransaction(read).values.at(0).value, Bytes{7});
  Inject("kind=restart,etcd_member=0,wipe");
  ASSERT_TRUE(WaitUntil([&] { return HasEtcdData(directory_, 0); }));
  Inject("kind=kill,etcd_member=1");  // The quorum now needs the replaced member.
  EXPECT_EQ(RunTransaction(read).values.at(0).value, Bytes{7});
}

}  // namespace
}  // namespace hulmesh
