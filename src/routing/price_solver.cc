#include "routing/price_solver.h"

#include <cmath>
#include <numbers>

#include "routing/link_prices.h"
#include "routing/paced_batch.h"

namespace hulmesh {
namespace {

// Returns the share of an overlap link penalty that the reverse edge pays for its dispatch.
float GetDispatchShare(const RecordSizes& sizes) {
  return sizes.GetDispatchBytes() / sizes.GetTermBytes();
}

}  // namespace

std::vector<float> ConvertToLinkPenalties(std::vector<float> levels) {
  for (float& level : levels) level = std::exp(std::max(0.0F, level)) - 1;
  return levels;
}

StepObjectives::StepObjectives(const RoutingContext& routing_context, const LayerLevels& levels)
    : context(routing_context),
      phase(context, context.options.phase_rms, 1, levels.phase),
      overlap(context, context.options.overlap_rms, 1 + GetDispatchShare(context.sizes),
              levels.overlap) {}

std::vector<float> StepObjectives::CombineLevels(const std::vector<float>& phase_levels,
                                                 const std::vector<float>& overlap_levels) const {
  const std::vector<float> overlap_penalties = ConvertToLinkPenalties(overlap_levels);
  std::vector<float> link_penalties = ConvertToLinkPenalties(phase_levels);
  const float dispatch_share = GetDispatchShare(context.sizes);
  for (LinkId edge = 0; edge < link_penalties.size(); ++edge) {
    link_penalties[edge] += overlap_penalties[edge] +
                            dispatch_share * overlap_penalties[context.graph->GetReverseLink(edge)];
  }
  return link_penalties;
}

std::pair<std::vector<float>, std::vector<float>> StepObjectives::ScaleLoads(
    const EdgeLoads& loads) const {
  const LoadScale scale(context.config, *context.graph, context.sizes);
  std::vector<float> phase_loads(loads.dispatch.size());
  std::vector<float> overlapped_loads(loads.dispatch.size());
  for (LinkId edge = 0; edge < phase_loads.size(); ++edge) {
    if (!context.graph->IsUsable(edge)) continue;
    phase_loads[edge] = scale.GetPhaseLoad(loads, edge);
    overlapped_loads[edge] = scale.GetOverlappedLoad(loads, edge);
  }
  return {std::move(phase_loads), std::move(overlapped_loads)};
}

const BatchRequest& PriceSolver::AddSource(MachineId source, int layer,
                                           std::vector<ExpertId> expert_ids,
                                           std::vector<MachineId> backup_holders,
                                           std::uint32_t batch_token_count) {
  Source& added =
      sources_.emplace_back(Source{source, std::move(expert_ids), std::move(backup_holders)});
  added.request = {.layer = layer,
                   .placement = context_.placement,
                   .expert_ids = added.expert_ids,
                   .backup_holders = added.backup_holders};
  cumulative_token_counts_.push_back((sources_.size() > 1 ? cumulative_token_counts_.back() : 0) +
                                     batch_token_count);
  return added.request;
}

// About one record per link. Then routing a batch costs several times more than updating the
// prices.
int PriceSolver::GetBatchSize() const {
  const int block_size = context_.builder.GetBlockSize();
  return block_size * ((context_.config.GetMachineCount() / 4 + block_size) / block_size);
}

void PriceSolver::RunBatch(StepObjectives& objectives, int earlier_batch_count) {
  const LinkGraph& graph = *context_.graph;
  const std::vector<Cost> costs = ComputeLinkCosts(
      context_.config, graph,
      objectives.CombineLevels(objectives.phase.GetIterate(), objectives.overlap.GetIterate()));
  std::vector<RouteQuery> queries(context_.builder.GetBlockSize());
  routes_.resize(queries.size());
  // The trees are those of the mean source.
  const std::size_t mean_token_count =
      static_cast<std::size_t>(cumulative_token_counts_.back()) / sources_.size();
  const float depth_weight = mean_token_count <= PacedBatch::kSmallBatchTokenCount
                                 ? PacedBatch::GetShallowDepthWeight(context_.config)
                                 : 0;
  for (std::size_t count = 0; count < static_cast<std::size_t>(GetBatchSize());
       count += queries.size()) {
    for (RouteQuery& query : queries) {
      position_ = std::fmod(position_ + std::numbers::phi, 1);
      Source& source =
          sources_[std::ranges::lower_bound(cumulative_token_counts_,
                                            position_ * cumulative_token_counts_.back()) -
                   cumulative_token_counts_.begin()];
      const auto token_count =
          static_cast<std::uint32_t>(source.expert_ids.size() / context_.config.top_k);
      query = {&source.request, source.machine, source.next_token++ % token_count};
    }
    context_.builder.RouteBlock(graph, costs, depth_weight, queries, routes_);
    for (std::size_t index = 0; index < queries.size(); ++index) {
      loads_.AddRoute(context_.config.topology, context_.sizes, queries[index].source,
                      routes_[index]);
    }
  }
  ++batch_count_;
  auto [phase_loads, overlapped_loads] = objectives.ScaleLoads(loads_);
  objectives.phase.ApplySampleLoads(std::move(phase_loads), batch_count_, earlier_batch_count);
  objectives.overlap.ApplySampleLoads(std::move(overlapped_loads), batch_count_,
                                      earlier_batch_count);
}

}  // namespace hulmesh
