#include "monitor/prometheus_metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>

namespace hulmesh {
namespace {

using prometheus::Registry;

auto& AddGaugeFamily(Registry& registry, const std::string& name, const std::string& help) {
  return prometheus::BuildGauge().Name("hulmesh_" + name).Help(help).Register(registry);
}

void AddGauge(Registry& registry, const std::string& name, const std::string& help, double value) {
  AddGaugeFamily(registry, name, help).Add({}).Set(value);
}

void AddCounter(Registry& registry, const std::string& name, const std::string& help,
                double value) {
  auto& family = prometheus::BuildCounter().Name("hulmesh_" + name).Help(help).Register(registry);
  family.Add({}).Increment(value);
}

void AddMembershipMetrics(Registry& registry, int machine_count, const ClusterStatus& status) {
  AddGauge(registry, "epoch", "Number of the current membership epoch.", status.epoch);
  AddGauge(registry, "root_machine", "Index of the root machine.", status.root);
  AddGauge(registry, "members", "Machines in the current epoch.", status.members.GetCount());
  AddGauge(registry, "placement_version", "Version of the placement in use.",
           status.placement_version);
  auto& family = AddGaugeFamily(registry, "machine_up", "1 if the machine is a member.");
  for (int machine = 0; machine < machine_count; ++machine) {
    family.Add({{"machine", std::to_string(machine)}}).Set(status.members.Contains(machine));
  }
}

void AddStepMetrics(Registry& registry, const ClusterStatus& status) {
  AddCounter(registry, "steps_total", "Steps with a recorded outcome.", status.decided_step_count);
  AddCounter(registry, "failed_steps_total", "Steps that failed under the current root.",
             status.failed_step_count);
  AddCounter(registry, "tokens_total", "Tokens under the current root.", status.token_count);
  AddCounter(registry, "refused_tokens_total", "Tokens refused under the current root.",
             status.refused_token_count);
  AddGauge(registry, "pending_steps", "Steps in flight.", status.pending_step_count);
  AddGauge(registry, "under_replicated_results", "Results of one rank that wait for repair.",
           status.under_replicated_result_count);
  if (status.recent_steps.empty()) return;

  std::vector<double> seconds;
  for (const StepStatus& step : status.recent_steps) seconds.push_back(step.seconds);
  AddGauge(registry, "latest_step_seconds", "Duration of the latest step.", seconds.back());
  std::sort(seconds.begin(), seconds.end());
  AddGauge(registry, "recent_step_median_seconds", "Median duration of the last 128 steps.",
           seconds[(seconds.size() - 1) / 2]);
  AddGauge(registry, "recent_step_max_seconds", "Longest duration of the last 128 steps.",
           seconds.back());
  auto& family =
      AddGaugeFamily(registry, "expert_tokens", "Tokens of an expert in the latest step.");
  for (std::size_t expert = 0; expert < status.expert_counts.size(); ++expert) {
    family.Add({{"expert", std::to_string(expert)}}).Set(status.expert_counts[expert]);
  }
}

void AddLinkMetrics(Registry& registry, const std::vector<LinkStatus>& links) {
  AddGauge(registry, "degraded_links", "Directed links below their nominal rate.",
           std::count_if(links.begin(), links.end(), IsDegraded));
  auto& capacities = AddGaugeFamily(registry, "link_capacity_ratio",
                                    "Measured rate over nominal rate; 0 if the link is down.");
  auto& step_bytes = AddGaugeFamily(registry, "link_step_bytes", "Bytes in the latest step.");
  auto& queue_bytes =
      AddGaugeFamily(registry, "link_peak_queue_bytes", "Peak queue depth in the latest step.");
  auto& weights = AddGaugeFamily(registry, "link_weight", "Routing cost in hops.");
  for (const LinkStatus& link : links) {
    const prometheus::Labels labels = {{"machine", std::to_string(GetSender(link.link))},
                                       {"direction", std::string(GetLinkDirection(link.link))}};
    capacities.Add(labels).Set(link.is_live ? link.measured_fraction : 0);
    step_bytes.Add(labels).Set(link.step_bytes);
    queue_bytes.Add(labels).Set(link.peak_queue_bytes);
    weights.Add(labels).Set(link.weight);
  }
}

}  // namespace

std::string FormatPrometheusMetrics(const Snapshot& snapshot) {
  Registry registry;
  const int machine_count = snapshot.config.GetMachineCount();
  AddGauge(registry, "up", "1 if the cluster's root answers.", snapshot.status.has_value());
  AddGauge(registry, "machines", "Machines of the topology.", machine_count);
  AddGauge(registry, "local_processes", "Node processes on the exporter's host.",
           snapshot.running_process_count);
  if (snapshot.status) {
    AddMembershipMetrics(registry, machine_count, *snapshot.status);
    AddStepMetrics(registry, *snapshot.status);
    AddLinkMetrics(registry, snapshot.status->links);
  }
  return prometheus::TextSerializer().Serialize(registry.Collect());
}

}  // namespace hulmesh
