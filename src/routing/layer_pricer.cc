#include "routing/layer_pricer.h"

#include "routing/link_prices.h"

namespace hulmesh {
namespace {

constexpr std::uint32_t kPriceUpdateNumbersPerRound = 1U << 16U;
// A round says nothing about the pace of a layer that has over this many times its sources.
constexpr int kMaxSourceRatio = 4;

MachineSet ListSources(std::span<const PricedDemand::Part> parts) {
  MachineSet sources;
  for (const PricedDemand::Part& part : parts) sources.Insert(part.sample->source);
  return sources;
}

}  // namespace

LayerPricer::LayerPricer(RoutingContext& context) : context_(context) {}

std::unique_ptr<StepController> LayerPricer::BeginRound(const Request& request, Time now) {
  Layer& layer = layers_[request.layer];
  layer.demand.BeginRound();
  // If a step's price updates start again for a few late sources, the layer's prices suit those
  // better than prices of their own.
  const bool is_late = layer.round_graph == context_.graph &&
                       std::ranges::all_of(request.steps, [&](const RoutingStepId& step) {
                         return layer.steps.contains(step);
                       });
  next_first_price_update_ += kPriceUpdateNumbersPerRound;
  return std::make_unique<StepController>(context_, request, layer.levels,
                                          context_.config.policy == Policy::kAdaptive && !is_late,
                                          next_first_price_update_, now);
}

void LayerPricer::AddSamples(int layer, std::span<const SampleGroup> groups) {
  if (context_.config.policy == Policy::kAdaptive) layers_[layer].demand.AddSamples(groups);
}

void LayerPricer::AddShortSamples(int layer, std::span<const SampleGroup> groups) {
  for (const SampleGroup& group : groups) {
    for (const SourceSample& sample : group.samples) std::ignore = DecodeSample(context_, sample);
  }
  layers_[layer].demand.ReplaceSamples(groups);
}

std::optional<LayerPrices> LayerPricer::EndRound(const StepController& controller,
                                                 bool is_result_valid, PriceUpdate& last_update) {
  const Request& request = controller.GetRequest();
  Layer& layer = layers_[request.layer];
  last_update.concurrent_source_count = std::ranges::max(layer.source_counts);
  if (controller.IsRemainder()) return std::nullopt;
  QueueLayer(request.layer);
  if (!controller.IsPriced()) return std::nullopt;

  layer.demand.ExpireIdleSources();
  layer.steps = controller.GetSteps();
  layer.round_graph = context_.graph;
  layer.is_two_call = request.is_two_call;
  layer.has_short_steps = request.is_optional;
  const std::vector parts = layer.demand.ListParts(context_.graph->GetView().members);
  const auto active_count = std::ranges::count_if(
      parts, [](const PricedDemand::Part& part) { return part.round_token_count > 0; });
  layer.source_counts = {layer.source_counts[1], static_cast<std::uint16_t>(active_count)};
  last_update.concurrent_source_count = std::ranges::max(layer.source_counts);
  if (!is_result_valid || kMaxSourceRatio * active_count < std::ssize(parts)) {
    last_update.start_pace.reset();
    return std::nullopt;
  }

  const std::optional<StepController::Result>& result = controller.GetResult();
  if (!result) return std::nullopt;
  if (!IsRoundTypical(request.layer, parts, result->levels)) {
    layer.levels.load_ratio = result->levels.load_ratio;
    layer.levels.round_trip_time = result->levels.round_trip_time;
    return std::nullopt;
  }
  CancelSolution(request.layer);
  layer.levels = result->levels;
  return MakePrices(request.layer, ListSources(parts), result->seconds_per_token);
}

void LayerPricer::HandleEpoch(bool is_root) {
  if (solution_) queued_layers_.push_front(std::exchange(solution_, nullptr)->layer);
  if (is_root) return;
  queued_layers_.clear();
  layers_.clear();
}

// A paced step gets prices for the new problem by itself.
void LayerPricer::HandleGraphChange() {
  for (const auto& [index, layer] : layers_) {
    if (layer.has_short_steps) QueueLayer(index);
  }
}

void LayerPricer::HandleMovedExperts(int layer, bool is_void) {
  const auto found = layers_.find(layer);
  if (found == layers_.end()) return;
  if (is_void) {
    CancelSolution(layer);
    found->second.levels = {};
    found->second.round_graph.reset();
  }
  if (found->second.has_short_steps) QueueLayer(layer);
}

void LayerPricer::HandleUnmovedExperts(int layer,
                                       const std::shared_ptr<const Placement>& previous) {
  const auto found = layers_.find(layer);
  if (found != layers_.end() && found->second.levels.placement == previous)
    found->second.levels.placement = context_.placement;
}

std::optional<LayerPrices> LayerPricer::Poll(Time now) {
  if (!solution_ && !queued_layers_.empty()) {
    BeginSolution(queued_layers_.front(), now);
    queued_layers_.pop_front();
  }
  if (!solution_) return std::nullopt;
  PriceSolver& solver = solution_->solver;
  const auto token_limit = static_cast<int>(solver.GetSolutionTokenCount());
  solution_->objectives->FollowGraph();
  solver.RunDueBatches(*solution_->objectives, token_limit, kBackgroundSolverShare, now);
  if (solver.GetRoutedCount() < token_limit) return std::nullopt;
  return EndSolution();
}

Time LayerPricer::GetNextDeadline() const {
  if (solution_) return solution_->solver.GetNextBatchTime();
  return queued_layers_.empty() ? kNever : Time{};
}

void LayerPricer::QueueLayer(int layer) {
  if (std::ranges::count(queued_layers_, layer) == 0) queued_layers_.push_back(layer);
}

void LayerPricer::CancelSolution(int layer) {
  std::erase(queued_layers_, layer);
  if (solution_ && solution_->layer == layer) solution_.reset();
}

std::unique_ptr<LayerPricer::Solution> LayerPricer::MakeSolution(
    int layer, std::span<const PricedDemand::Part> parts) const {
  auto solution = std::make_unique<Solution>(context_, layer);
  solution->sources = ListSources(parts);
  for (const PricedDemand::Part& part : parts) {
    const SourceSample& sample = *part.sample;
    const auto weight = static_cast<float>(part.token_count / sample.token_count);
    solution->demand.AddTokens(
        solution->solver.AddSource(sample, layer, *part.avoided_hosts, part.token_count),
        sample.source, sample.token_count, weight, weight);
  }
  return solution;
}

bool LayerPricer::IsRoundTypical(int layer, std::span<const PricedDemand::Part> parts,
                                 const LayerLevels& levels) const {
  return PricedDemand::HasTypicalSources(parts) &&
         (std::ranges::none_of(parts, &PricedDemand::Part::is_replaced) ||
          MakeSolution(layer, parts)->demand.IsSimilarTo(levels.demand));
}

void LayerPricer::BeginSolution(int layer, Time now) {
  const std::vector parts = layers_[layer].demand.ListParts(context_.graph->GetView().members);
  if (parts.empty() || context_.graph->GetMemberCount() == 1) return;
  std::unique_ptr<Solution> solution = MakeSolution(layer, parts);
  LayerLevels levels = layers_[layer].levels;
  // While the sources vary from round to round, a new solution would only fit their latest samples.
  if (!PricedDemand::HasTypicalSources(parts))
    levels.demand.sources = solution->demand.GetShares().sources;
  if (levels.AreLearnedFor(context_, solution->demand)) return;
  levels.ClearIfShifted(solution->demand);
  solution->objectives.emplace(context_, layer, levels, solution->demand);
  solution->solver.SetNextBatchTime(now);
  solution_ = std::move(solution);
}

LayerPrices LayerPricer::EndSolution() {
  const std::unique_ptr<Solution> solution = std::move(solution_);
  const StepObjectives& objectives = *solution->objectives;
  Layer& layer = layers_[solution->layer];
  layer.levels = {objectives.phase.GetLevels(), objectives.overlap.GetLevels(),
                  solution->demand.GetShares(), objectives.graph,
                  solution->placement,          layer.levels.load_ratio,
                  layer.levels.round_trip_time};
  const double seconds = context_.ConvertToLinkSeconds(
      objectives.EstimateBusiestLinkBytes(solution->solver.GetLoads(), layer.is_two_call));
  return MakePrices(solution->layer, solution->sources,
                    seconds * solution->sources.GetCount() / solution->solver.GetRoutedCount());
}

LayerPrices LayerPricer::MakePrices(int layer, const MachineSet& sources,
                                    double seconds_per_token) const {
  const LayerLevels& levels = layers_.at(layer).levels;
  return {static_cast<std::uint16_t>(layer),
          EncodeLinkPenalties(CombineLevels(context_, levels.phase, levels.overlap), *levels.graph),
          MachineRanges(sources), static_cast<float>(seconds_per_token)};
}

}  // namespace hulmesh
