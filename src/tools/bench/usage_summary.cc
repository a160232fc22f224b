#include "tools/bench/usage_summary.h"

namespace hulmesh {
namespace {

using Json = nlohmann::ordered_json;

void AddCounters(const HostUsage& usage, HostUsage& total) {
  total.node_cpu_seconds += usage.node_cpu_seconds;
  total.client_cpu_seconds += usage.client_cpu_seconds;
  total.control_bytes += usage.control_bytes;
}

Json ConvertUsageToJson(const HostUsage& usage) {
  return {{"peak_memory_bytes", usage.memory_bytes},
          {"cpu_seconds", usage.node_cpu_seconds},
          {"client_cpu_seconds", usage.client_cpu_seconds},
          {"control_bytes", usage.control_bytes}};
}

}  // namespace

void UsageSummary::AddBatch(std::span<const HostUsage> hosts) {
  std::uint64_t& memory_bytes = memory_bytes_by_batch_.emplace_back();
  for (const HostUsage& usage : hosts) {
    HostUsage& host = hosts_[usage.host_index];
    AddCounters(usage, host);
    AddCounters(usage, total_);
    host.memory_bytes = std::max(host.memory_bytes, usage.memory_bytes);
    memory_bytes += usage.memory_bytes;
  }
  total_.memory_bytes = std::max(total_.memory_bytes, memory_bytes);
}

Json UsageSummary::Summarize() const {
  Json json = ConvertUsageToJson(total_);
  json["batch_count"] = memory_bytes_by_batch_.size();
  json["memory_bytes_by_batch"] = memory_bytes_by_batch_;
  return json;
}

Json UsageSummary::ListHosts(const Deployment& deployment) const {
  Json hosts = Json::array();
  for (const auto& [host_index, usage] : hosts_) {
    hosts.push_back({{"host", deployment.GetHostName(host_index)}});
    hosts.back().update(ConvertUsageToJson(usage));
  }
  return hosts;
}

}  // namespace hulmesh
