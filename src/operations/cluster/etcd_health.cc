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
#include "operations/etcd/etcd_membership.h"

namespace hulmesh {
namespace {

constexpr std::chrono::milliseconds kFastResponseTimeout{400};
constexpr std::chrono::seconds kLeaderChangeTimeout{5};
constexpr int kMaxAttemptCount = 4;

void BlockSigpipe() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// Repeats `attempt` with a new connection after an IoError, since a few lost packets fail one. It
// gets the timeout of a response. Rethrows the error once the port proves to be closed or silent,
// or after the time for which a root waits too.
template <typename Attempt>
void RepeatAfterPacketLoss(const TcpAddress& address, const Attempt& attempt) {
  const Time deadline = ReadClock() + EtcdConnection::kTransferTimeout;
  for (int count = 1;; ++count) {
    try {
      return attempt(count == 1 ? kConnectionTimeout : EtcdConnection::kTransferTimeout);
    } catch (const IoError&) {
      if (count == kMaxAttemptCount || ReadClock() >= deadline ||
          !IsAnyPortOpen(std::array{address}))
        throw;
    }
  }
}

// Throws Error if the response is from another etcd than the one of this host.
void RequireOwnCluster(const Deployment& deployment, const nlohmann::json& response) {
  Require<Error>(deployment.etcd_cluster_id.empty() ||
                     response.at("header").at("cluster_id") == deployment.etcd_cluster_id,
                 "it belongs to another etcd cluster; if that one is obsolete, run `hulmesh down "
                 "--remove` and `hulmesh up` without --create on its host");
}

// Throws Error unless a quorum has synced a new entry of the Raft log, and the member has applied
// it.
void RunEmptyWrite(const StateDirectory& state_directory, const Deployment& deployment, int member,
                   std::chrono::milliseconds timeout) {
  EtcdConnection connection(deployment.GetEtcdClientAddress(member),
                            state_directory.GetCredentialsDirectory(), timeout);
  RequireOwnCluster(deployment, PostEmptyWrite(connection));
}

EtcdMemberHealth ReadMemberHealth(const StateDirectory& state_directory,
                                  const Deployment& deployment, int member) {
  BlockSigpipe();
  EtcdMemberHealth health{.member = member};
  const TcpAddress address = deployment.GetEtcdClientAddress(member);
  try {
    RepeatAfterPacketLoss(address, [&](std::chrono::milliseconds timeout) {
      EtcdConnection connection(address, state_directory.GetCredentialsDirectory(), timeout);
      const nlohmann::json status = connection.Post("/v3/maintenance/status", "{}");
      health.member_id = status.at("header").at("member_id");
      RequireOwnCluster(deployment, status);
      health.is_leader = status.value("leader", "") == health.member_id;
      health.error =
          status.contains("errors") ? status.at("errors").at(0).get<std::string>() : std::string();
      if (health.IsHealthy()) VerifyMemberData(connection, health.member_id);
    });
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

// Slow followers or a slow network delay a write too, so only the leader's syncs are evidence.
// Returns an empty string without that.
std::string DescribeSlowLeader(const StateDirectory& state_directory, const Deployment& deployment,
                               int member) {
  try {
    RunEmptyWrite(state_directory, deployment, member, kFastResponseTimeout);
    return "";
  } catch (const Error&) {
    const auto duration = MeasureSyncDuration(state_directory, deployment, member);
    return duration < kFastResponseTimeout
               ? ""
               : fmt::format("its disk takes {:.1f} s for a sync", duration.count());
  }
}

// Returns an empty string if each of `members` completes a write, and one of them leads.
std::string DescribeQuorumFailure(const StateDirectory& state_directory,
                                  std::span<const int> members) {
  const Deployment deployment = LoadDeployment(state_directory);
  for (const int member : members) {
    if (!CompletesQuorumWrite(state_directory, deployment, member))
      return fmt::format("member {} is stalled or cannot reach the leader", member);
  }
  // After an election, the writes may have passed through a member that stops.
  const bool has_leader =
      std::ranges::any_of(ReadEtcdHealth(state_directory, members), &EtcdMemberHealth::is_leader);
  return has_leader ? "" : "no other member is the leader";
}

}  // namespace

bool CompletesQuorumWrite(const StateDirectory& state_directory, const Deployment& deployment,
                          int member) {
  try {
    RepeatAfterPacketLoss(deployment.GetEtcdClientAddress(member),
                          [&](std::chrono::milliseconds timeout) {
                            RunEmptyWrite(state_directory, deployment, member, timeout);
                          });
  } catch (const Error&) {
    return false;
  }
  return true;
}

bool MayHaveEtcdVoter(const StateDirectory& state_directory, int host_index) {
  const Deployment deployment = LoadDeployment(state_directory);
  const std::vector<int> members = deployment.GetEtcdMembers(host_index);
  if (members.empty()) return false;
  try {
    EtcdGateway gateway(ListEtcdAddresses(deployment), state_directory.GetCredentialsDirectory());
    // Afterwards, the list of the member that has answered is current.
    std::ignore = ReadDeploymentVersion(gateway);
    const std::vector<EtcdMemberEntry> entries = ListEtcdMembers(gateway, deployment);
    return std::ranges::any_of(
        members, [&](int member) { return FindEtcdMember(entries, member).has_value(); });
  } catch (const IoError&) {
    return true;
  }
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
  if (std::ranges::none_of(members, &EtcdMemberHealth::IsHealthy)) return members;
  const Deployment deployment = LoadDeployment(state_directory);
  std::vector<std::future<void>> checks;
  for (EtcdMemberHealth& health : members) {
    if (!health.IsHealthy()) continue;
    checks.push_back(std::async(std::launch::async, [&] {
      BlockSigpipe();
      if (health.is_leader)
        health.error = DescribeSlowLeader(state_directory, deployment, health.member);
      if (!health.IsHealthy() || CompletesQuorumWrite(state_directory, deployment, health.member))
        return;
      health.error = "it completes no write: it is stalled, or reaches no quorum whose disks work";
      health.is_leader = false;  // With a hung disk, it does not learn of its successor.
    }));
  }
  for (std::future<void>& check : checks) check.get();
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
