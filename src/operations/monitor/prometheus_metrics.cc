#include "operations/monitor/prometheus_metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <array>

#include "operations/monitor/problems.h"

namespace hulmesh {
namespace {

using nlohmann::json;
using prometheus::Registry;

// A metric without labels: the value of a field, or the length of a list.
struct FieldMetric {
  std::string_view name;  // A counter if it ends in "_total".
  const char* field;
  const char* help;
};

constexpr std::array kFieldMetrics = std::to_array<FieldMetric>({
    {"machines", "machine_count", "Machines of the topology."},
    {"local_processes", "running_process_count", "Node processes on the exporter's host."},
    {"local_free_disk_bytes", "free_disk_bytes", "Free disk space on the exporter's host."},
    {"epoch", "epoch", "Number of the current membership epoch."},
    {"root_machine", "root", "Index of the root machine."},
    {"members", "member_count", "Machines in the current epoch."},
    {"placement_version", "placement_version", "Version of the placement in use."},
    {"unhosted_experts", "unhosted_experts", "Experts without a live host."},
    {"under_replicated_experts", "under_replicated_experts", "Experts below --min-replicas."},
    {"absent_workers", "absent_workers",
     "Members whose worker is absent, paused, blocked or failing."},
    {"drained_machines", "drained_machines", "Machines that are out of service."},
    {"slow_workers", "slow_workers",
     "Workers that limit the steps and are slower than the others."},
    {"slow_machines", "slow_machines", "Machines that send slowly on all links."},
    {"slow_disks", "slow_disks", "Machines whose disks have recently delayed a step."},
    {"unresponsive_machines", "unresponsive_machines",
     "Machines that tokens repeatedly go around."},
    {"degraded_links", "degraded_links", "Directed links below their nominal rate."},
    {"down_links", "down_links", "Directed links between members that are down."},
    {"jobs", "jobs", "Jobs that the cluster records."},
    {"steps_total", "decided_step_count", "Steps with a recorded outcome."},
    {"failed_steps_total", "failed_step_count", "Steps that failed."},
    {"tokens_total", "token_count", "Submitted tokens."},
    {"refused_tokens_total", "refused_token_count", "Refused tokens."},
    {"non_durable_steps_total", "non_durable_step_count", "Completed steps of non-durable jobs."},
    {"non_durable_tokens_total", "non_durable_token_count", "Tokens of those steps."},
    {"non_durable_seconds_total", "non_durable_seconds", "Duration of those steps."},
    {"non_durable_refused_tokens_total", "non_durable_refused_token_count",
     "Refused tokens of those steps."},
    {"non_durable_failed_steps_total", "non_durable_failed_step_count",
     "Steps of non-durable jobs that failed."},
    {"pending_steps", "pending_step_count", "Steps in flight."},
    {"under_replicated_results", "under_replicated_result_count", "Results that lack a copy."},
    {"lost_results", "lost_result_count", "Retained results without a copy on any member."},
    {"unclaimed_results", "unclaimed_result_count", "Results that no client has received."},
});

auto& AddGaugeFamily(Registry& registry, const std::string& name, const std::string& help) {
  return prometheus::BuildGauge().Name("hulmesh_" + name).Help(help).Register(registry);
}

void AddGauge(Registry& registry, const std::string& name, const std::string& help, double value) {
  AddGaugeFamily(registry, name, help).Add({}).Set(value);
}

void AddFieldMetric(Registry& registry, const FieldMetric& metric, const json& document) {
  const auto field = document.find(metric.field);
  if (field == document.end() || field->is_null()) return;
  const double value =
      field->is_array() ? static_cast<double>(field->size()) : field->get<double>();
  const std::string name(metric.name);
  if (name.ends_with("_total")) {
    auto& family =
        prometheus::BuildCounter().Name("hulmesh_" + name).Help(metric.help).Register(registry);
    family.Add({}).Increment(value);
  } else {
    AddGauge(registry, name, metric.help, value);
  }
}

void AddHealthMetrics(Registry& registry, const json& document) {
  AddGauge(registry, "up", "1 if the cluster's root answers.",
           document["state"] == "serving" ? 1 : 0);
  auto& problems = AddGaugeFamily(registry, "problem", "1 while `hulmesh status` lists this kind.");
  const auto get_series = [&](const json& problem) -> prometheus::Gauge& {
    return problems.Add(
        {{"kind", problem["kind"]}, {"severity", problem["is_critical"] ? "critical" : "warning"}});
  };
  for (const json& kind : ListProblemKinds()) get_series(kind).Set(0);
  for (const json& problem : document["problems"]) get_series(problem).Set(1);
  auto& healthy = AddGaugeFamily(registry, "etcd_member_healthy", "1 if the member is healthy.");
  auto& leader = AddGaugeFamily(registry, "etcd_member_leader", "1 if the member leads.");
  for (const json& member : document["etcd_members"]) {
    if (member["is_healthy"].is_null()) continue;
    const prometheus::Labels labels = {{"member", member["member"].dump()},
                                       {"host", member["host"]}};
    healthy.Add(labels).Set(member["is_healthy"] ? 1 : 0);
    leader.Add(labels).Set(member["is_leader"] ? 1 : 0);
  }
}

void AddMachineMetrics(Registry& registry, const json& document) {
  auto& family = AddGaugeFamily(registry, "machine_up", "1 if the machine is a member.");
  for (int machine = 0; machine < document["machine_count"]; ++machine) {
    family.Add({{"machine", std::to_string(machine)}}).Set(1);
  }
  for (const json& machine : document["dead_machines"])
    family.Add({{"machine", machine.dump()}}).Set(0);
}

void AddStepHistogram(Registry& registry, const json& step_times) {
  std::vector<double> upper_seconds = step_times["upper_milliseconds"];
  for (double& bound : upper_seconds) bound /= std::milli::den;
  prometheus::BuildHistogram()
      .Name("hulmesh_step_seconds")
      .Help("Time from a step's first submission to its recorded outcome.")
      .Register(registry)
      .Add({}, upper_seconds)
      .ObserveMultiple(step_times["step_counts"],
                       step_times["total_microseconds"].get<double>() / std::micro::den);
}

void AddStepMetrics(Registry& registry, const json& document) {
  double pending_seconds = 0;
  for (const json& job : document["jobs"])
    pending_seconds = std::max<double>(pending_seconds, job["pending_seconds"]);
  AddGauge(registry, "oldest_pending_step_seconds",
           "Age of the oldest step in flight, from 3 s on.", pending_seconds);
  std::vector<double> seconds;
  for (const json& step : document["recent_steps"]) seconds.push_back(step["step_seconds"]);
  if (seconds.empty()) return;
  AddGauge(registry, "latest_step_seconds", "Duration of the latest step.", seconds.back());
  std::sort(seconds.begin(), seconds.end());
  AddGauge(registry, "recent_step_median_seconds", "Median duration of the last 128 steps.",
           seconds[(seconds.size() - 1) / 2]);
  AddGauge(registry, "recent_step_max_seconds", "Longest duration of the last 128 steps.",
           seconds.back());
  auto& family =
      AddGaugeFamily(registry, "expert_tokens", "Tokens of an expert in the latest step.");
  for (const auto& count : document["expert_counts"].items()) {
    family.Add({{"expert", count.key()}}).Set(count.value());
  }
}

void AddLayerMetrics(Registry& registry, const json& layers) {
  auto& replicas =
      AddGaugeFamily(registry, "layer_replicas", "Live replicas of a layer's experts.");
  auto& experts = AddGaugeFamily(registry, "layer_hottest_expert_ratio",
                                 "Recent tokens of a layer's hottest expert over the mean.");
  auto& machines = AddGaugeFamily(registry, "layer_busiest_machine_ratio",
                                  "Recent tokens of a layer's busiest machine over the mean.");
  for (const json& layer : layers) {
    const prometheus::Labels labels = {{"layer", layer["layer"].dump()}};
    replicas.Add(labels).Set(layer["replica_count"]);
    experts.Add(labels).Set(layer["hot_experts"][0]["mean_ratio"]);
    machines.Add(labels).Set(layer["busiest_mean_ratio"]);
  }
}

void AddLinkMetrics(Registry& registry, const json& links) {
  constexpr std::array kLinkMetrics = std::to_array<FieldMetric>({
      {"link_capacity_ratio", "measured_fraction", "Measured rate over nominal rate; 0 if down."},
      {"link_step_bytes", "step_bytes", "Bytes in the latest step."},
      {"link_peak_queue_bytes", "peak_queue_bytes", "Peak queue depth in the latest step."},
      {"link_weight", "weight", "Routing cost in hops."},
  });
  for (const FieldMetric& metric : kLinkMetrics) {
    auto& family = AddGaugeFamily(registry, std::string(metric.name), metric.help);
    for (const json& link : links) {
      family.Add({{"machine", link["machine"].dump()}, {"direction", link["direction"]}})
          .Set(link[metric.field]);
    }
  }
}

}  // namespace

std::string FormatPrometheusMetrics(const json& document) {
  Registry registry;
  AddHealthMetrics(registry, document);
  for (const FieldMetric& metric : kFieldMetrics) AddFieldMetric(registry, metric, document);
  if (document["state"] == "serving") {
    AddMachineMetrics(registry, document);
    AddStepMetrics(registry, document);
    AddLayerMetrics(registry, document["layers"]);
    AddStepHistogram(registry, document["step_times"]);
    AddLinkMetrics(registry, document["links"]);
  }
  return prometheus::TextSerializer().Serialize(registry.Collect());
}

}  // namespace hulmesh
