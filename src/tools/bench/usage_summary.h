#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <span>
#include <vector>

#include "operations/deployment/deployment.h"

namespace hulmesh {

// What the nodes of one host and its benchmark process have used in a batch of steps.
struct HostUsage {
  int host_index = 0;
  double node_cpu_seconds = 0;
  double client_cpu_seconds = 0;
  std::uint64_t memory_bytes = 0;   // Of the nodes, at the end of the batch.
  std::uint64_t control_bytes = 0;  // Sent on links.
  HULMESH_FIELDS(host_index, node_cpu_seconds, client_cpu_seconds, memory_bytes, control_bytes)
};

// Adds up the usage of a run, for the cluster and for each host.
class UsageSummary {
 public:
  void AddBatch(std::span<const HostUsage> hosts);

  // Both return fields of the report's summary, and require a batch.
  [[nodiscard]] nlohmann::ordered_json Summarize() const;
  [[nodiscard]] nlohmann::ordered_json ListHosts(const Deployment& deployment) const;

 private:
  std::map<int, HostUsage> hosts_;  // With the peak of the memory.
  HostUsage total_;
  std::vector<std::uint64_t> memory_bytes_by_batch_;
};

}  // namespace hulmesh
