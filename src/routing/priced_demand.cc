#include "routing/priced_demand.h"

#include <cmath>

namespace hulmesh {
namespace {

// A source stays part of the demand for this many rounds without a token.
constexpr int kMaxIdleRoundCount = 3;
// A source counts with at most this many times the upper quartile of all sources' tokens. Prices
// for the links of a few large sources would break the load promise in the steps without them. In
// their own steps the promise has a wide margin, since a tree leaves its source once for all
// copies.
constexpr double kMaxQuartileRatio = 1.5;
// A round is typical if at most this share of its tokens is at other sources than in the demand.
constexpr double kMaxAtypicalShare = 0.1;

}  // namespace

void PricedDemand::BeginRound() {
  for (auto& [key, source] : sources_) source.round_token_count = 0;
}

void PricedDemand::AddSamples(std::span<const SampleGroup> groups) {
  for (const SampleGroup& group : groups) {
    const auto avoided_hosts = std::make_shared<const MachineSet>(group.avoided_hosts.ToSet());
    for (const SourceSample& sample : group.samples) {
      if (sample.is_remainder) continue;
      Source& source = sources_[{group.model_hash, sample.source}];
      source = {sample, avoided_hosts, source.round_token_count + sample.batch_token_count};
    }
  }
}

void PricedDemand::ReplaceSamples(std::span<const SampleGroup> groups) {
  for (const SampleGroup& group : groups) {
    for (const SourceSample& sample : group.samples) {
      const auto found = sources_.find({group.model_hash, sample.source});
      if (found == sources_.end()) continue;
      found->second.sample = sample;
      found->second.is_replaced = true;
    }
  }
}

void PricedDemand::ExpireIdleSources() {
  for (auto& [key, source] : sources_)
    source.idle_round_count += source.round_token_count == 0 ? 1 : 0;
  std::erase_if(sources_, [](const auto& entry) {
    return entry.second.idle_round_count > kMaxIdleRoundCount;
  });
}

std::vector<PricedDemand::Part> PricedDemand::ListParts(const MachineSet& members) const {
  std::vector<Part> parts;
  std::vector<double> token_counts;
  for (const auto& [key, source] : sources_) {
    if (!members.Contains(source.sample.source)) continue;
    token_counts.push_back(source.sample.mean_token_count);
    parts.push_back({&source.sample, source.avoided_hosts.get(), token_counts.back(),
                     source.round_token_count, source.is_replaced});
  }
  if (parts.empty()) return parts;
  const auto quartile = token_counts.begin() + (std::ssize(token_counts) - 1) * 3 / 4;
  std::ranges::nth_element(token_counts, quartile);
  for (Part& part : parts)
    part.token_count = std::min(part.token_count, kMaxQuartileRatio * *quartile);
  return parts;
}

bool PricedDemand::HasTypicalSources(std::span<const Part> parts) {
  double token_count = 0;
  double round_token_count = 0;
  for (const Part& part : parts) {
    token_count += part.token_count;
    round_token_count += part.round_token_count;
  }
  if (round_token_count == 0) return false;
  double atypical_share = 0;
  for (const Part& part : parts) {
    atypical_share +=
        std::max(0.0, part.round_token_count / round_token_count - part.token_count / token_count);
  }
  return atypical_share <= kMaxAtypicalShare;
}

}  // namespace hulmesh
