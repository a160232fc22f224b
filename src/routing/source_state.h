#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "routing/host_distances.h"
#include "routing/link_costs.h"
#include "routing/route.h"
#include "routing/routing_options.h"

namespace hulmesh {

// The link costs of one view without prices, and the distances on them.
class UnpricedCosts {
 public:
  // `config` must outlive this object.
  UnpricedCosts(const ClusterConfig& config, MachineId source,
                std::shared_ptr<const LinkGraph> graph, std::shared_ptr<const Placement> placement,
                std::span<const MachineId> backup_holders);

  [[nodiscard]] const LinkGraph& GetGraph() const { return *graph_; }
  [[nodiscard]] const LinkCosts& GetCosts() const { return costs_; }
  [[nodiscard]] bool Matches(const BatchRequest& request) const {
    return request.placement == placement_ &&
           std::ranges::equal(request.backup_holders, backup_holders_);
  }
  // Computes the distances in the first call. Returns null if they are too large to keep.
  [[nodiscard]] const HostDistances* GetHostDistances();

 private:
  const ClusterConfig& config_;
  std::shared_ptr<const LinkGraph> graph_;
  std::shared_ptr<const Placement> placement_;
  std::vector<MachineId> backup_holders_;
  LinkCosts costs_;
  std::optional<std::unique_ptr<const HostDistances>> host_distances_;
};

// What the batches of one source share. `graph` may be replaced while a batch is open.
struct SourceState {
  const ClusterConfig& config;
  RoutingOptions options;
  MachineId source = 0;
  std::shared_ptr<const LinkGraph> graph;
  std::shared_ptr<const Placement> placement;
  std::shared_ptr<UnpricedCosts> unpriced_costs;  // Reset when `graph` changes.

  // Returns `unpriced_costs`, which is replaced if it is null or has another placement or other
  // holders than `request`.
  std::shared_ptr<UnpricedCosts> GetUnpricedCosts(const BatchRequest& request);
};

}  // namespace hulmesh
