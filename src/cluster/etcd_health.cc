#include "cluster/etcd_health.h"

#include <csignal>
#include <future>
#include <nlohmann/json.hpp>
#include <numeric>

#include "deployment/deployment.h"
#include "etcd/etcd_gateway.h"

namespace hulmesh {
namespace {

constexpr std::chrono::seconds kResponseTimeout{1};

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
  return successor->member;
}

}  // namespace hulmesh
