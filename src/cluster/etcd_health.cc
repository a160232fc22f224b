#include "cluster/etcd_health.h"

#include <csignal>
#include <future>
#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "base/check.h"
#include "deployment/deployment.h"
#include "etcd/deployment_records.h"
#include "etcd/etcd_gateway.h"
#include "io/clock.h"

namespace hulmesh {
namespace {

constexpr std::chrono::seconds kResponseTimeout{1};
constexpr std::chrono::seconds kLeaderChangeTimeout{5};

EtcdMemberHealth ReadMemberHealth(const StateDirectory& state_directory,
                                  const Deployment& deployment, int member) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  EtcdMemberHealth health{.member = member};
  try {
    EtcdConnection connection(deployment.GetEtcdClientAddress(member),
                              state_directory.GetCredentialsDirectory(), kResponseTimeout);
    const nlohmann::json status = connection.Post("/v3/maintenance/status", "{}");
    health.member_id = status.at("header").at("member_id");
    health.is_leader = status.value("leader", "") == health.member_id;
    if (status.contains("errors")) health.error = status.at("errors").at(0);
    if (health.IsHealthy()) VerifyMemberHead(connection);
  } catch (const std::exception& error) {
    health.error = error.what();
  }
  return health;
}

// A read that needs a quorum passes from the member to its leader and back.
void RequireLeaderConnection(const StateDirectory& state_directory, const Deployment& deployment,
                             int member, int leader) {
  EtcdGateway gateway({deployment.GetEtcdClientAddress(member)},
                      state_directory.GetCredentialsDirectory(), kResponseTimeout);
  for (const Time deadline = ReadClock() + kLeaderChangeTimeout;;) {
    try {
      std::ignore = ReadDeploymentVersion(gateway);
      return;
    } catch (const IoError&) {
      Require<IoError>(ReadClock() < deadline,
                       "etcd loses its quorum without this host, because member {} cannot reach "
                       "member {}",
                       member, leader);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

}  // namespace

std::vector<EtcdMemberHealth> ReadEtcdHealth(const StateDirectory& state_directory,
                                             std::span<const int> members) {
  const Deployment deployment = LoadDeployment(state_directory);
  std::vector<std::future<EtcdMemberHealth>> requests;
  for (const int member : members) {
    requests.push_back(std::async(std::launch::async, ReadMemberHealth, std::cref(state_directory),
                                  std::cref(deployment), member));
  }
  std::vector<EtcdMemberHealth> results;
  results.reserve(requests.size());
  for (auto& request : requests) results.push_back(request.get());
  return results;
}

std::vector<EtcdMemberHealth> ReadEtcdHealth(const StateDirectory& state_directory) {
  std::array<int, kEtcdMemberCount> members{};
  std::iota(members.begin(), members.end(), 0);
  return ReadEtcdHealth(state_directory, members);
}

std::optional<int> TransferEtcdLeadership(const StateDirectory& state_directory,
                                          const std::vector<EtcdMemberHealth>& members,
                                          std::span<const int> stopping_members) {
  const Deployment deployment = LoadDeployment(state_directory);
  const auto is_stopping = [&](const EtcdMemberHealth& health) {
    return std::ranges::count(stopping_members, health.member) > 0;
  };
  const auto leader = std::ranges::find_if(members, [&](const EtcdMemberHealth& health) {
    return health.is_leader && is_stopping(health);
  });
  const auto successor = std::ranges::find_if(members, [&](const EtcdMemberHealth& health) {
    return health.IsHealthy() && !is_stopping(health);
  });
  if (leader == members.end() || successor == members.end()) return std::nullopt;
  EtcdConnection(deployment.GetEtcdClientAddress(leader->member),
                 state_directory.GetCredentialsDirectory())
      .Post("/v3/maintenance/transfer-leadership",
            nlohmann::json{{"targetID", successor->member_id}}.dump());
  // Their health has shown only that each reaches the previous leader.
  for (const EtcdMemberHealth& health : members) {
    if (health.IsHealthy() && !is_stopping(health) && health.member != successor->member) {
      RequireLeaderConnection(state_directory, deployment, health.member, successor->member);
    }
  }
  return successor->member;
}

}  // namespace hulmesh
