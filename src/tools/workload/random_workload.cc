#include "tools/workload/random_workload.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "tools/workload/popularity.h"
#include "tools/workload/regions.h"
#include "tools/workload/workload_placement.h"

namespace hulmesh {
namespace {

enum class BatchSizes : std::uint8_t { kEqual, kUneven, kOneSide };
constexpr std::array kBatchSizeNames{"equal", "uneven", "one-sided"};

enum class Layout : std::uint8_t { kSpread, kSingle, kHotBlock, kMirrored, kRedundant, kStale };
constexpr std::array kLayoutNames{"spread",   "single",    "hot block",
                                  "mirrored", "redundant", "stale"};

// The busiest expert of a topic, over the mean.
constexpr double kMinPeakFactor = 2.5;
constexpr double kMaxPeakFactor = 18;
constexpr double kMeanRequestTokenCount = 400;
constexpr int kCliqueSize = 3;
constexpr double kMaxBatchScale = 3;

struct Parameters {
  WorkloadDefaults defaults;
  int topic_count = 1;
  bool has_regional_topics = false;  // Otherwise each request has a random topic.
  double topic_weight = 0;           // Of a topic's own popularity, against the common one.
  BatchSizes batch_sizes = BatchSizes::kEqual;
  Layout layout = Layout::kSpread;
  int hot_block_size = 0;
  int redundant_slots_per_256 = 0;
  double repeat_probability = 0;   // That a token keeps an expert of its predecessor.
  double partner_probability = 0;  // That a new expert brings each other one of its clique.
};

Parameters DrawParameters(std::uint64_t seed) {
  Random random(seed, RandomStream::kScenario);
  Parameters parameters;
  parameters.defaults.shape = DrawChoice<std::array<int, 3>>(
      random,
      {{8, 8, 8}, {8, 8, 8}, {4, 8, 16}, {4, 8, 8}, {6, 6, 6}, {4, 4, 8}, {5, 7, 9}, {4, 4, 4}});
  parameters.defaults.token_count = DrawChoice(random, {128, 293, 293, 512});
  parameters.topic_count = DrawChoice(random, {1, 1, 2, 4, 8});
  parameters.has_regional_topics = random.DrawIndex(3) != 0;
  parameters.topic_weight = std::lerp(0.5, 0.95, random.DrawUniform());
  parameters.batch_sizes = DrawChoice(
      random, {BatchSizes::kEqual, BatchSizes::kEqual, BatchSizes::kUneven, BatchSizes::kOneSide});
  parameters.layout = static_cast<Layout>(random.DrawIndex(kLayoutNames.size()));
  parameters.hot_block_size = 2 + static_cast<int>(random.DrawIndex(11));
  parameters.redundant_slots_per_256 = DrawChoice(random, {8, 16, 32, 64, 256});
  // In recorded traffic a token shares 25-46% of its experts with the next one, and an expert has a
  // correlation of 0.2-0.3 with its closest partner.
  if (random.DrawIndex(3) != 0) {
    parameters.repeat_probability = std::lerp(0.2, 0.45, random.DrawUniform());
    parameters.partner_probability = std::lerp(0.2, 0.45, random.DrawUniform());
  }
  return parameters;
}

// The popularity of one layer's experts.
struct LayerDemand {
  std::vector<std::vector<double>> topics;
  std::vector<double> mean;
  std::vector<int> ranking;  // The experts by descending mean.
};

LayerDemand DrawLayerDemand(std::uint64_t seed, const Parameters& parameters, int layer,
                            int expert_count) {
  Random random(seed, RandomStream::kPopularity, {static_cast<std::uint64_t>(layer)});
  const auto draw_popularity = [&] {
    return DrawLongTailedPopularity(expert_count, random, kMinPeakFactor, kMaxPeakFactor);
  };
  const std::vector<double> common = draw_popularity();
  LayerDemand demand{.mean = std::vector<double>(expert_count),
                     .ranking = DrawPermutation(expert_count, random)};
  for (int topic = 0; topic < parameters.topic_count; ++topic) {
    std::vector<double>& popularity = demand.topics.emplace_back(draw_popularity());
    for (int expert = 0; expert < expert_count; ++expert) {
      popularity[expert] = std::lerp(common[expert], popularity[expert], parameters.topic_weight);
      demand.mean[expert] += popularity[expert] / parameters.topic_count;
    }
  }
  std::ranges::stable_sort(demand.ranking, std::greater(),
                           [&](int expert) { return demand.mean[expert]; });
  return demand;
}

// Draws the consecutive tokens of requests on one topic.
class TopicSampler {
 public:
  TopicSampler(const Parameters& parameters, const LayerDemand& demand, int topic)
      : parameters_(parameters), demand_(demand), popularity_(demand.topics[topic]) {
    double sum = 0;
    for (const int expert : demand.ranking)
      cumulative_weights_.push_back(sum += popularity_[expert]);
  }

  // `previous` is empty for a request's first token.
  void DrawToken(Random& random, std::span<const ExpertId> previous,
                 std::span<ExpertId> token) const {
    std::size_t count = 0;
    const auto add_expert = [&](int expert) {
      if (count < token.size() && std::ranges::count(token.first(count), expert) == 0) {
        token[count++] = static_cast<ExpertId>(expert);
      }
    };
    for (const ExpertId expert : previous) {
      if (random.DrawUniform() < parameters_.repeat_probability) add_expert(expert);
    }
    while (count < token.size()) {
      const std::size_t rank =
          std::ranges::lower_bound(cumulative_weights_,
                                   random.DrawUniform() * cumulative_weights_.back()) -
          cumulative_weights_.begin();
      add_expert(demand_.ranking[rank]);
      // A clique is experts of adjacent rank, so that partners change the popularity little.
      const std::size_t first = rank - rank % kCliqueSize;
      for (std::size_t partner = first; partner < std::min(first + kCliqueSize, popularity_.size());
           ++partner) {
        if (random.DrawUniform() < parameters_.partner_probability)
          add_expert(demand_.ranking[partner]);
      }
    }
    random.Shuffle(token);
  }

 private:
  const Parameters& parameters_;
  const LayerDemand& demand_;
  const std::vector<double>& popularity_;
  std::vector<double> cumulative_weights_;  // By rank.
};

class RandomWorkload final : public Workload {
 public:
  RandomWorkload(std::uint64_t seed, int token_count, const ClusterConfig& config)
      : seed_(seed),
        parameters_(DrawParameters(seed)),
        token_count_(token_count),
        expert_count_(config.expert_count),
        top_k_(config.top_k),
        layer_count_(config.layer_count),
        regional_topics_(config.GetMachineCount()) {
    Random random(seed, RandomStream::kRegions);
    const std::vector<MachineSet> regions =
        DrawRegions(config.topology, parameters_.topic_count, random);
    for (std::size_t topic = 0; topic < regions.size(); ++topic) {
      for (const MachineId machine : regions[topic].ToVector()) regional_topics_[machine] = topic;
    }
    busy_side_ = DrawRegions(config.topology, 2, random).front();
  }

  [[nodiscard]] StepTokens GenerateStep(std::uint64_t step) const override {
    StepTokens tokens{.layer = static_cast<int>(step % layer_count_), .top_k = top_k_};
    tokens.expert_ids.resize(regional_topics_.size());
    const LayerDemand demand = DrawLayerDemand(seed_, parameters_, tokens.layer, expert_count_);
    std::vector<TopicSampler> samplers;
    samplers.reserve(parameters_.topic_count);
    for (int topic = 0; topic < parameters_.topic_count; ++topic)
      samplers.emplace_back(parameters_, demand, topic);
    RunInParallel(tokens.expert_ids.size(), [&](std::size_t machine) {
      Random random(seed_, RandomStream::kExpertIds, {step, machine});
      std::vector<ExpertId>& expert_ids = tokens.expert_ids[machine];
      expert_ids.resize(DrawTokenCount(step / layer_count_, machine) * top_k_);
      std::size_t topic = regional_topics_[machine];
      std::span<const ExpertId> previous;
      for (std::size_t offset = 0; offset < expert_ids.size(); offset += top_k_) {
        if (random.DrawUniform() * kMeanRequestTokenCount < 1) previous = {};
        if (previous.empty() && !parameters_.has_regional_topics)
          topic = random.DrawIndex(samplers.size());
        const std::span<ExpertId> token = std::span(expert_ids).subspan(offset, top_k_);
        samplers[topic].DrawToken(random, previous, token);
        previous = token;
      }
    });
    return tokens;
  }

 private:
  // A batch keeps its size in all layers of a pass.
  [[nodiscard]] std::size_t DrawTokenCount(std::uint64_t pass, std::size_t machine) const {
    Random random(seed_, RandomStream::kTokenCounts, {pass, machine});
    double scale = 1;
    if (parameters_.batch_sizes == BatchSizes::kOneSide) {
      scale = busy_side_.Contains(machine) ? 1.7 : 0.3;
    } else if (parameters_.batch_sizes == BatchSizes::kUneven) {
      const bool is_idle = random.DrawUniform() < 0.3;
      scale = is_idle ? 0 : std::min(kMaxBatchScale, -1.4 * std::log(1 - random.DrawUniform()));
    }
    return std::min<std::size_t>(kMaxBatchTokenCount,
                                 static_cast<std::size_t>(scale * token_count_));
  }

  std::uint64_t seed_;
  Parameters parameters_;
  int token_count_;
  int expert_count_;
  int top_k_;
  int layer_count_;
  std::vector<std::size_t> regional_topics_;  // Per machine.
  MachineSet busy_side_;
};

// Puts the hottest experts on the machines that are nearest to a random one.
std::vector<ExpertId> DrawHotBlockRow(const Topology& topology, const LayerDemand& demand,
                                      int block_size, Random& random) {
  const int machine_count = topology.GetMachineCount();
  std::vector<int> machines = DrawPermutation(machine_count, random);
  const std::vector<int> hop_counts = ComputeHopCounts(topology, machines.front());
  std::ranges::stable_sort(machines, {}, [&](int machine) { return hop_counts[machine]; });
  random.Shuffle(std::span(machines).subspan(std::min(block_size, machine_count)));
  HostLists hosts(demand.ranking.size());
  for (std::size_t rank = 0; rank < hosts.size(); ++rank) {
    hosts[demand.ranking[rank]].push_back(machines[rank % machine_count]);
  }
  return MakePlacementRow(hosts, machine_count);
}

// Gives both halves of the machine indexes the same layout.
std::vector<ExpertId> DrawMirroredRow(int machine_count, int expert_count, Random& random) {
  const int half_count = std::max(1, machine_count / 2);
  const std::vector<int> positions = DrawPermutation(std::max(expert_count, half_count), random);
  HostLists hosts(expert_count);
  for (int expert = 0; expert < expert_count; ++expert) {
    const int machine = positions[expert] % half_count;
    hosts[expert].push_back(machine);
    if (machine_count > 1) hosts[expert].push_back(machine + half_count);
  }
  return MakePlacementRow(hosts, machine_count);
}

std::vector<ExpertId> DrawRow(const Parameters& parameters, const ClusterConfig& config,
                              const LayerDemand& demand, Random& random) {
  const int machine_count = config.GetMachineCount();
  const int expert_count = config.expert_count;
  switch (parameters.layout) {
    case Layout::kSpread:
      return MakeDefaultPlacement(config.topology, expert_count, 1).front();
    case Layout::kSingle:
      return DrawRandomRow(std::vector<int>(expert_count, 1), machine_count, random);
    case Layout::kHotBlock:
      return DrawHotBlockRow(config.topology, demand, parameters.hot_block_size, random);
    case Layout::kMirrored:
      return DrawMirroredRow(machine_count, expert_count, random);
    default:
      break;
  }
  std::vector<double> loads = demand.mean;
  if (parameters.layout == Layout::kStale) {  // Half of the load that the replicas follow is gone.
    std::ranges::transform(loads, DrawLongTailedPopularity(expert_count, random), loads.begin(),
                           std::plus());
  }
  const int slot_count =
      expert_count + (expert_count * parameters.redundant_slots_per_256 + 255) / 256;
  return DrawRandomRow(AllocateReplicas(loads, slot_count, machine_count), machine_count, random);
}

}  // namespace

WorkloadDefaults DrawRandomDefaults(std::uint64_t seed) { return DrawParameters(seed).defaults; }

PlacementRows DrawRandomPlacement(std::uint64_t seed, const ClusterConfig& config) {
  const Parameters parameters = DrawParameters(seed);
  Random random(seed, RandomStream::kPlacement);
  PlacementRows rows;
  for (int layer = 0; layer < config.layer_count; ++layer) {
    rows.push_back(DrawRow(parameters, config,
                           DrawLayerDemand(seed, parameters, layer, config.expert_count), random));
  }
  return rows;
}

std::unique_ptr<Workload> MakeRandomWorkload(std::uint64_t seed, int token_count,
                                             const ClusterConfig& config) {
  return std::make_unique<RandomWorkload>(seed, token_count, config);
}

std::string DescribeRandomScenario(std::uint64_t seed) {
  const Parameters parameters = DrawParameters(seed);
  return fmt::format("{} {} topics, {} batches, {} placement, {} selections",
                     parameters.topic_count, parameters.has_regional_topics ? "regional" : "mixed",
                     kBatchSizeNames[static_cast<int>(parameters.batch_sizes)],
                     kLayoutNames[static_cast<int>(parameters.layout)],
                     parameters.repeat_probability > 0 ? "correlated" : "independent");
}

}  // namespace hulmesh
