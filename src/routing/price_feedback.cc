#include "routing/price_feedback.h"

#include <algorithm>
#include <cmath>

#include "routing/link_prices.h"

namespace hulmesh {
namespace {

constexpr float kMaxError = 1;
constexpr float kTunedMeanDistance = 6;  // That of 8x8x8.
constexpr float kMinGainScale = 0.4F;
constexpr float kMaxGainScale = 1.2F;

// Returns the mean load of the most expensive links. It exceeds the busiest port's own load where a
// cut is the limit, as around adjacent hot hosts.
float MeasurePricedLoad(const LinkGraph& graph, std::span<const float> loads,
                        std::span<const float> levels) {
  float weighted_sum = 0;
  float weight_sum = 1;
  for (LinkId link = 0; link < loads.size(); ++link) {
    const float price = ConvertLevelToPrice(levels[link]);
    const float weight = price * price * graph.GetCapacity(link);
    weighted_sum += weight * loads[link];
    weight_sum += weight;
  }
  return weighted_sum / weight_sum;
}

void ScalePortDifferences(const LinkGraph& graph, const MachineSet& hot_machines, float port_gain,
                          std::span<float> errors) {
  for (const MachineId machine : hot_machines.ToVector()) {
    std::vector<LinkId> links;
    float error_sum = 0;
    for (int port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(machine, port);
      if (hot_machines.Contains(graph.GetReceiver(link))) continue;
      links.push_back(link);
      error_sum += errors[link];
    }
    for (const LinkId link : links) {
      errors[link] =
          std::lerp(error_sum / static_cast<float>(links.size()), errors[link], port_gain);
    }
  }
}

}  // namespace

std::vector<float> ComputeLoadErrors(const LinkGraph& graph, const RoutingOptions& options,
                                     const DemandEstimate& demand, const MachineSet& hot_machines,
                                     std::span<const float> loads, std::span<const float> levels,
                                     float port_gain) {
  const float demand_reference = GetReferenceLoad(demand, options);
  const float overload_per_level =
      std::max((demand.max_port_load / demand_reference - 1) / options.peak_level,
               1 / options.max_level_slope);
  const float reference = std::max(
      demand_reference, options.reference_fraction * MeasurePricedLoad(graph, loads, levels));
  // Even if the mean link is busier, a hot machine's links should not exceed the switch's port.
  const float hot_reference = std::min(reference, demand.max_port_load);

  std::vector<float> errors(loads.size());
  for (LinkId link = 0; link < loads.size(); ++link) {
    const float load_ratio =
        loads[link] / (hot_machines.Contains(GetSender(link)) ? hot_reference : reference);
    errors[link] = std::min(load_ratio - 1 - levels[link] * overload_per_level, kMaxError);
  }
  ScalePortDifferences(graph, hot_machines, port_gain, errors);
  return errors;
}

void UpdateLevels(const LinkGraph& graph, const RoutingOptions& options,
                  std::span<const float> errors, float gain, std::span<float> levels) {
  // Price changes add up along a path, so a graph with longer paths needs a lower gain.
  const float distance_ratio = kTunedMeanDistance / std::max(graph.GetMeanDistance(), 1.0F);
  gain *= std::clamp(distance_ratio * distance_ratio, kMinGainScale, kMaxGainScale);
  for (std::size_t link = 0; link < levels.size(); ++link) {
    const float change = gain * errors[link] / (1 + options.level_damping * levels[link]);
    levels[link] = std::clamp(levels[link] + change, 0.0F, kMaxPriceLevel);
  }
}

}  // namespace hulmesh
