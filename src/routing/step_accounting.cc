#include "routing/step_accounting.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <ctime>
#include <limits>
#include <thread>

#include "protocol/wire_sizes.h"
#include "routing/link_graph.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

constexpr std::size_t kBackupOverheadBytes = 50;
constexpr std::size_t kControlOverheadBytes = kFrameHeaderBytes + kStepTagRecordBytes;
constexpr std::size_t kLinkTelemetryBytes = 24;
// Tokens that are planned between two readings of the CPU clock.
constexpr std::size_t kTimedTokenCount = 64;

double GetThreadSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

// Calls `function` and adds its CPU time to `seconds`.
template <typename Function>
void MeasureCall(double& seconds, Function function) {
  const double start = GetThreadSeconds();
  function();
  seconds += GetThreadSeconds() - start;
}

// Returns the size of `report` as varints, with two bytes for each run of zeros.
std::size_t GetReportBytes(std::span<const std::uint32_t> report) {
  std::size_t size = 0;
  for (std::size_t index = 0; index < report.size(); ++index) {
    if (report[index] != 0) {
      size += (std::bit_width(report[index]) + 6) / 7;
    } else if (index == 0 || report[index - 1] != 0) {
      size += 2;
    }
  }
  return size;
}

// Adds the bytes of routes to one thread's PlannedTraffic.
class RouteCounter {
 public:
  RouteCounter(const ClusterConfig& config, std::span<const double> partial_sum_bytes)
      : config_(config), partial_sum_bytes_(partial_sum_bytes) {
    traffic_.dispatch_bytes.resize(config.topology.GetLinkIdCount());
    traffic_.combine_bytes.resize(config.topology.GetLinkIdCount());
  }

  // Plans all tokens that `batch` allows now.
  void PlanTokens(MachineId source, BatchPlanner& batch) {
    while (batch.CanPlanToken()) {
      std::size_t count = 0;
      MeasureCall(traffic_.planner_seconds, [&] {
        while (count < routes_.size() && batch.CanPlanToken())
          batch.PlanNextToken(routes_[count++]);
      });
      for (const TokenRoute& route : std::span(routes_).first(count)) CountRoute(source, route);
    }
  }

  PlannedTraffic& GetTraffic() { return traffic_; }

 private:
  struct Subtree {
    std::size_t node_count = 1;
    int slot_count = 0;
    int depth = 0;
  };

  void CountRoute(MachineId source, const TokenRoute& route) {
    ++traffic_.token_count;
    if (route.refused_slots != 0) ++traffic_.refused_token_count;
    int depth = 0;
    for (std::size_t index = 0; index < route.nodes.size();) {
      const Subtree tree = CountSubtree(source, std::span(route.nodes).subspan(index));
      index += tree.node_count;
      depth = std::max(depth, tree.depth);
    }
    traffic_.tree_depth_sum += depth;
    traffic_.max_tree_depth = std::max(traffic_.max_tree_depth, depth);

    const std::size_t row_bytes = route.refused_slots == 0 ? config_.GetResultRowBytes() : 0;
    for (const std::vector<Port>& path : route.backup_paths) {
      MachineId machine = source;
      for (const Port port : path) {
        traffic_.combine_bytes[MakeLinkId(machine, port)] += kBackupOverheadBytes + row_bytes;
        machine = config_.topology.GetEndpoint(MakeLinkId(machine, port)).machine;
      }
    }
  }

  Subtree CountSubtree(MachineId machine, std::span<const RouteNode> nodes) {
    Subtree tree{.slot_count = std::popcount(nodes[0].slots)};
    for (unsigned ports = nodes[0].child_ports; ports != 0; ports &= ports - 1) {
      const LinkId link = MakeLinkId(machine, std::countr_zero(ports));
      const Subtree child =
          CountSubtree(config_.topology.GetEndpoint(link).machine, nodes.subspan(tree.node_count));
      traffic_.dispatch_bytes[link] += kDispatchHeaderBytes + child.node_count * kRouteNodeBytes +
                                       child.slot_count * kRouteSlotBytes +
                                       config_.GetDispatchRowBytes();
      traffic_.combine_bytes[config_.topology.GetReverseLink(link)] +=
          kCombineHeaderBytes + static_cast<std::size_t>(partial_sum_bytes_[child.slot_count]);
      ++traffic_.tree_link_count;
      tree.node_count += child.node_count;
      tree.slot_count += child.slot_count;
      tree.depth = std::max(tree.depth, child.depth + 1);
    }
    return tree;
  }

  const ClusterConfig& config_;
  std::span<const double> partial_sum_bytes_;
  std::vector<TokenRoute> routes_{kTimedTokenCount};
  PlannedTraffic traffic_;
};

// Calls function(counter, machine) for each of `machines`, on one thread per counter.
template <typename Function>
void RunOnSources(std::span<const MachineId> machines, std::span<RouteCounter> counters,
                  Function function) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads;
  for (RouteCounter& counter : counters) {
    threads.emplace_back([&] {
      for (std::size_t index = next_index++; index < machines.size(); index = next_index++) {
        function(counter, machines[index]);
      }
    });
  }
}

template <typename Value>
void AddElements(const std::vector<Value>& addend, std::vector<Value>& sum) {
  sum.resize(std::max(sum.size(), addend.size()));
  std::ranges::transform(addend, sum, sum.begin(), std::plus());
}

void AddRouteTraffic(const PlannedTraffic& addend, PlannedTraffic& sum) {
  AddElements(addend.dispatch_bytes, sum.dispatch_bytes);
  AddElements(addend.combine_bytes, sum.combine_bytes);
  sum.token_count += addend.token_count;
  sum.refused_token_count += addend.refused_token_count;
  sum.tree_link_count += addend.tree_link_count;
  sum.tree_depth_sum += addend.tree_depth_sum;
  sum.max_tree_depth = std::max(sum.max_tree_depth, addend.max_tree_depth);
  sum.planner_seconds += addend.planner_seconds;
}

// Adds the reports up the spanning `tree`, which leaves their sum at its root.
void SumReports(const LinkGraph& graph, std::span<const LinkId> tree,
                std::vector<std::vector<std::uint32_t>>& reports, PlannedTraffic& traffic) {
  std::size_t max_bytes = 0;
  for (auto link = tree.rbegin(); link != tree.rend(); ++link) {
    const std::vector<std::uint32_t> report = std::move(reports[graph.GetReceiver(*link)]);
    const std::size_t bytes = kControlOverheadBytes + GetReportBytes(report);
    traffic.dispatch_bytes[graph.GetReverseLink(*link)] += bytes;
    max_bytes = std::max(max_bytes, bytes);
    AddElements(report, reports[GetSender(*link)]);
  }
  traffic.report_bytes += max_bytes;
}

void CountTelemetryBytes(const LinkGraph& graph, std::span<const LinkId> tree,
                         PlannedTraffic& traffic) {
  std::vector<std::size_t> subtree_sizes(graph.GetMachineCount(), 1);
  for (auto link = tree.rbegin(); link != tree.rend(); ++link) {
    const std::size_t size = subtree_sizes[graph.GetReceiver(*link)];
    traffic.dispatch_bytes[graph.GetReverseLink(*link)] +=
        kControlOverheadBytes + size * kPortCount * kLinkTelemetryBytes;
    subtree_sizes[GetSender(*link)] += size;
  }
}

std::uint32_t SaturateToUint32(double value) {
  return static_cast<std::uint32_t>(
      std::clamp<double>(value, 0, std::numeric_limits<std::uint32_t>::max()));
}

}  // namespace

StepAccounting::StepAccounting(const ClusterConfig& config, std::vector<double> partial_sum_bytes,
                               int thread_count, const RoutingOptions& options)
    : config_(config),
      partial_sum_bytes_(std::move(partial_sum_bytes)),
      thread_count_(thread_count),
      options_(options),
      backup_holders_(config.GetMachineCount()) {
  Require(std::ssize(partial_sum_bytes_) > config.top_k,
          "partial_sum_bytes has {} entries; top_k={} needs {}", partial_sum_bytes_.size(),
          config.top_k, config.top_k + 1);
  Require(thread_count > 0, "thread_count={} must be positive", thread_count);
  for (int machine = 0; machine < config.GetMachineCount(); ++machine) {
    planners_.push_back(MakePlanner(config, machine, options));
  }
  SetView(MakeHealthyView(config.topology));
  SetPlacement(std::make_shared<Placement>(config.MakePlacement()));
}

void StepAccounting::SetView(const NetworkView& view, bool is_undetected) {
  view_ = view;
  if (is_undetected) return;
  const std::vector<MachineId> members = view.members.ToVector();
  Require(!members.empty(), "the view has no members");
  if (members.front() != root_) {
    root_ = members.front();
    controller_ = MakeWeightController(config_, options_);
    if (placement_) controller_->SetPlacement(placement_);
  }
  controller_->SetView(view);
  for (const MachineId machine : members) {
    planners_[machine]->SetView(view);
    backup_holders_[machine] = SelectCopyHolders(config_, view.members, machine);
    std::erase(backup_holders_[machine], machine);
  }
}

void StepAccounting::SetPlacement(std::shared_ptr<const Placement> placement) {
  placement_ = std::move(placement);
  controller_->SetPlacement(placement_);
  for (const auto& planner : planners_) planner->SetPlacement(placement_);
}

PlannedTraffic StepAccounting::RunStep(int layer,
                                       std::span<const std::span<const ExpertId>> expert_ids) {
  Require(expert_ids.size() == planners_.size(), "expert_ids has {} batches for {} machines",
          expert_ids.size(), planners_.size());
  const LinkGraph graph(config_.topology, view_);
  const std::vector<LinkId> tree = graph.BuildSpanningTree();
  const std::vector<MachineId> members = view_.members.ToVector();
  std::vector<RouteCounter> counters(thread_count_, RouteCounter(config_, partial_sum_bytes_));
  std::vector<std::unique_ptr<BatchPlanner>> batches(planners_.size());
  std::vector<std::vector<std::uint32_t>> reports(planners_.size());
  PlannedTraffic traffic = counters.front().GetTraffic();

  std::vector<std::vector<ExpertId>> routed_ids(planners_.size());
  RunOnSources(members, counters, [&](RouteCounter& counter, MachineId machine) {
    for (std::size_t offset = 0; offset < expert_ids[machine].size(); offset += config_.top_k) {
      const auto token = expert_ids[machine].subspan(offset, config_.top_k);
      if (!IsPaddingToken(token)) std::ranges::copy(token, std::back_inserter(routed_ids[machine]));
    }
    MeasureCall(counter.GetTraffic().planner_seconds, [&] {
      batches[machine] =
          planners_[machine]->BeginBatch({.layer = layer,
                                          .expert_ids = routed_ids[machine],
                                          .backup_holders = backup_holders_[machine]});
      reports[machine] = batches[machine]->TakeReport();
    });
    counter.PlanTokens(machine, *batches[machine]);
  });
  const std::unique_ptr<StepController> step = controller_->BeginStep(layer);
  while (batches[root_]->NeedsGuidance()) {
    SumReports(graph, tree, reports, traffic);
    Bytes guidance;
    MeasureCall(traffic.controller_seconds,
                [&] { guidance = step->ComputeGuidance(reports[root_]); });
    ++traffic.round_count;
    traffic.guidance_bytes += guidance.size();
    for (const LinkId link : tree) {
      traffic.dispatch_bytes[link] += kControlOverheadBytes + guidance.size();
    }
    RunOnSources(members, counters, [&](RouteCounter& counter, MachineId machine) {
      BatchPlanner& batch = *batches[machine];
      double& seconds = counter.GetTraffic().planner_seconds;
      MeasureCall(seconds, [&] { batch.ApplyGuidance(guidance); });
      counter.PlanTokens(machine, batch);
      if (batch.NeedsGuidance())
        MeasureCall(seconds, [&] { reports[machine] = batch.TakeReport(); });
    });
  }
  for (RouteCounter& counter : counters) AddRouteTraffic(counter.GetTraffic(), traffic);

  if (step->NeedsTelemetry()) {
    const std::vector<LinkTelemetry> telemetry = ModelTelemetry(traffic);
    MeasureCall(traffic.controller_seconds, [&] { step->ApplyTelemetry(telemetry); });
    CountTelemetryBytes(graph, tree, traffic);
  }
  return traffic;
}

// A fluid model: all traffic is offered at a constant pace, slightly faster than the busiest link
// can send it, and a link queues what it cannot send in that time.
std::vector<LinkTelemetry> StepAccounting::ModelTelemetry(const PlannedTraffic& traffic) const {
  constexpr double kOfferedTimeFraction = 0.9;
  std::vector<double> loads(traffic.dispatch_bytes.size());
  for (std::size_t link = 0; link < loads.size(); ++link) {
    if (view_.link_capacities[link] == 0) continue;
    loads[link] = static_cast<double>(traffic.dispatch_bytes[link] + traffic.combine_bytes[link]) /
                  view_.link_capacities[link];
  }
  const double offered_load = kOfferedTimeFraction * std::ranges::max(loads);
  std::vector<LinkTelemetry> telemetry;
  for (std::size_t link = 0; link < loads.size(); ++link) {
    telemetry.push_back({.dispatch_bytes = traffic.dispatch_bytes[link],
                         .combine_bytes = traffic.combine_bytes[link],
                         .peak_queue_bytes = SaturateToUint32((loads[link] - offered_load) *
                                                              view_.link_capacities[link])});
  }
  return telemetry;
}

}  // namespace hulmesh
