#include "tools/workload/step_metrics.h"

#include <algorithm>

namespace hulmesh {
namespace {

struct LinkLoad {
  double dispatch = 0;
  double combine = 0;
  double mean_capacity = 0;
};

LinkLoad ComputeLinkLoad(const LinkTraffic& traffic, LinkId link, float final_capacity) {
  LinkLoad load;
  CapacityChange start;
  const auto add_interval = [&](const CapacityChange& end) {
    const double divisor = end.previous_capacity > 0 ? end.previous_capacity : 1;
    // The counters of a machine that died or restarted can fall.
    const auto get_load = [&](std::uint64_t start_bytes, std::uint64_t end_bytes) {
      return static_cast<double>(std::max(start_bytes, end_bytes) - start_bytes) / divisor;
    };
    load.dispatch += get_load(start.dispatch_bytes, end.dispatch_bytes);
    load.combine += get_load(start.combine_bytes, end.combine_bytes);
    load.mean_capacity += (end.step_fraction - start.step_fraction) * end.previous_capacity;
    start = end;
  };
  for (const CapacityChange& change : traffic.capacity_changes) {
    if (change.link == link) add_interval(change);
  }
  add_interval(
      {link, final_capacity, 1, traffic.dispatch_bytes[link], traffic.combine_bytes[link]});
  return load;
}

// Returns whether the step used a link or an expert that `view` lacks. The bound and the optimizer
// know only `view`, and so say nothing about such a step.
bool HasUsedFailedPart(const Placement& placement, const NetworkView& view,
                       const StepTokens& tokens, const LinkTraffic& traffic) {
  for (LinkId link = 0; link < view.link_capacities.size(); ++link) {
    if (view.link_capacities[link] == 0 && traffic.combine_bytes[link] > 0) return true;
  }
  const auto live_hosts = placement.ListLiveHosts(tokens.layer, view.members);
  const auto is_unhosted = [&](ExpertId expert) {
    return expert != kNoExpert && live_hosts[expert].empty();
  };
  return std::ranges::any_of(view.members.ToVector(), [&](MachineId machine) {
    return std::ranges::any_of(tokens.expert_ids[machine], is_unhosted);
  });
}

}  // namespace

void LinkTraffic::AppendLink(const LinkByteCounts& start, const LinkByteCounts& end) {
  dispatch_bytes.push_back(end.dispatch_bytes + end.control_bytes - start.dispatch_bytes -
                           start.control_bytes);
  combine_bytes.push_back(end.combine_bytes + end.storage_bytes - start.combine_bytes -
                          start.storage_bytes);
  dispatch_record_count += end.dispatch_record_count - start.dispatch_record_count;
}

CapacityChange MakeCapacityChange(LinkId link, float previous_capacity, double step_fraction,
                                  const LinkByteCounts& start, const LinkByteCounts& counts) {
  LinkTraffic traffic;
  // The counters of a machine that has restarted count from its restart.
  traffic.AppendLink(counts.control_bytes >= start.control_bytes ? start : LinkByteCounts{},
                     counts);
  return {link, previous_capacity, std::clamp(step_fraction, 0.0, 1.0), traffic.dispatch_bytes[0],
          traffic.combine_bytes[0]};
}

StepMetrics ComputeStepMetrics(const ClusterConfig& config, const Placement& placement,
                               const NetworkView& view, const StepTokens& tokens,
                               const LinkTraffic& traffic) {
  StepMetrics metrics;
  std::vector<float> mean_capacities = view.link_capacities;
  double dispatch_load = 0;
  double combine_load = 0;
  int live_link_count = 0;
  for (LinkId link = 0; link < view.link_capacities.size(); ++link) {
    const bool is_live = view.link_capacities[link] > 0;
    const LinkLoad load = ComputeLinkLoad(traffic, link, view.link_capacities[link]);
    if (is_live && load.mean_capacity > 0)
      mean_capacities[link] = static_cast<float>(load.mean_capacity);
    const std::uint64_t bytes = traffic.dispatch_bytes[link] + traffic.combine_bytes[link];
    dispatch_load = std::max(dispatch_load, load.dispatch);
    combine_load = std::max(combine_load, load.combine);
    if (load.dispatch + load.combine > metrics.busiest_link_load) {
      metrics.busiest_link_load = load.dispatch + load.combine;
      metrics.busiest_link = link;
    }
    metrics.busiest_link_bytes = std::max(metrics.busiest_link_bytes, bytes);
    metrics.total_link_bytes += bytes;
    live_link_count += is_live ? 1 : 0;
  }
  NetworkView mean_view = view;
  mean_view.link_capacities = std::move(mean_capacities);
  metrics.switch_loads = ComputeSwitchLoads(config, placement, mean_view, tokens);
  metrics.dispatch_ratio = DivideOrNan(dispatch_load, metrics.switch_loads.dispatch);
  metrics.combine_ratio = DivideOrNan(combine_load, metrics.switch_loads.combine);
  metrics.load_ratio = std::max(metrics.dispatch_ratio, metrics.combine_ratio);
  metrics.overlapped_ratio =
      DivideOrNan(metrics.busiest_link_load, metrics.switch_loads.overlapped);
  const bool has_bound =
      metrics.switch_loads.overlapped > 0 && !HasUsedFailedPart(placement, view, tokens, traffic);
  metrics.bound =
      has_bound ? ComputeTorusBound(config, placement, mean_view, tokens, metrics.switch_loads)
                : TorusBound{.ratio = kUndefined};
  metrics.mean_link_bytes =
      static_cast<double>(metrics.total_link_bytes) / std::max(1, live_link_count);
  metrics.routed_token_count = tokens.CountRoutedTokens(view.members);
  metrics.links_per_token =
      static_cast<double>(traffic.dispatch_record_count) /
      static_cast<double>(std::max<std::uint64_t>(1, metrics.routed_token_count));
  if (!has_bound) return metrics;
  const PlacementRows& rows = placement.GetRows();
  metrics.problem = std::make_shared<const RoutingProblem>(RoutingProblem{
      rows[tokens.layer % rows.size()], std::move(mean_view), tokens, metrics.switch_loads});
  return metrics;
}

}  // namespace hulmesh
