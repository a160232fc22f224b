#include "routing/tree_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "routing/link_costs.h"
#include "routing/load_model.h"

namespace hulmesh {
namespace {

// Close to 1, which would give each expert the fewest hops, but far enough below it that a shared
// link outweighs the tie-breaking noise.
constexpr float kSmallBatchDepthWeight = 0.75F;

}  // namespace

TreePlanner::TreePlanner(SourceState& state, const BatchRequest& request)
    : BatchPlannerBase(state, request),
      builder_(state.options, GetBatch(), GetGraph().GetMachineCount(),
               static_cast<int>(
                   std::lround(state.options.port_dispatch_weight * GetDispatchLoad(state.config))),
               ComputeSeed()) {
  BeginRound(GetBatch().GetTokenCount(), {.prefers_small_trees = true});
}

void TreePlanner::PlanRoutes(std::vector<Terminal>& terminals, TokenRoute& route) {
  builder_.BuildTree(MakeTreeInputs(), terminals, route.nodes);
}

void TreePlanner::PlanBackupPath(DistanceTable::Column distances, std::vector<Port>& path) {
  builder_.BuildPath(MakeTreeInputs(), distances, path);
}

TreeInputs TreePlanner::MakeTreeInputs() const {
  const RoutingOptions& options = GetState().options;
  const std::uint32_t token_count = GetBatch().GetTokenCount();
  const auto remaining_count = static_cast<float>(token_count - GetPlannedTokenCount());
  const Guidance& guidance = GetGuidance();
  float depth_weight =
      guidance.prefers_small_trees ? options.volume_depth_weight : options.port_depth_weight;
  if (token_count <= kSmallBatchTokenCount) {
    depth_weight = kSmallBatchDepthWeight;
  } else if (remaining_count <= options.tail_fraction * static_cast<float>(token_count) &&
             !guidance.prefers_small_trees) {
    depth_weight = options.tail_depth_weight;
  }
  return {.graph = GetGraph(),
          .costs = GetLinkCosts(),
          .table = GetTable(),
          .hot_machines = guidance.hot_machines,
          .depth_weight = depth_weight,
          .restart_count = guidance.restarts_trees ? static_cast<int>(options.restart_count) : 0,
          .is_port_limited = !guidance.prefers_small_trees,
          .reference_load = guidance.reference_load};
}

AdaptivePlanner::AdaptivePlanner(SourceState& state, const BatchRequest& request)
    : TreePlanner(state, request) {
  const std::uint32_t token_count = GetBatch().GetTokenCount();
  if (token_count <= kSmallBatchTokenCount) return;
  const std::vector<std::uint32_t> report = CountExperts();
  const DemandEstimate demand =
      EstimateDemand(state.config, GetGraph(), *GetBatch().request.placement, request.layer,
                     token_count, std::span(report).subspan(kReportHeaderSize));
  const MachineSet hot_machines = SelectHotMachines(demand, state.options);
  const std::vector<float> prices =
      ComputeFeedForwardPrices(GetGraph(), demand, hot_machines, state.options);
  const auto early_count =
      static_cast<std::uint32_t>(state.options.early_fraction * static_cast<float>(token_count));
  BeginRound(std::max(early_count, 1U),
             {.hot_machines = hot_machines,
              .link_prices = EncodeEdgePrices(state.config, GetGraph(), prices, prices)});
}

std::vector<std::uint32_t> AdaptivePlanner::TakeReport() {
  if (!has_guidance_) return CountExperts();
  std::vector<std::uint32_t> report{GetPlannedTokenCount() -
                                    std::exchange(reported_token_count_, GetPlannedTokenCount())};
  AppendLoads(report);
  return report;
}

void AdaptivePlanner::ApplyGuidance(ByteView bytes) {
  Guidance guidance = AcceptGuidance(bytes);
  has_guidance_ = true;
  // The rounding offset differs between sources, so that the rounds have their nominal sizes.
  const std::uint64_t offset = MixBits(GetBatch().source) % Guidance::kFullProgress;
  const std::uint64_t end_token =
      (std::uint64_t{GetBatch().GetTokenCount()} * guidance.progress + offset) /
      Guidance::kFullProgress;
  BeginRound(end_token, std::move(guidance));
}

}  // namespace hulmesh
