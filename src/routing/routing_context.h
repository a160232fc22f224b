#pragma once

#include <memory>
#include <optional>

#include "routing/link_loads.h"
#include "routing/route_builder.h"

namespace hulmesh {

// What all parts of one machine's router share.
struct RoutingContext {
  // `cluster_config` must outlive the context.
  RoutingContext(const ClusterConfig& cluster_config, MachineId own_machine,
                 const RoutingOptions& routing_options, int plane_index)
      : config(cluster_config),
        machine(own_machine),
        seed(machine + plane_index * (config.GetMachineCount() + 1)),
        options(routing_options),
        sizes(config),
        builder(config, options, seed),
        random(MixBits(seed)) {}
  RoutingContext(const RoutingContext&) = delete;
  RoutingContext& operator=(const RoutingContext&) = delete;

  [[nodiscard]] int GetLinkIdCount() const { return config.topology.GetLinkIdCount(); }
  // Returns the time in which a healthy link sends `bytes`; 0 on unlimited links.
  [[nodiscard]] double ConvertToLinkSeconds(double bytes) const {
    return config.link_bytes_per_second > 0 ? bytes / config.link_bytes_per_second : 0;
  }

  const ClusterConfig& config;
  const MachineId machine;
  const int seed;  // Differs among all machines and planes.
  const RoutingOptions options;
  std::shared_ptr<const LinkGraph> graph;  // Of the latest view.
  std::shared_ptr<const Placement> placement;
  // As in the latest final price update of any layer. A layer without prices is assumed to be
  // alike.
  bool is_latest_step_skewed = true;
  RecordSizes sizes;
  RouteBuilder builder;
  SplitMix random;
};

// Routing messages may take about this share of a link's bytes. A price update or a report has
// about one byte per LinkId.
inline constexpr double kControlShare = 0.05;

// Without prices, the busiest link has at least this many times the mean load (measured: 1.6-2).
inline constexpr double kUnpricedPeakRatio = 1.5;

// A source waits at most this long for a step's first prices.
inline constexpr double kMaxHoldSeconds = 5;

// The first prices of a step arrive after about this time on a large cluster. A shorter step is
// sent at once, on the prices that its layer has.
inline constexpr double kMinGuidedSeconds = 0.06;

}  // namespace hulmesh
