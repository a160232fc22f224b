#include "tools/workload/planner_sample.h"

#include <malloc.h>

#include <algorithm>

#include "routing/router.h"

namespace hulmesh {
namespace {

std::size_t MeasureHeapBytes() {
  const auto usage = mallinfo2();
  return usage.uordblks + usage.hblkhd;
}

// Consumes the preorder nodes of the subtree at `machine`.
void AddSubtree(const Topology& topology, MachineId machine, std::span<const RouteNode>& nodes,
                PlannerSample& sample) {
  const RouteNode node = nodes.front();
  nodes = nodes.subspan(1);
  for (std::size_t slot = 0; slot < sample.hosts.size(); ++slot) {
    if (((node.slots >> slot) & 1U) != 0) sample.hosts[slot] = machine;
  }
  for (int port = 0; port < kPortCount; ++port) {
    if (((node.child_ports >> port) & 1U) == 0) continue;
    sample.links.push_back(MakeLinkId(machine, port));
    AddSubtree(topology, topology.GetEndpoint(sample.links.back()).machine, nodes, sample);
  }
}

}  // namespace

PlannerSample SamplePlanner(const ClusterConfig& config, const StepTokens& tokens) {
  const auto batch = std::ranges::max_element(tokens.expert_ids, {}, &std::vector<ExpertId>::size);
  if (batch->empty()) return {};
  PlannerSample sample{.source = static_cast<MachineId>(batch - tokens.expert_ids.begin())};
  const auto placement = std::make_shared<const Placement>(config.MakePlacement());
  const NetworkView view = MakeHealthyView(config.topology);

  const std::size_t initial_heap_bytes = MeasureHeapBytes();
  const auto router = MakeRouter(config, sample.source);
  router->BeginEpoch(view, {});
  router->SetPlacement(placement);
  const auto batch_router = router->BeginBatch(
      {}, {.layer = tokens.layer, .placement = placement, .expert_ids = *batch}, false, Time{});
  std::ignore = router->Poll(Time{}, {});
  TokenRoute route;
  while (batch_router->GetNextSendTime() != kNever && route.nodes.size() <= 1) {
    batch_router->RouteNextToken(Time{}, route);
  }
  sample.heap_bytes = std::max(MeasureHeapBytes(), initial_heap_bytes) - initial_heap_bytes;

  const auto token = tokens.GetToken(sample.source, route.token_index);
  sample.experts.assign(token.begin(), token.end());
  sample.hosts.assign(token.size(), kNoMachine);
  for (std::span<const RouteNode> nodes = route.nodes; !nodes.empty();) {
    AddSubtree(config.topology, sample.source, nodes, sample);
  }
  return sample;
}

}  // namespace hulmesh
