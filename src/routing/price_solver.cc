#include "routing/price_solver.h"

#include <cmath>
#include <numbers>

#include "protocol/limits.h"
#include "routing/integer_packing.h"
#include "routing/link_prices.h"
#include "routing/paced_batch.h"

namespace hulmesh {
namespace {

// The solver's CPU time for a token, and for each machine of its distance table. A clock on this
// model paces it, so that it behaves alike in real and in virtual time.
constexpr double kSolverSecondsPerToken = 3.5e-6;
constexpr double kSolverSecondsPerMachine = 5e-9;
constexpr Duration kMaxSolverTimePerPoll = std::chrono::milliseconds(6);
// The prior's levels count as this many batches, which bounds the first gradient steps.
constexpr int kPriorBatchCount = 8;
// Each link of a small graph gets enough records from fewer tokens than the sample has.
constexpr double kMaxSolvedTokensPerLink = 64;

// Returns the share of an overlap link penalty that the reverse edge pays for its dispatch.
float GetDispatchShare(const RecordSizes& sizes) {
  return sizes.GetDispatchBytes() / sizes.GetTermBytes();
}

std::vector<float> ConvertToLinkPenalties(std::vector<float> levels) {
  for (float& level : levels) level = std::exp(std::max(0.0F, level)) - 1;
  return levels;
}

std::vector<float> ComputePriorLevels(const DemandEstimate& demand) {
  std::vector<float> levels = demand.ComputeLinkPenalties();
  for (float& level : levels) level = std::log1p(level);
  return levels;
}

}  // namespace

std::vector<ExpertId> DecodeSample(const RoutingContext& context, const SourceSample& sample) {
  const ClusterConfig& config = context.config;
  std::vector<std::int32_t> values(std::size_t{sample.token_count} * config.top_k);
  AddPackedIntegers(sample.expert_ids, values);
  const auto is_expert = [&](std::int32_t id) {
    return id >= kNoExpert && id < config.expert_count;
  };
  const auto is_machine = [&](MachineId id) { return id < config.GetMachineCount(); };
  Require<CorruptData>(
      !values.empty() && sample.batch_token_count > 0 && sample.mean_token_count >= 1 &&
          sample.mean_token_count <= kMaxBatchTokenCount &&
          std::ranges::all_of(values, is_expert) && context.graph->IsMember(sample.source) &&
          sample.backup_holders.size() < kMaxCopyCount &&
          std::ranges::all_of(sample.backup_holders, is_machine),
      "the routing sample of source={} is invalid", sample.source);
  return {values.begin(), values.end()};
}

bool LayerLevels::AreLearnedFor(const RoutingContext& context,
                                const DemandEstimate& other_demand) const {
  return graph == context.graph && placement == context.placement &&
         other_demand.IsSimilarTo(demand);
}

void LayerLevels::ClearIfShifted(const DemandEstimate& other_demand) {
  if (other_demand.HasNewBusiestMachine(demand) &&
      other_demand.HasUnpricedHost(ConvertToLinkPenalties(phase))) {
    *this = {.round_trip_time = round_trip_time};
  }
}

StepObjectives::StepObjectives(const RoutingContext& routing_context, int layer_index,
                               const LayerLevels& levels, const DemandEstimate& demand)
    : context(routing_context),
      phase(context, context.options.phase_rms, 1,
            levels.phase.empty() ? ComputePriorLevels(demand) : levels.phase),
      overlap(context, context.options.overlap_rms, 1 + GetDispatchShare(context.sizes),
              levels.phase.empty() ? ComputePriorLevels(demand) : levels.overlap),
      layer(layer_index),
      graph(levels.phase.empty() ? context.graph : levels.graph),
      earlier_batch_count(levels.phase.empty()
                              ? kPriorBatchCount
                              : static_cast<int>(context.options.known_batch_count)) {
  FollowGraph();
}

void StepObjectives::FollowGraph() {
  if (graph == context.graph) return;
  const std::vector defects = RateEdgeDefects(*std::exchange(graph, context.graph));
  phase.RaiseRecoveredLevels(defects, layer);
  overlap.RaiseRecoveredLevels(defects, layer);
}

double StepObjectives::EstimateBusiestLinkBytes(const EdgeLoads& loads, bool is_two_call) const {
  const auto [phase_loads, overlapped_loads] = ScaleLoads(loads);
  return is_two_call ? phase.ComputeTarget(phase_loads) * GetDispatchShare(context.sizes)
                     : overlap.ComputeTarget(overlapped_loads);
}

std::vector<float> CombineLevels(const RoutingContext& context,
                                 const std::vector<float>& phase_levels,
                                 const std::vector<float>& overlap_levels) {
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

const BatchRequest& PriceSolver::AddSource(const SourceSample& sample, int layer,
                                           const MachineSet& avoided_hosts, double token_count) {
  Source& added = sources_.emplace_back(
      Source{sample.source, DecodeSample(context_, sample), sample.backup_holders});
  added.request = {.layer = layer,
                   .placement = context_.placement,
                   .expert_ids = added.expert_ids,
                   .avoided_hosts = avoided_hosts,
                   .backup_holders = added.backup_holders};
  cumulative_token_counts_.push_back((sources_.size() > 1 ? cumulative_token_counts_.back() : 0) +
                                     token_count);
  if (sample.is_small) small_token_count_ += token_count;
  return added.request;
}

double PriceSolver::GetSolutionTokenCount() const {
  return std::min<double>(context_.options.sample_size,
                          kMaxSolvedTokensPerLink * context_.graph->GetUsableLinkCount());
}

double PriceSolver::EstimateSeconds(double token_count) const {
  return token_count *
         (kSolverSecondsPerToken + kSolverSecondsPerMachine * context_.config.GetMachineCount());
}

void PriceSolver::RunDueBatches(StepObjectives& objectives, int token_limit, double time_share,
                                Time now) {
  const Duration batch_time = ConvertToDuration(EstimateSeconds(GetBatchSize()) / time_share);
  next_batch_time_ = std::max(next_batch_time_, now - kMaxSolverTimePerPoll);
  for (; GetRoutedCount() < token_limit && next_batch_time_ <= now; next_batch_time_ += batch_time)
    RunBatch(objectives);
}

// About one record per link. Then routing a batch costs several times more than updating the
// prices.
int PriceSolver::GetBatchSize() const {
  const int block_size = context_.builder.GetBlockSize();
  return block_size * ((context_.config.GetMachineCount() / 4 + block_size) / block_size);
}

void PriceSolver::RunBatch(StepObjectives& objectives) {
  const LinkGraph& graph = *context_.graph;
  const std::vector<Cost> costs = ComputeLinkCosts(
      context_.config, graph,
      CombineLevels(context_, objectives.phase.GetIterate(), objectives.overlap.GetIterate()));
  std::vector<RouteQuery> queries(context_.builder.GetBlockSize());
  routes_.resize(queries.size());
  // The trees are those of most tokens.
  const float depth_weight = 2 * small_token_count_ > cumulative_token_counts_.back()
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
  objectives.phase.ApplySampleLoads(std::move(phase_loads), batch_count_,
                                    objectives.earlier_batch_count);
  objectives.overlap.ApplySampleLoads(std::move(overlapped_loads), batch_count_,
                                      objectives.earlier_batch_count);
}

}  // namespace hulmesh
