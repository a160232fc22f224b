#include "placer/tree_cost_sampler.h"

#include <algorithm>
#include <array>

namespace hulmesh {
namespace {

constexpr int kTreeLengthSampleCount = 512;
constexpr std::size_t kJointPickSampleCount = 512;

}  // namespace

TreeCostSampler::TreeCostSampler(const MachineGraph& graph, const LayerDemand& demand,
                                 Random& random)
    : graph_(graph),
      demand_(demand),
      random_(random),
      tokens_by_expert_(demand.pick_rates.size()),
      host_distances_(demand.pick_rates.size()),
      nearest_hosts_(demand.pick_rates.size()) {
  for (std::uint32_t index = 0; index < demand.sources.size(); ++index) {
    for (const ExpertId expert : demand.GetToken(index)) {
      if (expert != kNoExpert) tokens_by_expert_[expert].push_back(index);
    }
  }
}

void TreeCostSampler::SetHosts(ExpertId expert, std::span<const MachineId> hosts) {
  std::vector<std::uint8_t>& least = host_distances_[expert];
  std::vector<MachineId>& nearest = nearest_hosts_[expert];
  least.assign(graph_.GetMachineCount(), UINT8_MAX);
  nearest.resize(least.size());
  for (const MachineId host : hosts) {
    const std::uint8_t* distances = graph_.GetDistances(host);
    for (std::size_t machine = 0; machine < least.size(); ++machine) {
      nearest[machine] = distances[machine] < least[machine] ? host : nearest[machine];
      least[machine] = std::min(least[machine], distances[machine]);
    }
  }
}

int TreeCostSampler::BuildSpanningTree(MachineId source, std::span<const ExpertId> token,
                                       ExpertId omitted_expert) {
  // A key is a distance, then the machine of the tree at that distance.
  struct OpenExpert {
    const std::uint8_t* distances;
    ExpertId expert;
    std::uint32_t key;
  };
  std::array<OpenExpert, kMaxTopK> open_experts;
  std::uint32_t open_count = 0;
  for (const ExpertId expert : token) {
    if (expert == kNoExpert || expert == omitted_expert) continue;
    open_experts[open_count++] = {host_distances_[expert].data(), expert, UINT32_MAX};
  }
  MachineId newest = source;
  edges_.clear();
  if (open_count == 0) edges_.push_back({graph_.GetDistances(newest), graph_.GetDistances(newest)});
  int tree_length = 0;
  for (; open_count > 0; --open_count) {
    std::uint32_t least_key_and_index = UINT32_MAX;
    for (std::uint32_t index = 0; index < open_count; ++index) {
      OpenExpert& open = open_experts[index];
      open.key = std::min(open.key, std::uint32_t{open.distances[newest]} << 16U | newest);
      least_key_and_index = std::min(least_key_and_index, open.key * kMaxTopK + index);
    }
    OpenExpert& closest = open_experts[least_key_and_index % kMaxTopK];
    const auto parent = static_cast<MachineId>(closest.key);
    newest = nearest_hosts_[closest.expert][parent];
    edges_.push_back(
        {graph_.GetDistances(parent), graph_.GetDistances(newest), closest.distances[parent]});
    tree_length += closest.distances[parent];
    closest = open_experts[open_count - 1];
  }
  return tree_length;
}

double TreeCostSampler::EstimateTreeLength() {
  double total_length = 0;
  for (int sample = 0; sample < kTreeLengthSampleCount && !demand_.sources.empty(); ++sample) {
    const std::size_t index = random_.DrawIndex(demand_.sources.size());
    total_length += BuildSpanningTree(demand_.sources[index], demand_.GetToken(index), kNoExpert);
  }
  return total_length / kTreeLengthSampleCount;
}

std::vector<double> TreeCostSampler::EstimateJointPickRates(ExpertId expert) const {
  const std::vector<std::uint32_t>& tokens = tokens_by_expert_[expert];
  const std::size_t sample_count = std::min(tokens.size(), kJointPickSampleCount);
  std::vector<double> rates(tokens_by_expert_.size());
  for (std::size_t sample = 0; sample < sample_count; ++sample) {
    const double weight = demand_.pick_rates[expert] / static_cast<double>(sample_count);
    for (const ExpertId other : demand_.GetToken(tokens[sample * tokens.size() / sample_count])) {
      if (other != kNoExpert) rates[other] += weight;
    }
  }
  return rates;
}

void TreeCostSampler::EstimateMoveCosts(ExpertId expert, std::span<const MachineId> hosts,
                                        int sample_count, ExpertMoveCosts& costs) {
  const std::size_t row_length = graph_.GetRowLength();
  const std::vector<std::uint32_t>& tokens = tokens_by_expert_[expert];
  if (tokens.empty()) sample_count = 0;
  std::vector<std::uint8_t> detours(row_length);
  std::vector<std::int32_t> gains(row_length);
  std::vector<std::int32_t> losses(hosts.size() * row_length);
  std::vector<std::int32_t> removal_losses(hosts.size());
  const auto draw_token = [&] { return tokens[random_.DrawIndex(tokens.size())]; };
  for (int sample = 0; sample < sample_count; ++sample) {
    // Pairing the source of one token with the experts of another keeps the search from fitting the
    // few sampled tokens of a cold expert.
    const MachineId source = demand_.sources[draw_token()];
    BuildSpanningTree(source, demand_.GetToken(draw_token()), expert);
    ComputeDetours(edges_, detours);
    std::size_t nearest_replica = 0;
    std::uint8_t nearest = UINT8_MAX;
    std::uint8_t second = UINT8_MAX;
    for (std::size_t replica = 0; replica < hosts.size(); ++replica) {
      const std::uint8_t detour = detours[hosts[replica]];
      second = std::min(second, std::max(nearest, detour));
      nearest_replica = detour < nearest ? replica : nearest_replica;
      nearest = std::min(nearest, detour);
    }
    removal_losses[nearest_replica] += second - nearest;
    AccumulateDetours(detours, nearest, second, gains.data(),
                      &losses[nearest_replica * row_length]);
  }

  const auto weight = static_cast<float>(1.0 / ++costs.estimate_count);
  const auto scale = static_cast<float>(demand_.pick_rates[expert] / 2 / std::max(1, sample_count));
  const auto update_mean = [&](float& mean, std::int32_t detour_sum) {
    mean += weight * (scale * static_cast<float>(detour_sum) - mean);
  };
  costs.additions.resize(row_length);
  costs.removals.resize(hosts.size());
  costs.moves.resize(hosts.size(), std::vector<float>(row_length));
  for (std::size_t machine = 0; machine < row_length; ++machine) {
    update_mean(costs.additions[machine], -gains[machine]);
  }
  for (std::size_t replica = 0; replica < hosts.size(); ++replica) {
    update_mean(costs.removals[replica], removal_losses[replica]);
    for (std::size_t machine = 0; machine < row_length; ++machine) {
      update_mean(costs.moves[replica][machine],
                  losses[replica * row_length + machine] - gains[machine]);
    }
  }
}

}  // namespace hulmesh
