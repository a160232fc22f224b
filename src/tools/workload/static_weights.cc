#include "tools/workload/static_weights.h"

#include "routing/integer_packing.h"
#include "routing/link_prices.h"
#include "routing/price_solver.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

constexpr int kSampleTokenCount = 1 << 17;
// Only the step time counts, and the long average removes the noise of large gradient steps.
constexpr RoutingOptions kOptions{.phase_rms = 0.01F, .overlap_rms = 1.5F, .solver_gain = 1};

}  // namespace

// Runs the solver of the adaptive policy on uniform tokens, for much longer than a step could.
void TuneStaticWeights(ClusterConfig& config) {
  if (config.policy != Policy::kStaticTree || config.GetMachineCount() == 1) return;
  ClusterConfig adaptive_config = config;
  adaptive_config.policy = Policy::kAdaptive;
  RoutingContext context(adaptive_config, 0, kOptions, 0);
  const NetworkView view = MakeHealthyView(config.topology);
  context.graph = std::make_shared<LinkGraph>(config.topology, view);
  context.placement = std::make_shared<Placement>(config.MakePlacement());

  PriceSolver solver(context);
  const int batch_size = kSampleTokenCount / std::max(64, config.GetMachineCount());
  for (int source = 0; source < config.GetMachineCount(); ++source) {
    std::vector<std::int32_t> expert_ids(static_cast<std::size_t>(batch_size) * config.top_k);
    for (std::int32_t& expert : expert_ids)
      expert = static_cast<std::int32_t>(context.random.DrawIndex(config.expert_count));
    std::vector<MachineId> holders = SelectCopyHolders(config, view.members, source);
    std::erase(holders, source);
    const SourceSample sample{.source = static_cast<MachineId>(source),
                              .batch_token_count = static_cast<std::uint32_t>(batch_size),
                              .backup_holders = std::move(holders),
                              .token_count = static_cast<std::uint16_t>(batch_size),
                              .expert_ids = PackIntegers(expert_ids),
                              .mean_token_count = static_cast<float>(batch_size)};
    solver.AddSource(sample, source % config.layer_count, {}, batch_size);
  }
  const std::vector<float> zeros(context.GetLinkIdCount());
  StepObjectives objectives(context, 0, {.phase = zeros, .overlap = zeros, .graph = context.graph},
                            DemandEstimate(context));
  while (solver.GetRoutedCount() < batch_size * config.GetMachineCount())
    solver.RunBatch(objectives);
  config.static_link_prices = EncodeStaticLinkPenalties(
      CombineLevels(context, objectives.phase.GetLevels(), objectives.overlap.GetLevels()));
}

}  // namespace hulmesh
