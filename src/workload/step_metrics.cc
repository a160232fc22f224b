#include "workload/step_metrics.h"

#include <algorithm>

namespace hulmesh {
namespace {

std::size_t CountRoutedTokens(const MachineSet& members, const StepTokens& tokens) {
  std::size_t count = 0;
  for (const MachineId machine : members.ToVector()) {
    for (std::size_t index = 0; index < tokens.GetTokenCount(machine); ++index) {
      if (std::ranges::max(tokens.GetToken(machine, index)) != kNoExpert) ++count;
    }
  }
  return count;
}

}  // namespace

void LinkTraffic::AppendLink(const LinkByteCounts& start, const LinkByteCounts& end) {
  dispatch_bytes.push_back(end.dispatch_bytes + end.control_bytes - start.dispatch_bytes -
                           start.control_bytes);
  combine_bytes.push_back(end.combine_bytes + end.storage_bytes - start.combine_bytes -
                          start.storage_bytes);
  dispatch_record_count += end.dispatch_record_count - start.dispatch_record_count;
}

StepMetrics ComputeStepMetrics(const ClusterConfig& config, const Placement& placement,
                               const NetworkView& view, const StepTokens& tokens,
                               const LinkTraffic& traffic) {
  StepMetrics metrics{.switch_loads = ComputeSwitchLoads(config, placement, view, tokens)};
  double dispatch_load = 0;
  double combine_load = 0;
  int live_link_count = 0;
  for (LinkId link = 0; link < view.link_capacities.size(); ++link) {
    const bool is_live = view.link_capacities[link] > 0;
    const double capacity = is_live ? view.link_capacities[link] : 1;
    const auto get_load = [&](std::uint64_t bytes) {
      return static_cast<double>(bytes) / capacity;
    };
    const std::uint64_t bytes = traffic.dispatch_bytes[link] + traffic.combine_bytes[link];
    dispatch_load = std::max(dispatch_load, get_load(traffic.dispatch_bytes[link]));
    combine_load = std::max(combine_load, get_load(traffic.combine_bytes[link]));
    if (get_load(bytes) > metrics.busiest_link_load) {
      metrics.busiest_link_load = get_load(bytes);
      metrics.busiest_link = link;
    }
    metrics.busiest_link_bytes = std::max(metrics.busiest_link_bytes, bytes);
    metrics.total_link_bytes += bytes;
    live_link_count += is_live ? 1 : 0;
  }
  metrics.dispatch_ratio = DivideOrNan(dispatch_load, metrics.switch_loads.dispatch);
  metrics.combine_ratio = DivideOrNan(combine_load, metrics.switch_loads.combine);
  metrics.load_ratio = std::max(metrics.dispatch_ratio, metrics.combine_ratio);
  metrics.overlapped_ratio =
      DivideOrNan(metrics.busiest_link_load, metrics.switch_loads.overlapped);
  metrics.bound = metrics.switch_loads.overlapped > 0
                      ? ComputeTorusBound(config, placement, view, tokens, metrics.switch_loads)
                      : TorusBound{.ratio = kUndefined};
  metrics.mean_link_bytes =
      static_cast<double>(metrics.total_link_bytes) / std::max(1, live_link_count);
  metrics.links_per_token =
      static_cast<double>(traffic.dispatch_record_count) /
      static_cast<double>(std::max<std::size_t>(1, CountRoutedTokens(view.members, tokens)));
  return metrics;
}

}  // namespace hulmesh
