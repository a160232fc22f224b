#include "placer/tree_cost_sampler.h"

#include <algorithm>
#include <array>
#include <bit>
#include <new>

#include "placer/pick_kernels.h"

namespace hulmesh {
namespace {

constexpr std::size_t kPrefetchDistance = 6;  // In samples.
constexpr std::size_t kCacheLineBytes = 64;

}  // namespace

TreeCostSampler::TreeCostSampler(const MachineGraph& graph, const LayerDemand& demand,
                                 Random& random)
    : graph_(graph), demand_(demand), random_(random), experts_(demand.pick_rates.size()) {}

double TreeCostSampler::EstimateTreeLength(const HostLists& hosts, std::size_t tree_count) {
  if (demand_.sources.empty()) return 0;
  UpdateHosts(hosts);
  ResizeTrees(1);
  double total_length = 0;
  for (std::size_t index = 0; index < tree_count; ++index) total_length += SampleTree(0);
  return total_length / static_cast<double>(tree_count);
}

double TreeCostSampler::SampleTrees(const HostLists& hosts, std::span<const int> expert_order,
                                    std::size_t tree_count, double sampled_share) {
  if (!pick_model_) pick_model_.emplace(demand_, graph_.GetMachineCount());
  UpdateHosts(hosts);
  ResizeTrees(tree_count);
  // Systematic sampling: an expert uses a tree each time its credit passes 1.
  std::vector<float> credits(pick_model_->GetRowLength());
  std::vector<float> sampling_rates(credits.size());
  replica_count_ = 0;
  for (const int expert : expert_order) {
    experts_[expert].first_replica = replica_count_;
    experts_[expert].tree_indexes.clear();
    replica_count_ += hosts[expert].size();
    credits[expert] = static_cast<float>(random_.DrawUniform());
    if (demand_.pick_rates[expert] > 0) {
      sampling_rates[expert] = static_cast<float>(
          std::min(1.0, sampled_share * static_cast<double>(hosts[expert].size())));
    }
  }
  proximity_sums_.resize(replica_count_ + demand_.top_k);
  if (demand_.sources.empty()) return 0;

  std::vector<float> ratios(credits.size());
  std::vector<std::uint32_t> users(credits.size());
  double total_length = 0;
  for (std::size_t index = 0; index < tree_count; ++index) {
    total_length += SampleTree(index);
    const float scale =
        pick_model_->ComputeLikelihoodRatios(token_.source, token_.other_experts, ratios);
    const std::size_t user_count = AddCredits(scale, sampling_rates, ratios, credits, users);
    for (const std::uint32_t expert : std::span(users).first(user_count)) {
      // A rare expert can have any ratio.
      float& credit = credits[expert] = std::min(credits[expert], static_cast<float>(tree_count));
      for (; credit >= 1; --credit) experts_[expert].tree_indexes.push_back(index);
    }
  }
  return total_length / static_cast<double>(tree_count);
}

void TreeCostSampler::UpdateHosts(const HostLists& hosts) {
  const int machine_count = graph_.GetMachineCount();
  for (std::size_t index = 0; index < experts_.size(); ++index) {
    Expert& expert = experts_[index];
    if (expert.hosts == hosts[index]) continue;
    expert.hosts = hosts[index];
    expert.host_distances.assign(machine_count, UINT8_MAX);
    expert.nearest_hosts.resize(machine_count);
    std::uint8_t* __restrict const least = expert.host_distances.data();
    std::uint16_t* __restrict const nearest = expert.nearest_hosts.data();
    for (std::size_t host = 0; host < hosts[index].size(); ++host) {
      const std::uint8_t* __restrict const distances = graph_.GetDistances(hosts[index][host]);
      for (int machine = 0; machine < machine_count; ++machine) {
        nearest[machine] = distances[machine] < least[machine] ? static_cast<std::uint16_t>(host)
                                                               : nearest[machine];
        least[machine] = std::min(least[machine], distances[machine]);
      }
    }
  }
}

void TreeCostSampler::ResizeTrees(std::size_t tree_count) {
  if (tree_count <= max_detours_.size()) return;
  const std::size_t capacity = std::bit_ceil(tree_count);
  detours_ = hwy::AllocateAligned<std::uint8_t>(capacity * graph_.GetRowLength());
  if (!detours_) throw std::bad_alloc();
  max_detours_.resize(capacity);
  sole_replicas_.resize(capacity * demand_.top_k);
}

int TreeCostSampler::SampleTree(std::size_t index) {
  DrawSplitToken(demand_, random_, token_);
  const int length = BuildSpanningTree(index);
  std::uint8_t detour = UINT8_MAX;
  for (const MachineId host : experts_[token_.omitted_expert].hosts)
    detour = std::min(detour, GetDetours(index)[host]);
  return length + detour;
}

int TreeCostSampler::BuildSpanningTree(std::size_t tree_index) {
  // A key is a distance, then the machine of the tree at that distance.
  struct OpenExpert {
    const std::uint8_t* distances;
    ExpertId expert;
    std::uint32_t key;
  };
  std::array<OpenExpert, kMaxTopK> open_experts;
  std::uint32_t open_count = 0;
  for (const ExpertId expert : token_.other_experts) {
    open_experts[open_count++] = {experts_[expert].host_distances.data(), expert, UINT32_MAX};
  }
  const auto sole_replicas =
      std::span(sole_replicas_).subspan(tree_index * demand_.top_k, demand_.top_k);
  std::size_t sole_count = 0;
  MachineId newest = token_.source;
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
      sole_replicas[sole_count++] = expert.first_replica + expert.nearest_hosts[parent];
    } else if (is_newest_sole) {
      --sole_count;
    }
    is_newest_sole = length > 0;
    closest = open_experts[open_count - 1];
  }
  std::ranges::generate(sole_replicas.subspan(sole_count),
                        [unused = replica_count_]() mutable { return unused++; });
  max_detours_[tree_index] =
      ComputeDetours(edges_, {GetDetours(tree_index), graph_.GetRowLength()});
  return tree_length;
}

std::int32_t TreeCostSampler::CollectSamples(const Expert& expert) {
  const std::span<const MachineId> hosts = expert.hosts;
  const std::span<const std::uint16_t> tree_indexes = expert.tree_indexes;
  samples_by_host_.resize(std::max(samples_by_host_.size(), hosts.size()));
  for (std::size_t host = 0; host < hosts.size(); ++host) samples_by_host_[host].clear();
  const std::size_t row_length = graph_.GetRowLength();
  const std::size_t top_k = demand_.top_k;
  std::uint32_t* const proximity_sums = proximity_sums_.data();
  std::int32_t detour_sum = 0;
  for (std::size_t sample = 0; sample < tree_indexes.size(); ++sample) {
    const std::size_t later_index =
        tree_indexes[std::min(sample + kPrefetchDistance, tree_indexes.size() - 1)];
    __builtin_prefetch(&sole_replicas_[later_index * top_k]);
    for (std::size_t offset = 0; offset < row_length; offset += kCacheLineBytes)
      __builtin_prefetch(GetDetours(later_index) + offset);
    const std::size_t index = tree_indexes[sample];
    const std::uint8_t* const detours = GetDetours(index);
    // A key is a detour, then the index of the host.
    std::uint32_t nearest_key = std::uint32_t{max_detours_[index]} << 16U;
    std::uint32_t second_key = nearest_key;
    for (std::uint32_t host = 0; host < hosts.size(); ++host) {
      const std::uint32_t key = std::uint32_t{detours[hosts[host]]} << 16U | host;
      second_key = std::min(second_key, std::max(nearest_key, key));
      nearest_key = std::min(nearest_key, key);
    }
    const auto nearest = static_cast<std::uint8_t>(nearest_key >> 16U);
    DetourSample& added = samples_by_host_[nearest_key & UINT16_MAX].emplace_back();
    added.detours = detours;
    added.nearest = nearest;
    added.second = static_cast<std::uint8_t>(second_key >> 16U);
    detour_sum += nearest;
    for (const std::uint32_t replica : std::span(&sole_replicas_[index * top_k], top_k - 1))
      proximity_sums[replica] += nearest;
  }
  return detour_sum;
}

void TreeCostSampler::EstimateMoveCosts(std::span<const int> group, MoveCosts& costs) {
  const std::size_t row_length = graph_.GetRowLength();
  const std::size_t first_replica = experts_[group.front()].first_replica;
  const Expert& last_expert = experts_[group.back()];
  // The sums of the other groups' replicas are never read.
  const auto proximity_sums =
      std::span(proximity_sums_)
          .subspan(first_replica,
                   last_expert.first_replica + last_expert.hosts.size() - first_replica);
  costs.additions.resize(group.size());
  costs.proximity_gains.resize(group.size());
  costs.removals.resize(proximity_sums.size());
  costs.moves.resize(proximity_sums.size());
  std::vector<std::int32_t> addition_sums(row_length);
  std::vector<std::int32_t> move_sums(row_length);
  for (std::size_t position = 0; position < group.size(); ++position) {
    const Expert& expert = experts_[group[position]];
    const float scale = static_cast<float>(demand_.pick_rates[group[position]]) /
                        std::max(1.0F, static_cast<float>(expert.tree_indexes.size()));
    std::ranges::fill(proximity_sums, 0);
    const std::int32_t detour_sum = CollectSamples(expert);
    costs.proximity_gains[position].resize(proximity_sums.size());
    std::ranges::transform(proximity_sums, costs.proximity_gains[position].begin(),
                           [scale](std::int32_t sum) { return scale * static_cast<float>(sum); });

    const std::size_t own_first_replica = expert.first_replica - first_replica;
    const auto own_moves = std::span(costs.moves).subspan(own_first_replica, expert.hosts.size());
    std::vector<float>& additions = costs.additions[position];
    additions.assign(row_length, -scale * static_cast<float>(detour_sum));
    for (std::size_t host = 0; host < own_moves.size(); ++host) {
      std::ranges::fill(addition_sums, 0);
      std::ranges::fill(move_sums, 0);
      AccumulateDetours(samples_by_host_[host], addition_sums, move_sums);
      std::vector<float>& moves = own_moves[host];
      moves.resize(row_length);
      for (std::size_t machine = 0; machine < row_length; ++machine) {
        additions[machine] += scale * static_cast<float>(addition_sums[machine]);
        moves[machine] = scale * static_cast<float>(move_sums[machine] - addition_sums[machine]);
      }
      int removal_sum = 0;
      for (const DetourSample& sample : samples_by_host_[host])
        removal_sum += sample.second - sample.nearest;
      costs.removals[own_first_replica + host] = scale * static_cast<float>(removal_sum);
    }
    for (std::vector<float>& moves : own_moves)
      std::ranges::transform(moves, additions, moves.begin(), std::plus());
  }
}

}  // namespace hulmesh
