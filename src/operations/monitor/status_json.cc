#include "operations/monitor/status_json.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "operations/monitor/diagnosis.h"
#include "operations/monitor/problems.h"
#include "operations/monitor/step_limit.h"

namespace hulmesh {
namespace {

using nlohmann::json;

constexpr std::size_t kListedLinkCount = 5;
constexpr std::size_t kListedExpertCount = 8;

json DescribeLink(const ClusterConfig& config, const LinkStatus& link) {
  json description = {{"machine", GetSender(link.link)},
                      {"direction", GetLinkDirection(link.link)},
                      {"neighbor", config.topology.GetEndpoint(link.link).machine},
                      {"measured_fraction", link.is_live ? link.measured_fraction : 0},
                      {"weight", link.weight},
                      {"step_bytes", link.step_bytes},
                      {"step_fraction", link.step_fraction},
                      {"peak_queue_bytes", link.peak_queue_bytes},
                      {"busy_seconds", nullptr}};
  if (link.is_live && config.link_bytes_per_second > 0) {
    description["busy_seconds"] =
        link.step_bytes / (link.step_fraction * config.link_bytes_per_second);
  }
  return description;
}

template <typename Predicate>
json DescribeLinks(const ClusterConfig& config, const std::vector<LinkStatus>& links,
                   Predicate is_listed) {
  json descriptions = json::array();
  for (const LinkStatus& link : links) {
    if (is_listed(link)) descriptions.push_back(DescribeLink(config, link));
  }
  return descriptions;
}

std::vector<LinkStatus> FindBusiestLinks(std::vector<LinkStatus> links) {
  std::erase_if(links,
                [](const LinkStatus& link) { return !link.is_live || link.step_bytes == 0; });
  std::stable_sort(links.begin(), links.end(), [](const LinkStatus& left, const LinkStatus& right) {
    return left.step_bytes / left.step_fraction > right.step_bytes / right.step_fraction;
  });
  links.resize(std::min(links.size(), kListedLinkCount));
  return links;
}

json DescribeHotExperts(const ClusterConfig& config, const ClusterStatus& status) {
  const std::vector<std::uint32_t>& counts = status.expert_counts;
  const double mean_count =
      std::accumulate(counts.begin(), counts.end(), 0.0) / config.expert_count;
  std::vector<int> experts(counts.size());
  std::iota(experts.begin(), experts.end(), 0);
  std::erase_if(experts, [&](int expert) { return counts[expert] <= mean_count; });
  std::stable_sort(experts.begin(), experts.end(),
                   [&](int left, int right) { return counts[left] > counts[right]; });
  experts.resize(std::min(experts.size(), kListedExpertCount));

  const Placement placement = config.MakePlacement();
  const int layer = status.recent_steps.empty() ? 0 : status.recent_steps.back().layer;
  json descriptions = json::array();
  for (const int expert : experts) {
    const auto hosts = placement.GetHosts(layer, expert);
    descriptions.push_back({{"expert", expert},
                            {"token_count", counts[expert]},
                            {"mean_ratio", counts[expert] / mean_count},
                            {"hosts", std::vector(hosts.begin(), hosts.end())}});
  }
  return descriptions;
}

json DescribeSteps(const std::vector<StepStatus>& steps) {
  json descriptions = json::array();
  for (const StepStatus& step : steps) {
    descriptions.push_back({{"step", step.step},
                            {"epoch", step.epoch},
                            {"layer", step.layer},
                            {"status", step.is_committed ? "acknowledged" : "failed"},
                            {"token_count", step.token_count},
                            {"refused_count", step.refused_count},
                            {"step_seconds", step.seconds},
                            {"label", step.timing.label},
                            {"limit", nullptr},
                            {"waited_for", nullptr},
                            {"phase_seconds", nullptr}});
    if (!step.is_committed) continue;
    const Duration commit_time =
        std::chrono::round<Duration>(std::chrono::duration<double>(step.seconds)) -
        std::chrono::microseconds(step.timing.total);
    descriptions.back().update(DescribeStepLimit(step.timing, ConvertToMicroseconds(commit_time)));
  }
  return descriptions;
}

json DescribeNonDurableSteps(const NonDurableSteps& steps) {
  json slowest;
  if (steps.recent_slowest.total > 0) {
    slowest = DescribeStepLimit(steps.recent_slowest, 0);
    slowest["step_seconds"] = slowest["phase_seconds"]["exchange"];
  }
  return {{"non_durable_step_count", steps.totals.step_count},
          {"non_durable_failed_step_count", steps.totals.failed_step_count},
          {"non_durable_token_count", steps.totals.token_count},
          {"non_durable_refused_token_count", steps.totals.refused_token_count},
          {"non_durable_seconds",
           ConvertToSeconds(std::chrono::microseconds(steps.totals.total_microseconds))},
          {"non_durable_recent_step", slowest}};
}

json DescribeJobs(const std::vector<JobStatus>& jobs) {
  json descriptions = json::array();
  for (const JobStatus& job : jobs) {
    descriptions.push_back({{"job", job.job},
                            {"state", job.is_running ? "running" : "suspended"},
                            {"model_id", job.model_id},
                            {"next_call", job.next_index},
                            {"ranks", job.world.ToVector()},
                            {"awaited_ranks", job.awaited_ranks.ToVector()},
                            {"joining_ranks", job.joining_ranks.ToVector()},
                            {"lost_ranks", job.lost_ranks.ToVector()},
                            {"pending_seconds", job.pending_seconds},
                            {"awaited", job.awaited.empty() ? json() : json(job.awaited)}});
  }
  return descriptions;
}

json DescribeHosts(const Snapshot& snapshot, const ClusterStatus& status) {
  const std::size_t host_count = snapshot.deployment.host_ips.size();
  std::vector<MachineSet> machines(host_count);
  for (MachineId machine = 0; machine < snapshot.config.GetMachineCount(); ++machine) {
    machines[GetHostIndex(snapshot.config, machine)].Insert(machine);
  }
  json descriptions = json::array();
  for (int index = 0; index < std::ssize(machines); ++index) {
    descriptions.push_back(
        {{"name", snapshot.deployment.GetHostName(index)},
         {"machine_count", machines[index].GetCount()},
         {"member_count", (machines[index] & status.members).GetCount()},
         {"absent_count", (machines[index] & status.absent_machines).GetCount()}});
  }
  return descriptions;
}

json DescribeEtcdMembers(const Snapshot& snapshot) {
  json descriptions = json::array();
  for (const EtcdMemberHealth& health : snapshot.etcd_members) {
    const Deployment& deployment = snapshot.deployment;
    descriptions.push_back(
        {{"member", health.member},
         {"host", deployment.GetHostName(deployment.etcd_host_indexes.at(health.member))},
         {"is_healthy", snapshot.has_credentials ? json(health.IsHealthy()) : json()},
         {"is_leader", snapshot.has_credentials ? json(health.is_leader) : json()},
         {"error", health.IsHealthy() ? json() : json(health.error)}});
  }
  return descriptions;
}

json DescribeLayers(const std::vector<LayerStatus>& layers) {
  json descriptions = json::array();
  for (const LayerStatus& layer : layers) {
    json experts = json::array();
    for (const HotExpert& expert : layer.hot_experts) {
      experts.push_back({{"expert", expert.expert},
                         {"mean_ratio", expert.mean_ratio},
                         {"replica_count", expert.replica_count}});
    }
    descriptions.push_back({{"layer", layer.layer},
                            {"replica_count", layer.replica_count},
                            {"busiest_machine", layer.busiest_machine},
                            {"busiest_mean_ratio", layer.busiest_mean_ratio},
                            {"hot_experts", std::move(experts)}});
  }
  return descriptions;
}

json DescribePlacementChanges(const std::vector<PlacementChange>& changes) {
  json descriptions = json::array();
  for (const PlacementChange& change : changes) {
    descriptions.push_back({{"version", change.version},
                            {"step", change.step},
                            {"moved_slot_count", change.moved_slot_count},
                            {"error", change.error.empty() ? json() : json(change.error)}});
  }
  return descriptions;
}

json DescribeFailingReplicas(const ClusterConfig& config, const ClusterStatus& status) {
  json descriptions = json::array();
  if (status.failing_replicas.IsEmpty()) return descriptions;
  const Placement placement = config.MakePlacement();
  for (const Replica& replica : status.failing_replicas.replicas) {
    if (replica.layer >= config.layer_count || replica.expert >= config.expert_count ||
        !replica.IsIn(placement)) {
      continue;
    }
    descriptions.push_back(
        {{"layer", replica.layer}, {"expert", replica.expert}, {"machine", replica.machine}});
  }
  return descriptions;
}

json DescribeStatus(const Snapshot& snapshot, const ClusterStatus& status) {
  const ClusterConfig& config = snapshot.config;
  const auto get_result_count = [&](std::uint64_t ResultCounts::*count) {
    return status.result_counts ? json(*status.result_counts.*count) : json();
  };
  const MachineSet& members = status.members;
  // The links of a dead machine are implied by its entry in `dead_machines`.
  const auto is_down = [&](const LinkStatus& link) {
    return !link.is_live && members.Contains(GetSender(link.link)) &&
           members.Contains(config.topology.GetEndpoint(link.link).machine);
  };
  std::set<int> under_replicated_experts;
  for (const HostGroup& hosts : ListExpertHostSets(status)) {
    for (const int expert :
         FindUnderReplicatedExperts(config, hosts.serving_hosts, status.failing_replicas))
      under_replicated_experts.insert(expert);
  }
  const std::optional<std::string> storage_error = DescribeStorageError(config, status);
  const std::optional<double> ideal_seconds = EstimateIdealSeconds(config, status);
  return {
      {"cluster_id", fmt::format("{:016x}", status.cluster_id)},
      {"epoch", status.epoch},
      {"root", status.root},
      {"member_count", members.GetCount()},
      {"dead_machines", (MachineSet::MakeFull(config.GetMachineCount()) - members).ToVector()},
      {"unhosted_experts", FindUnservedExperts(config, status)},
      {"under_replicated_experts", under_replicated_experts},
      {"drained_machines", status.drained.ToVector()},
      {"absent_workers", status.absent_workers.ToVector()},
      {"failing_replicas", DescribeFailingReplicas(config, status)},
      {"slow_workers", status.slow_workers.ToVector()},
      {"slow_machines", status.slow_machines.ToVector()},
      {"slow_disks", status.slow_disks.ToVector()},
      {"unresponsive_machines", status.unresponsive_machines.ToVector()},
      {"storage_error", storage_error ? json(*storage_error) : json()},
      {"hosts", DescribeHosts(snapshot, status)},
      {"absent_machines", status.absent_machines.ToVector()},
      {"jobs", DescribeJobs(status.jobs)},
      {"placement_version", status.placement_version},
      {"is_loading_placement", status.is_loading_placement},
      {"placement_wait", status.placement_wait
                             ? json{{"ranks", status.placement_wait->ranks.ToVector()},
                                    {"seconds", status.placement_wait->seconds}}
                             : json()},
      {"placement_changes", DescribePlacementChanges(status.placement_changes)},
      {"layers", DescribeLayers(status.layers)},
      {"decided_step_count", status.decided_step_count - status.skipped_step_count},
      {"skipped_step_count", status.skipped_step_count},
      {"pending_step_count", status.pending_step_count},
      {"failed_step_count", status.failed_step_count},
      {"token_count", status.token_count},
      {"refused_token_count", status.refused_token_count},
      {"under_replicated_result_count", get_result_count(&ResultCounts::under_replicated_count)},
      {"lost_result_count", get_result_count(&ResultCounts::lost_count)},
      {"unclaimed_result_count", get_result_count(&ResultCounts::unclaimed_count)},
      {"recent_steps", DescribeSteps(status.recent_steps)},
      {"estimated_ideal_seconds", ideal_seconds ? json(*ideal_seconds) : json()},
      {"load_step_count", status.load_step_count},
      {"degraded_links", DescribeLinks(config, status.links, IsDegraded)},
      {"down_links", DescribeLinks(config, status.links, is_down)},
      {"busiest_links",
       DescribeLinks(config, FindBusiestLinks(status.links), [](auto&) { return true; })},
      {"hot_experts", DescribeHotExperts(config, status)}};
}

}  // namespace

json ConvertSnapshotToJson(const Snapshot& snapshot, bool includes_details) {
  const ClusterConfig& config = snapshot.config;
  json document = {
      {"topology", config.topology.GetName()},
      {"shape", config.topology.GetShape()},
      {"machine_count", config.GetMachineCount()},
      {"policy", FormatPolicy(config.policy)},
      {"link_rate", FormatLinkRate(config.link_bytes_per_second)},
      {"expert_mode", FormatExpertMode(config.expert_mode)},
      {"copy_count", config.copy_count},
      {"min_replica_count", config.min_replica_count},
      {"rebalance_slot_count", config.rebalance_slot_count},
      {"layer_count", config.layer_count},
      {"running_process_count", snapshot.running_process_count},
      {"free_disk_bytes", snapshot.free_disk_bytes},
      {"free_result_bytes", snapshot.deployment.GetLocalMachines(snapshot.config).empty()
                                ? json()
                                : json(snapshot.free_result_bytes)},
      {"etcd_members", DescribeEtcdMembers(snapshot)}};
  if (!snapshot.credentials_error.empty()) {
    document["credentials_error"] = snapshot.credentials_error;
  }
  if (!snapshot.etcd_error.empty()) document["etcd_error"] = snapshot.etcd_error;
  if (snapshot.status) {
    document["state"] = "serving";
    document.update(DescribeStatus(snapshot, *snapshot.status));
    document.update(DescribeNonDurableSteps(snapshot.status->non_durable_steps));
  } else if (snapshot.has_running_etcd_member &&
             snapshot.deployment.GetLocalMachines(config).empty()) {
    document["state"] = "etcd_only";
  } else {
    document["state"] = snapshot.running_process_count == 0 ? "stopped" : "unavailable";
    document["error"] = snapshot.error;
  }
  document["problems"] = ListProblems(document);
  if (snapshot.status && includes_details) {
    document["links"] = DescribeLinks(config, snapshot.status->links, [](auto&) { return true; });
    const StepTimeHistogram& step_times = snapshot.status->step_times;
    document["step_times"] = {{"upper_milliseconds", StepTimeHistogram::kUpperMilliseconds},
                              {"step_counts", step_times.step_counts},
                              {"total_microseconds", step_times.total_microseconds}};
    document["expert_counts"] = snapshot.status->expert_counts;
  }
  return document;
}

}  // namespace hulmesh
