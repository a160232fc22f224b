#include "placer/layer_demand.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/parallel.h"
#include "tools/workload/token_sampler.h"

namespace hulmesh {
namespace {

constexpr std::size_t kSampledTokenCount = 1 << 16;
// The popularity that is added to each expert, so that a token can always pick top_k of them.
constexpr double kMinPopularity = 1e-4;

// Counts the tokens of one layer and keeps a reservoir sample of them.
class DemandBuilder {
 public:
  DemandBuilder(int expert_count, int top_k)
      : demand_{.pick_rates = std::vector<double>(expert_count), .top_k = top_k} {}

  void AddToken(MachineId source, std::span<const ExpertId> token) {
    distinct_experts_.clear();
    for (const ExpertId expert : token) {
      if (expert == kNoExpert || std::ranges::count(distinct_experts_, expert) > 0) continue;
      distinct_experts_.push_back(expert);
      ++demand_.pick_rates[expert];
    }
    if (distinct_experts_.empty()) return;
    distinct_experts_.resize(token.size(), kNoExpert);
    if (++token_count_ <= kSampledTokenCount) {
      demand_.sources.push_back(source);
      std::ranges::copy(distinct_experts_, std::back_inserter(demand_.expert_ids));
    } else if (const auto index = random_.DrawBits() % token_count_; index < kSampledTokenCount) {
      demand_.sources[index] = source;
      std::ranges::copy(distinct_experts_, &demand_.expert_ids[index * token.size()]);
    }
  }

  LayerDemand TakeDemand() {
    for (double& rate : demand_.pick_rates)
      rate /= std::max(1.0, static_cast<double>(token_count_));
    return std::move(demand_);
  }

 private:
  LayerDemand demand_;
  std::uint64_t token_count_ = 0;
  std::vector<ExpertId> distinct_experts_;
  Random random_{0, RandomStream::kPlacement};
};

}  // namespace

void DrawSplitToken(const LayerDemand& demand, Random& random, SplitToken& token) {
  std::size_t pick = random.DrawIndex(demand.expert_ids.size());
  while (demand.expert_ids[pick] == kNoExpert) pick = random.DrawIndex(demand.expert_ids.size());
  token.source = demand.sources[pick / demand.top_k];
  token.omitted_expert = demand.expert_ids[pick];
  token.other_experts.clear();
  for (const ExpertId expert : demand.GetToken(pick / demand.top_k)) {
    if (expert != kNoExpert && expert != token.omitted_expert)
      token.other_experts.push_back(expert);
  }
}

std::vector<LayerDemand> CollectDemands(const Workload& workload, StepRange steps,
                                        const ClusterConfig& config, const MachineSet& members) {
  Require(steps.count >= static_cast<std::uint64_t>(config.layer_count),
          "{} steps do not cover all of --layers {}", steps.count, config.layer_count);
  std::vector<DemandBuilder> builders(config.layer_count, {config.expert_count, config.top_k});
  for (std::uint64_t offset = 0; offset < steps.count; ++offset) {
    const StepTokens tokens = workload.GenerateStep(steps.first + offset);
    for (const MachineId source : members.ToVector()) {
      for (std::size_t index = 0; index < tokens.GetTokenCount(source); ++index) {
        builders[tokens.layer].AddToken(source, tokens.GetToken(source, index));
      }
    }
  }
  std::vector<LayerDemand> demands(builders.size());
  std::ranges::transform(builders, demands.begin(), &DemandBuilder::TakeDemand);
  return demands;
}

std::vector<double> ComputePopularity(std::vector<double> counts) {
  const double mean =
      std::accumulate(counts.begin(), counts.end(), 0.0) / static_cast<double>(counts.size());
  for (double& value : counts) value = (mean > 0 ? value / mean : 1) + kMinPopularity;
  return counts;
}

std::vector<LayerDemand> SynthesizeDemands(const ExpertCounts& counts, int top_k,
                                           const MachineSet& members) {
  const std::vector<MachineId> sources = members.ToVector();
  std::vector<LayerDemand> demands(counts.size());
  RunInParallel(counts.size(), [&](std::size_t layer) {
    const std::vector<double> popularity = ComputePopularity(counts[layer]);
    const int expert_count = static_cast<int>(popularity.size());
    std::vector<ExpertId> token(std::min(top_k, expert_count));
    const TokenSampler sampler(popularity, static_cast<int>(token.size()), false);
    Random random(layer, RandomStream::kExpertIds);
    DemandBuilder builder(expert_count, static_cast<int>(token.size()));
    for (std::size_t index = 0; index < kSampledTokenCount; ++index) {
      sampler.DrawToken(random, token);
      builder.AddToken(sources[index % sources.size()], token);
    }
    demands[layer] = builder.TakeDemand();
  });
  return demands;
}

}  // namespace hulmesh
