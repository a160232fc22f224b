#include "operations/cluster/etcd_health.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "base/check.h"
#include "io/retry.h"
#include "operations/deployment/deployment.h"
#include "operations/etcd/deployment_records.h"
#include "operations/etcd/etcd_gateway.h"
#include "operations/etcd/etcd_integrity.h"

namespace hulmesh {
namespace {

constexpr std::chrono::milliseconds kFastResponseTimeout{400};
constexpr std::chrono::seconds kLeaderChangeTimeout{5};

void BlockSigpipe() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

EtcdMemberHealth ReadMemberHealth(const StateDirectory& state_directory,
                                  const Deployment& deployment, int member) {
  BlockSigpipe();
  EtcdMemberHealth health{.member = member};
  try {
    EtcdConnection connection(deployment.GetEtcdClientAddress(member),
                              state_directory.GetCredentialsDirectory(), kConnectionTimeout);
    const nlohmann::json status = connection.Post("/v3/maintenance/status", "{}");
    health.member_id = status.at("header").at("member_id");
    health.is_leader = status.value("leader", "") == health.member_id;
    if (status.contains("errors")) health.error = status.at("errors").at(0);
    if (health.IsHealthy()) VerifyMemberData(connection, health.member_id);
  } catch (const CorruptData& error) {
    health.error = fmt::format("{}; {}", error.what(), DescribeEtcdRepair(deployment, member));
  } catch (const std::exception& error) {
    health.error = error.what();
  }
  return health;
}

// Returns the mean duration of the syncs of the member's log that end within kConnectionTimeout, or
// 0 if there are none or the member does not answer.
std::chrono::duration<double> MeasureSyncDuration(const StateDirectory& state_directory,
                                                  const Deployment& deployment, int member) {
  const auto parse_metric = [](const std::string& metrics, std::string_view suffix) {
    const std::string name = fmt::format("\netcd_disk_wal_fsync_duration_seconds_{} ", suffix);
    const std::size_t offset = metrics.find(name);
    return offset == std::string::npos ? 0 : std::strtod(&metrics[offset + name.size()], nullptr);
  };
  try {
    EtcdConnection connection(deployment.GetEtcdClientAddress(member),
                              state_directory.GetCredentialsDirectory(), kConnectionTimeout);
    const std::string first_sample = connection.ReadResponseBody("/metrics");
    std::this_thread::sleep_for(kConnectionTimeout);
    const std::string second_sample = connection.ReadResponseBody("/metrics");
    const auto compute_increase = [&](std::string_view suffix) {
      return parse_metric(second_sample, suffix) - parse_metric(first_sample, suffix);
    };
    return std::chrono::duration<double>(compute_increase("sum") /
                                         std::max(1.0, compute_increase("count")));
  } catch (const IoError&) {
    return {};
  }
}

// Returns an empty string if each of `members` completes a quorum read, and one of them leads.
std::string DescribeQuorumFailure(const StateDirectory& state_directory,
                                  std::span<const int> members) {
  const Deployment deployment = LoadDeployment(state_directory);
  for (const int member : members) {
    if (!CompletesQuorumRead(state_directory, deployment, member))
      return fmt::format("member {} is stalled or cannot reach the leader", member);
  }
  // After an election, the reads may have passed through a member that stops.
  const bool has_leader =
      std::ranges::any_of(ReadEtcdHealth(state_directory, members), &EtcdMemberHealth::is_leader);
  return has_leader ? "" : "no other member is the leader";
}

}  // namespace

bool CompletesQuorumRead(const StateDirectory& state_directory, const Deployment& deployment,
                         int member, std::chrono::milliseconds timeout) {
  EtcdGateway gateway({deployment.GetEtcdClientAddress(member)},
                      state_directory.GetCredentialsDirectory(), timeout);
  try {
    std::ignore = ReadDeploymentVersion(gateway);
  } catch (const IoError&) {
    return false;
  }
  return true;
}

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

std::vector<EtcdMemberHealth> MarkStalledEtcdMembers(const StateDirectory& state_directory,
                                                     std::vector<EtcdMemberHealth> members) {
  const auto leader = std::ranges::find_if(members, &EtcdMemberHealth::is_leader);
  if (leader == members.end() || !std::ranges::all_of(members, &EtcdMemberHealth::IsHealthy))
    return members;
  BlockSigpipe();
  const Deployment deployment = LoadDeployment(state_directory);
  // Slow followers or a slow network delay this read too, so only the leader's syncs are evidence.
  if (!CompletesQuorumRead(state_directory, deployment, leader->member, kFastResponseTimeout)) {
    const auto duration = MeasureSyncDuration(state_directory, deployment, leader->member);
    if (duration >= kFastResponseTimeout) {
      leader->error = fmt::format("its disk takes {:.1f} s for a sync", duration.count());
    }
    return members;
  }
  // A follower is not at fault if the leader is slow too.
  const auto fails_alone = [&](const EtcdMemberHealth& health) {
    return !CompletesQuorumRead(state_directory, deployment, health.member) &&
           CompletesQuorumRead(state_directory, deployment, leader->member, kFastResponseTimeout);
  };
  for (EtcdMemberHealth& health : members) {
    if (health.is_leader || !fails_alone(health)) continue;
    if (fails_alone(health)) health.error = "it is stalled or cannot reach the leader";
  }
  return members;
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

void RequireEtcdQuorumWithout(const StateDirectory& state_directory,
                              const std::vector<EtcdMemberHealth>& members,
                              std::span<const int> stopping_members) {
  if (stopping_members.empty()) return;
  std::vector<int> remaining_members;
  for (const EtcdMemberHealth& health : members) {
    if (health.IsHealthy() && std::ranges::count(stopping_members, health.member) == 0) {
      remaining_members.push_back(health.member);
    }
  }
  RetryAfterIoError(ReadClock() + kLeaderChangeTimeout, [&] {
    const std::string failure = DescribeQuorumFailure(state_directory, remaining_members);
    Require<IoError>(failure.empty(), "etcd would lose its quorum without member {}, because {}",
                     fmt::join(stopping_members, ", "), failure);
  });
}

}  // namespace hulmesh
