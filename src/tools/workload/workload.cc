#include "tools/workload/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/parallel.h"
#include "tools/workload/popularity.h"
#include "tools/workload/random_workload.h"
#include "tools/workload/regions.h"
#include "tools/workload/token_sampler.h"
#include "tools/workload/workload_placement.h"

namespace hulmesh {
namespace {

enum class Skew : std::uint8_t {
  kNone,
  kRandomHot,    // Random experts are hot.
  kFirstHot,     // The first experts are hot.
  kShiftingHot,  // Other random experts are hot every shift_period steps.
  kRegionalHot,  // The extra load of each hot expert comes from half of the machines.
  kLongTailed,   // Log-normal in each layer, with group-limited choice.
  kIncast,       // All tokens pick the same experts.
};
enum class Layout : std::uint8_t { kDefault, kSequential, kRandom, kTwoRandom, kProportional };
enum class BatchSizes : std::uint8_t { kEqual, kUniform, kHalfIdle };

struct Definition {
  std::string_view name;
  Skew skew = Skew::kRandomHot;
  int hot_expert_count = 8;
  Layout layout = Layout::kDefault;
  BatchSizes batch_sizes = BatchSizes::kEqual;
  WorkloadDefaults defaults{};
};

constexpr int kModelLayerCount = 58;
constexpr int kProportionalSlotsPerExpert = 4;

constexpr auto kDefinitions = std::to_array<Definition>({
    {.name = "reference"},
    {.name = "many_hot", .hot_expert_count = 32},
    {.name = "two_replicas", .layout = Layout::kTwoRandom},
    {.name = "random_placement", .layout = Layout::kRandom},
    {.name = "hot_ring", .skew = Skew::kFirstHot, .layout = Layout::kSequential},
    {.name = "layer_cycle", .skew = Skew::kLongTailed, .defaults{.layer_count = kModelLayerCount}},
    {.name = "shifting", .skew = Skew::kShiftingHot},
    {.name = "regional", .skew = Skew::kRegionalHot},
    {.name = "balanced",
     .skew = Skew::kLongTailed,
     .layout = Layout::kProportional,
     .defaults{.layer_count = kModelLayerCount}},
    {.name = "uniform", .skew = Skew::kNone},
    {.name = "small_decode",
     .skew = Skew::kLongTailed,
     .batch_sizes = BatchSizes::kHalfIdle,
     .defaults{.layer_count = kModelLayerCount, .token_count = 8}},
    {.name = "prefill",
     .skew = Skew::kLongTailed,
     .batch_sizes = BatchSizes::kUniform,
     .defaults{.shape{4, 4, 4}, .layer_count = kModelLayerCount, .token_count = 8192}},
    {.name = "incast", .skew = Skew::kIncast},
});

const Definition& FindDefinition(std::string_view name) {
  const auto* const found = std::ranges::find(kDefinitions, name, &Definition::name);
  Require(found != kDefinitions.end(), "--workload {} is unknown; expected one of: {}", name,
          fmt::join(GetWorkloadNames(), ", "));
  return *found;
}

std::vector<double> DrawLayerPopularity(std::uint64_t seed, int layer, int expert_count) {
  Random random(seed, RandomStream::kPopularity, {static_cast<std::uint64_t>(layer)});
  return DrawLongTailedPopularity(expert_count, random);
}

class NamedWorkload : public Workload {
 public:
  NamedWorkload(const WorkloadSpec& spec, const ClusterConfig& config)
      : definition_(FindDefinition(spec.name)),
        seed_(spec.seed),
        shift_period_(spec.shift_period),
        token_count_(spec.token_count.value_or(definition_.defaults.token_count)),
        machine_count_(config.GetMachineCount()),
        expert_count_(config.expert_count),
        top_k_(config.top_k),
        layer_count_(config.layer_count) {
    if (definition_.skew != Skew::kRegionalHot) return;
    Random random(seed_, RandomStream::kRegions);
    for (int index = 0; index < GetHotExpertCount(); ++index) {
      regions_.push_back(DrawRegions(config.topology, 2, random).front());
    }
  }

  [[nodiscard]] StepTokens GenerateStep(std::uint64_t step) const override {
    StepTokens tokens{.layer = static_cast<int>(step % layer_count_), .top_k = top_k_};
    tokens.expert_ids.resize(machine_count_);
    const std::vector<int> token_counts = DrawTokenCounts(step);
    const TokenSampler shared_sampler = MakeSampler(step, 0);
    RunInParallel(machine_count_, [&](std::size_t machine) {
      std::optional<TokenSampler> regional_sampler;
      if (!regions_.empty()) regional_sampler = MakeSampler(step, machine);
      const TokenSampler& sampler = regional_sampler ? *regional_sampler : shared_sampler;
      Random random(seed_, RandomStream::kExpertIds, {step, machine});
      std::vector<ExpertId>& expert_ids = tokens.expert_ids[machine];
      expert_ids.resize(static_cast<std::size_t>(token_counts[machine]) * top_k_);
      for (std::size_t offset = 0; offset < expert_ids.size(); offset += top_k_) {
        sampler.DrawToken(random, std::span(expert_ids).subspan(offset, top_k_));
      }
    });
    return tokens;
  }

 private:
  // With few experts, the hot ones take at most half of all copies.
  [[nodiscard]] int GetHotExpertCount() const {
    if (definition_.skew == Skew::kNone) return 0;
    if (definition_.skew == Skew::kIncast) return top_k_;
    return std::clamp(expert_count_ / 8, 1, definition_.hot_expert_count);
  }

  [[nodiscard]] std::vector<int> SelectHotExperts(std::uint64_t step) const {
    const std::uint64_t period = definition_.skew == Skew::kShiftingHot ? step / shift_period_ : 0;
    Random random(seed_, RandomStream::kPopularity, {period});
    std::vector<int> experts = DrawPermutation(expert_count_, random);
    experts.resize(GetHotExpertCount());
    if (definition_.skew == Skew::kFirstHot) std::iota(experts.begin(), experts.end(), 0);
    return experts;
  }

  [[nodiscard]] TokenSampler MakeSampler(std::uint64_t step, MachineId source) const {
    if (definition_.skew == Skew::kLongTailed) {
      const auto layer = static_cast<int>(step % layer_count_);
      return {DrawLayerPopularity(seed_, layer, expert_count_), top_k_, true};
    }
    const std::vector<int> hot_experts = SelectHotExperts(step);
    if (definition_.skew == Skew::kIncast) {
      std::vector<double> popularity(expert_count_);
      for (const int expert : hot_experts) popularity[expert] = 1;
      return {popularity, top_k_, false};
    }
    std::vector<double> factors(hot_experts.size(), kHotExpertFactor);
    for (std::size_t index = 0; index < regions_.size(); ++index) {
      const double extra = (kHotExpertFactor - 1) * machine_count_ / regions_[index].GetCount();
      factors[index] = 1 + (regions_[index].Contains(source) ? extra : 0);
    }
    return {MakeHotPopularity(expert_count_, hot_experts, factors), top_k_, false};
  }

  [[nodiscard]] std::vector<int> DrawTokenCounts(std::uint64_t step) const {
    std::vector<int> counts(machine_count_, token_count_);
    Random random(seed_, RandomStream::kTokenCounts, {step});
    if (definition_.batch_sizes == BatchSizes::kUniform) {
      for (int& count : counts) count = static_cast<int>(random.DrawIndex(token_count_ + 1));
    } else if (definition_.batch_sizes == BatchSizes::kHalfIdle && token_count_ > 0) {
      for (int& count : counts) count = 1 + static_cast<int>(random.DrawIndex(token_count_));
      std::fill_n(counts.begin(), machine_count_ / 2, 0);
      random.Shuffle(counts);
    }
    return counts;
  }

  const Definition& definition_;
  std::uint64_t seed_;
  int shift_period_;
  int token_count_;
  int machine_count_;
  int expert_count_;
  int top_k_;
  int layer_count_;
  std::vector<MachineSet> regions_;  // Per hot expert, for Skew::kRegionalHot.
};

PlacementRows DrawProportionalRows(std::uint64_t seed, const ClusterConfig& config,
                                   Random& random) {
  PlacementRows rows;
  for (int layer = 0; layer < config.layer_count; ++layer) {
    const std::vector<int> replica_counts = AllocateReplicas(
        DrawLayerPopularity(seed, layer, config.expert_count),
        kProportionalSlotsPerExpert * config.expert_count, config.GetMachineCount());
    rows.push_back(DrawRandomRow(replica_counts, config.GetMachineCount(), random));
  }
  return rows;
}

}  // namespace

std::vector<std::string> GetWorkloadNames() {
  std::vector<std::string> names;
  names.reserve(kDefinitions.size() + 1);
  for (const Definition& definition : kDefinitions) names.emplace_back(definition.name);
  names.emplace_back(kRandomWorkloadName);
  return names;
}

WorkloadDefaults GetWorkloadDefaults(const WorkloadSpec& spec) {
  if (spec.name == kRandomWorkloadName) return DrawRandomDefaults(spec.seed);
  return FindDefinition(spec.name).defaults;
}

PlacementRows MakeWorkloadPlacement(const WorkloadSpec& spec, const ClusterConfig& config) {
  if (spec.name == kRandomWorkloadName) return DrawRandomPlacement(spec.seed, config);
  const Layout layout = FindDefinition(spec.name).layout;
  if (layout == Layout::kDefault) {
    return MakeDefaultPlacement(config.topology, config.expert_count, 1);
  }
  if (layout == Layout::kSequential) {
    return {MakeSequentialRow(config.expert_count, config.GetMachineCount())};
  }
  Random random(spec.seed, RandomStream::kPlacement);
  if (layout == Layout::kProportional) return DrawProportionalRows(spec.seed, config, random);
  const std::vector<int> replica_counts(config.expert_count, layout == Layout::kTwoRandom ? 2 : 1);
  return {DrawRandomRow(replica_counts, config.GetMachineCount(), random)};
}

std::unique_ptr<Workload> MakeWorkload(const WorkloadSpec& spec, const ClusterConfig& config) {
  const int token_count = spec.token_count.value_or(GetWorkloadDefaults(spec).token_count);
  Require(token_count >= 0 && token_count <= static_cast<int>(kMaxBatchTokenCount),
          "--tokens {} is outside [0, {}]", token_count, kMaxBatchTokenCount);
  Require(config.top_k <= config.expert_count, "--top-k {} exceeds --experts {}", config.top_k,
          config.expert_count);
  if (spec.name == kRandomWorkloadName) return MakeRandomWorkload(spec.seed, token_count, config);
  return std::make_unique<NamedWorkload>(spec, config);
}

ClusterConfig MakeWorkloadConfig(const WorkloadSpec& spec,
                                 std::optional<std::array<int, 3>> shape) {
  const WorkloadDefaults defaults = GetWorkloadDefaults(spec);
  ClusterConfig config{.topology = MakeTorus(shape.value_or(defaults.shape)),
                       .layer_count = defaults.layer_count,
                       .dispatch_dtype = DispatchDtype::kFp8};
  config.placement = MakeWorkloadPlacement(spec, config);
  return config;
}

}  // namespace hulmesh
