#include "routing/source_state.h"

#include <algorithm>

namespace hulmesh {

UnpricedCosts::UnpricedCosts(const ClusterConfig& config, MachineId source,
                             std::shared_ptr<const LinkGraph> graph,
                             std::shared_ptr<const Placement> placement,
                             std::span<const MachineId> backup_holders)
    : config_(config),
      graph_(std::move(graph)),
      placement_(std::move(placement)),
      backup_holders_(backup_holders.begin(), backup_holders.end()),
      costs_(ComputeUnpricedCosts(config, *graph_, source)) {}

const HostDistances* UnpricedCosts::GetHostDistances() {
  if (!host_distances_) {
    host_distances_ =
        HostDistances::Compute(*graph_, costs_, *placement_, config_.layer_count, backup_holders_);
  }
  return host_distances_->get();
}

std::shared_ptr<UnpricedCosts> SourceState::GetUnpricedCosts(const BatchRequest& request) {
  if (!unpriced_costs || !unpriced_costs->Matches(request)) {
    unpriced_costs = std::make_shared<UnpricedCosts>(config, source, graph, request.placement,
                                                     request.backup_holders);
  }
  return unpriced_costs;
}

}  // namespace hulmesh
