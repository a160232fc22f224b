#include "placer/counts_workload.h"

#include "base/check.h"
#include "base/parallel.h"
#include "tools/workload/token_sampler.h"

namespace hulmesh {

CountsWorkload::CountsWorkload(ExpertCounts counts, int token_count, std::uint64_t seed,
                               const ClusterConfig& config)
    : counts_(std::move(counts)),
      token_count_(token_count),
      seed_(seed),
      machine_count_(config.GetMachineCount()),
      top_k_(config.top_k),
      layer_count_(config.layer_count) {
  Require(token_count >= 0 && token_count <= static_cast<int>(kMaxBatchTokenCount),
          "--tokens {} is outside [0, {}]", token_count, kMaxBatchTokenCount);
  Require(config.top_k <= config.expert_count, "--top-k {} exceeds the {} experts of --counts",
          config.top_k, config.expert_count);
}

StepTokens CountsWorkload::GenerateStep(std::uint64_t step) const {
  StepTokens tokens{.layer = static_cast<int>(step % layer_count_), .top_k = top_k_};
  tokens.expert_ids.resize(machine_count_);
  const TokenSampler sampler(ComputePopularity(counts_[tokens.layer % counts_.size()]), top_k_,
                             false);
  RunInParallel(machine_count_, [&](std::size_t machine) {
    Random random(seed_, RandomStream::kExpertIds, {step, machine});
    std::vector<ExpertId>& expert_ids = tokens.expert_ids[machine];
    expert_ids.resize(static_cast<std::size_t>(token_count_) * top_k_);
    for (std::size_t offset = 0; offset < expert_ids.size(); offset += top_k_) {
      sampler.DrawToken(random, std::span(expert_ids).subspan(offset, top_k_));
    }
  });
  return tokens;
}

std::vector<LayerDemand> EstimateDemands(const Workload& workload, StepRange steps,
                                         const ClusterConfig& config, const MachineSet& members) {
  const auto* const counts = dynamic_cast<const CountsWorkload*>(&workload);
  return counts != nullptr ? SynthesizeDemands(counts->GetCounts(), config.top_k, members)
                           : CollectDemands(workload, steps, config, members);
}

}  // namespace hulmesh
