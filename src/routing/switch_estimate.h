#pragma once

#include <vector>

#include "routing/route_builder.h"
#include "routing/router.h"

namespace hulmesh {

// Estimates the load of the ideal switch (tools/workload/ideal_switch.h) from a sample of a step's
// tokens. That load is the divisor of the load ratio.
class SwitchEstimate {
 public:
  // `config` must outlive the estimate.
  explicit SwitchEstimate(const ClusterConfig& config);

  // Adds the tokens of `request`, each of which stands for `weight` tokens of `source`.
  void AddTokens(const BatchRequest& request, const LinkGraph& graph, MachineId source,
                 double weight);
  // Returns the combine bytes of the busiest port, over its capacity.
  [[nodiscard]] double ComputeBytes(const LinkGraph& graph) const;

 private:
  // An extrapolated count and its sampling variance.
  struct Count {
    double mean = 0;
    double variance = 0;
  };

  // The copies of the requests that may use the same hosts.
  struct HostGroup {
    BatchRequest request;                // Without tokens.
    std::vector<Count> received_counts;  // Per expert.
  };

  [[nodiscard]] HostGroup& GetHostGroup(const BatchRequest& request);
  // Returns a slot for each copy of `token` on the switch, by a greedy set cover of its experts.
  SlotMask SelectCopies(std::span<const ExpertId> token, CandidateHosts& candidates,
                        MachineId source);
  // Returns the load of each machine when the replicas split their experts' copies at best.
  [[nodiscard]] std::vector<Count> SplitCopies(const LinkGraph& graph) const;
  [[nodiscard]] static double EstimateMaximum(std::span<const Count> loads);

  const ClusterConfig& config_;
  std::vector<Count> sent_loads_;  // Per machine: copies over its capacity.
  std::vector<HostGroup> host_groups_;
  std::vector<SlotMask> hosted_slots_;  // Per machine; 0 outside SelectCopies.
  std::vector<MachineId> shared_hosts_;
};

}  // namespace hulmesh
