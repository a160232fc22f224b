#include "monitor/snapshot.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <numeric>

#include "client/status_query.h"
#include "cluster/node_probe.h"
#include "deployment/credentials.h"
#include "hulmesh/client.h"

namespace hulmesh {
namespace {

// The counts include the other experts of refused tokens, which are not sent, if they include an
// expert without a host.
double EstimateSentShare(const HostLists& live_hosts, const ClusterStatus& status,
                         const StepStatus& step) {
  for (std::size_t expert = 0; expert < status.expert_counts.size(); ++expert) {
    if (status.expert_counts[expert] > 0 && live_hosts[expert].empty()) {
      return 1 - static_cast<double>(step.refused_count) / step.token_count;
    }
  }
  return 1;
}

// Returns, per machine, the expected number of tokens that have at least one expert there.
std::vector<double> EstimateReceivedTokens(const ClusterConfig& config, const ClusterStatus& status,
                                           const StepStatus& step) {
  const HostLists live_hosts =
      config.MakePlacement().ListLiveHosts(step.layer, status.members - status.absent_workers);
  const double sent_share = EstimateSentShare(live_hosts, status, step);
  const double sent_count = std::max(1U, step.token_count - step.refused_count);
  std::vector<double> received_counts(config.GetMachineCount());
  for (int expert = 0; expert < config.expert_count; ++expert) {
    const auto live_host_count = static_cast<double>(live_hosts[expert].size());
    for (const MachineId host : live_hosts[expert]) {
      const double copy_count = sent_share * status.expert_counts[expert] / live_host_count;
      received_counts[host] += copy_count * (1 - received_counts[host] / sent_count);
    }
  }
  return received_counts;
}

void QueryRoot(const StateDirectory& state_directory, Timeout timeout, Snapshot& snapshot) {
  if (snapshot.running_process_count == 0) {
    snapshot.error =
        fmt::format("no node runs on this host; start it with `hulmesh up --state-dir {}`",
                    state_directory.GetRoot().string());
    return;
  }
  try {
    ClusterStatus status = QueryClusterStatus(state_directory.GetRoot(), timeout);
    // Nothing reaches a suspected machine, so every view counts it as dead.
    status.members = status.members - status.suspected;
    if (!status.suspected.IsEmpty()) status.result_counts.reset();
    if (status.placement_version != 0) {
      snapshot.config.placement =
          Client(state_directory.GetRoot(), {.timeout = timeout}).GetPlacement();
    }
    snapshot.status = std::move(status);
  } catch (const Unavailable&) {
    snapshot.error = fmt::format(
        "{} nodes run on this host, but no root answered within {} s. A root needs etcd and half "
        "of the members; see {}",
        snapshot.running_process_count, timeout.count(), state_directory.GetLogPath().string());
  }
}

}  // namespace

Snapshot TakeSnapshot(const StateDirectory& state_directory, Timeout timeout) {
  Snapshot snapshot{.config = LoadClusterConfig(state_directory),
                    .deployment = LoadDeployment(state_directory),
                    .free_disk_bytes = std::filesystem::space(state_directory.GetRoot()).available};
  auto etcd_members =
      std::async(std::launch::async, [&] { return ReadEtcdHealth(state_directory); });
  const std::filesystem::path credentials = state_directory.GetCredentialsDirectory();
  snapshot.has_credentials = access(credentials.c_str(), X_OK) == 0 || errno != EACCES;
  try {
    if (snapshot.has_credentials)
      ValidateCredentials(credentials, snapshot.deployment.ListEtcdIps());
  } catch (const Error& error) {
    snapshot.credentials_error = error.what();
  }
  for (const MachineId machine : ListLocalMachines(state_directory)) {
    snapshot.running_process_count +=
        GetNodeProcessState(state_directory, machine) != ProcessState::kDead;
  }
  QueryRoot(state_directory, timeout, snapshot);
  snapshot.etcd_members = etcd_members.get();
  return snapshot;
}

std::vector<int> FindUnhostedExperts(const ClusterConfig& config, const MachineSet& machines) {
  const Placement placement = config.MakePlacement();
  std::vector<int> experts;
  for (int expert = 0; expert < config.expert_count; ++expert) {
    for (int layer = 0; layer < std::ssize(config.placement); ++layer) {
      if ((MachineSet(placement.GetHosts(layer, expert)) & machines).IsEmpty()) {
        experts.push_back(expert);
        break;
      }
    }
  }
  return experts;
}

std::optional<double> EstimateIdealSeconds(const ClusterConfig& config,
                                           const ClusterStatus& status) {
  if (config.link_bytes_per_second == 0 || status.recent_steps.empty() ||
      status.recent_steps.back().token_count == 0 ||
      std::ssize(status.expert_counts) != config.expert_count) {
    return std::nullopt;
  }
  const std::vector<double> received_counts =
      EstimateReceivedTokens(config, status, status.recent_steps.back());
  const int member_count = status.members.GetCount();
  const double sent_count =
      std::accumulate(received_counts.begin(), received_counts.end(), 0.0) / member_count;
  const double remote_share = 1 - 1.0 / member_count;
  std::vector<double> port_rates(config.GetMachineCount());
  for (const LinkStatus& link : status.links) {
    if (!link.is_live) continue;
    port_rates[GetSender(link.link)] += link.measured_fraction * config.link_bytes_per_second;
  }

  const double dispatch_bytes = config.GetDispatchRowBytes();
  const double result_bytes = config.GetResultRowBytes();
  double seconds = 0;
  for (int machine = 0; machine < config.GetMachineCount(); ++machine) {
    if (port_rates[machine] == 0) continue;
    const double input_bytes =
        received_counts[machine] * dispatch_bytes + sent_count * result_bytes;
    const double output_bytes =
        sent_count * dispatch_bytes + received_counts[machine] * result_bytes;
    seconds =
        std::max(seconds, remote_share * std::max(input_bytes, output_bytes) / port_rates[machine]);
  }
  return seconds;
}

}  // namespace hulmesh
