#include "placer/tree_cost_sampler.h"

#include <algorithm>
#include <array>
#include <bit>
#include <new>

namespace hulmesh {
namespace {

// The mean number of experts that use one tree, if none has enough replicas to use all trees.
constexpr double kUsesPerTree = 64;
constexpr std::size_t kPrefetchDistance = 6;  // In samples.
constexpr std::size_t kCacheLineBytes = 64;

}  // namespace

TreeCostSampler::TreeCostSampler(const MachineGraph& graph, const LayerDemand& demand,
                                 Random& random)
    : graph_(graph),
      demand_(demand),
      random_(random),

      experts_(demand.pick_rates.size()) {}

void TreeCostSampler::EstimateMoveCosts(const HostLists& hosts, std::size_t tree_count,
                                        MoveCosts& costs) {
  if (!pick_model_) pick_model_.emplace(demand_, graph_.GetMachineCount());
  costs.first_replicas = UpdateHosts(hosts);
  ResizeTrees(tree_count);
  costs.tree_length = demand_.sources.empty() ? 0 : SampleTrees(costs.first_replicas);
  costs.additions.resize(experts_.size());
  costs.proximity_gains.resize(experts_.size());
  costs.removals.resize(costs.first_replicas.back());
  costs.moves.resize(costs.first_replicas.back());
  for (ExpertId expert = 0; expert < std::ssize(experts_); ++expert) {
    EstimateExpertCosts(expert, costs);
  }
}

std::vector<std::uint32_t> TreeCostSampler::UpdateHosts(const HostLists& hosts) {
  std::vector<std::uint32_t> first_replicas = {0};
  for (std::size_t expert = 0; expert < experts_.size(); ++expert) {
    if (experts_[expert].hosts != hosts[expert]) SetHosts(experts_[expert], hosts[expert]);
    experts_[expert].tree_indexes.clear();
    first_replicas.push_back(first_replicas.back() + hosts[expert].size());
  }
  return first_replicas;
}

double TreeCostSampler::EstimateTreeLength(const HostLists& hosts, std::size_t tree_count) {
  const std::vector<std::uint32_t> first_replicas = UpdateHosts(hosts);
  ResizeTrees(tree_count);
  return demand_.sources.empty() ? 0 : SampleTrees(first_replicas);
}

void TreeCostSampler::ResizeTrees(std::size_t tree_count) {
  if (tree_count * demand_.top_k > sole_replicas_.size()) {
    const std::size_t capacity = std::bit_ceil(tree_count);
    detours_ = hwy::AllocateAligned<std::uint8_t>(capacity * graph_.GetRowLength());
    if (!detours_) throw std::bad_alloc();
    sole_replicas_.resize(capacity * demand_.top_k);
  }
  trees_.resize(tree_count);
  for (std::size_t index = 0; index < tree_count; ++index) {
    trees_[index] = {.detours = &detours_[index * graph_.GetRowLength()],
                     .sole_replicas = &sole_replicas_[index * demand_.top_k]};
  }
}

void TreeCostSampler::SetHosts(Expert& expert, std::span<const MachineId> hosts) const {
  expert.hosts.assign(hosts.begin(), hosts.end());
  std::vector<std::uint8_t>& least = expert.host_distances;
  std::vector<std::uint16_t>& nearest = expert.nearest_hosts;
  least.assign(graph_.GetMachineCount(), UINT8_MAX);
  nearest.resize(least.size());
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const std::uint8_t* distances = graph_.GetDistances(hosts[index]);
    for (std::size_t machine = 0; machine < least.size(); ++machine) {
      nearest[machine] = distances[machine] < least[machine] ? index : nearest[machine];
      least[machine] = std::min(least[machine], distances[machine]);
    }
  }
}

double TreeCostSampler::SampleTrees(std::span<const std::uint32_t> first_replicas) {
  // Systematic sampling: an expert uses a tree each time its credit passes 1.
  std::vector<double> credits(experts_.size());
  std::vector<double> sampling_rates(experts_.size());
  for (std::size_t expert = 0; expert < experts_.size(); ++expert) {
    const auto host_count = static_cast<double>(experts_[expert].hosts.size());
    sampling_rates[expert] = std::min(1.0, kUsesPerTree * host_count / first_replicas.back());
    credits[expert] = random_.DrawUniform();
  }
  std::vector<double> ratios(experts_.size());
  SplitToken token;
  double total_length = 0;
  for (std::uint32_t index = 0; index < trees_.size(); ++index) {
    DrawSplitToken(demand_, random_, token);
    Tree& tree = trees_[index];
    total_length += BuildSpanningTree(token.source, token.other_experts, first_replicas, tree);
    std::uint8_t detour = UINT8_MAX;
    for (const MachineId host : experts_[token.omitted_expert].hosts) {
      detour = std::min(detour, tree.detours[host]);
    }
    total_length += detour;

    if (!pick_model_) continue;
    pick_model_->ComputeLikelihoodRatios(token.source, token.other_experts, ratios);
    for (std::size_t expert = 0; expert < experts_.size(); ++expert) {
      double& credit = credits[expert];
      for (credit += sampling_rates[expert] * ratios[expert]; credit >= 1; --credit) {
        experts_[expert].tree_indexes.push_back(index);
      }
    }
  }
  return total_length / static_cast<double>(trees_.size());
}

int TreeCostSampler::BuildSpanningTree(MachineId source, std::span<const ExpertId> experts,
                                       std::span<const std::uint32_t> first_replicas, Tree& tree) {
  // A key is a distance, then the machine of the tree at that distance.
  struct OpenExpert {
    const std::uint8_t* distances;
    ExpertId expert;
    std::uint32_t key;
  };
  std::array<OpenExpert, kMaxTopK> open_experts;
  std::uint32_t open_count = 0;
  for (const ExpertId expert : experts) {
    open_experts[open_count++] = {experts_[expert].host_distances.data(), expert, UINT32_MAX};
  }
  MachineId newest = source;
  edges_.clear();
  if (open_count == 0) edges_.push_back({graph_.GetDistances(newest), graph_.GetDistances(newest)});
  int tree_length = 0;
  for (bool is_newest_sole = false; open_count > 0; --open_count) {
    std::uint32_t least_key_and_index = UINT32_MAX;
    for (std::uint32_t index = 0; index < open_count; ++index) {
      OpenExpert& open = open_experts[index];
      open.key = std::min(open.key, std::uint32_t{open.distances[newest]} << 16U | newest);
      least_key_and_index = std::min(least_key_and_index, open.key * kMaxTopK + index);
    }
    OpenExpert& closest = open_experts[least_key_and_index % kMaxTopK];
    const auto parent = static_cast<MachineId>(closest.key);
    const std::uint8_t length = closest.distances[parent];
    const Expert& expert = experts_[closest.expert];
    newest = expert.hosts[expert.nearest_hosts[parent]];
    edges_.push_back({graph_.GetDistances(parent), graph_.GetDistances(newest), length});
    tree_length += length;
    if (length > 0) {
      tree.sole_replicas[tree.sole_replica_count++] =
          first_replicas[closest.expert] + expert.nearest_hosts[parent];
    } else if (is_newest_sole) {
      --tree.sole_replica_count;
    }
    is_newest_sole = length > 0;
    closest = open_experts[open_count - 1];
  }
  tree.max_detour = ComputeDetours(edges_, {tree.detours, graph_.GetRowLength()});
  return tree_length;
}

void TreeCostSampler::EstimateExpertCosts(ExpertId expert, MoveCosts& costs) {
  const std::vector<MachineId>& hosts = experts_[expert].hosts;
  const std::vector<std::uint32_t>& tree_indexes = experts_[expert].tree_indexes;
  const float scale = static_cast<float>(demand_.pick_rates[expert]) /
                      std::max(1.0F, static_cast<float>(tree_indexes.size()));
  std::vector<float>& proximity_gains = costs.proximity_gains[expert];
  proximity_gains.assign(costs.first_replicas.back(), 0);
  samples_by_host_.resize(std::max(samples_by_host_.size(), hosts.size()));
  for (std::size_t host = 0; host < hosts.size(); ++host) samples_by_host_[host].clear();
  const std::size_t row_length = graph_.GetRowLength();
  std::int32_t detour_sum = 0;
  for (std::size_t sample = 0; sample < tree_indexes.size(); ++sample) {
    const std::size_t later_index =
        tree_indexes[std::min(sample + kPrefetchDistance, tree_indexes.size() - 1)];
    __builtin_prefetch(&trees_[later_index]);
    __builtin_prefetch(&sole_replicas_[later_index * demand_.top_k]);
    for (std::size_t offset = 0; offset < row_length; offset += kCacheLineBytes) {
      __builtin_prefetch(&detours_[later_index * row_length + offset]);
    }
    const Tree& tree = trees_[tree_indexes[sample]];
    // A key is a detour, then the index of the host.
    std::uint32_t nearest_key = std::uint32_t{tree.max_detour} << 16U;
    std::uint32_t second_key = nearest_key;
    for (std::uint32_t host = 0; host < hosts.size(); ++host) {
      const std::uint32_t key = std::uint32_t{tree.detours[hosts[host]]} << 16U | host;
      second_key = std::min(second_key, std::max(nearest_key, key));
      nearest_key = std::min(nearest_key, key);
    }
    const auto nearest = static_cast<std::uint8_t>(nearest_key >> 16U);
    samples_by_host_[nearest_key & UINT16_MAX].push_back(
        {tree.detours, nearest, static_cast<std::uint8_t>(second_key >> 16U)});
    detour_sum += nearest;
    for (const std::uint32_t replica : std::span(tree.sole_replicas, tree.sole_replica_count)) {
      proximity_gains[replica] += scale * static_cast<float>(nearest);
    }
  }

  const std::size_t first_replica = costs.first_replicas[expert];
  std::vector<std::int32_t> addition_sums(row_length);
  std::vector<std::int32_t> move_sums(row_length);
  std::vector<float>& additions = costs.additions[expert];
  additions.assign(row_length, -scale * static_cast<float>(detour_sum));
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    std::ranges::fill(addition_sums, 0);
    std::ranges::fill(move_sums, 0);
    AccumulateDetours(samples_by_host_[host], addition_sums, move_sums);
    std::vector<float>& moves = costs.moves[first_replica + host];
    moves.resize(row_length);
    for (std::size_t machine = 0; machine < row_length; ++machine) {
      additions[machine] += scale * static_cast<float>(addition_sums[machine]);
      moves[machine] = scale * static_cast<float>(move_sums[machine] - addition_sums[machine]);
    }
    int removal_sum = 0;
    for (const DetourSample& sample : samples_by_host_[host]) {
      removal_sum += sample.second - sample.nearest;
    }
    costs.removals[first_replica + host] = scale * static_cast<float>(removal_sum);
  }
  for (std::vector<float>& moves : std::span(costs.moves).subspan(first_replica, hosts.size())) {
    std::ranges::transform(moves, additions, moves.begin(), std::plus());
  }
}

}  // namespace hulmesh
