#include "control/rebalancer/demand_recorder.h"

#include <algorithm>
#include <cmath>

#include "control/registry/decided_calls.h"

namespace hulmesh {
namespace {

constexpr double kPicksPerHalfLife = 1024;
constexpr std::size_t kMaxSampleSize = 32768;
constexpr std::size_t kMinMachineSampleSize = 8;
// Below this many tokens, a source that has become idle forgets its statistics.
constexpr float kMinTokenCount = 1e-3F;

}  // namespace

double GetDemandHalfLife(const ClusterConfig& config) {
  return kPicksPerHalfLife * std::max(1.0, static_cast<double>(config.expert_count) / config.top_k);
}

std::size_t GetDemandSampleSize(const ClusterConfig& config) {
  return std::min(kMaxSampleSize, static_cast<std::size_t>(GetDemandHalfLife(config)));
}

void DemandRecorder::AddCall(const CallId& call, std::span<const ExpertId> expert_ids) {
  if (!expert_ids.empty()) open_calls_[call].assign(expert_ids.begin(), expert_ids.end());
}

void DemandRecorder::DropDecidedCalls(const JobTable& jobs) {
  for (const CallId& call : FindDecidedCalls(open_calls_, jobs)) open_calls_.erase(call);
}

void DemandRecorder::HandleOutcome(const Outcome& outcome) {
  auto call = open_calls_.extract(outcome.call);
  if (!outcome.IsCommitted() || outcome.layer >= layers_.size()) return;
  DemandStatistics& statistics = layers_[outcome.layer];
  if (statistics.token_count > 0) {
    const auto decay =
        static_cast<float>(std::exp2(-(outcome.totals.token_count / GetDemandHalfLife(config_))));
    statistics.token_count *= decay;
    for (float& count : statistics.pick_counts) count = count < kMinTokenCount ? 0 : count * decay;
    if (statistics.token_count < kMinTokenCount) statistics = {};
  }
  if (!call.empty() && outcome.ranks.Contains(machine_))
    AddTokens(outcome.layer, std::move(call.mapped()));
}

void DemandRecorder::AddTokens(std::size_t layer, std::vector<ExpertId> expert_ids) {
  if (layer >= layers_.size()) return;
  DemandStatistics& statistics = layers_[layer];
  NormalizeTokens(expert_ids);
  if (expert_ids.empty()) return;
  statistics.pick_counts.resize(config_.expert_count);
  for (const ExpertId expert : expert_ids) {
    if (expert != kNoExpert) ++statistics.pick_counts[expert];
  }
  SampleTokens(expert_ids, statistics);
}

void DemandRecorder::NormalizeTokens(std::vector<ExpertId>& expert_ids) const {
  auto output = expert_ids.begin();
  for (auto token = expert_ids.begin(); expert_ids.end() - token >= config_.top_k;
       token += config_.top_k) {
    auto end = output;
    for (const ExpertId expert : std::span(token, config_.top_k)) {
      if (expert >= 0 && expert < config_.expert_count && std::find(output, end, expert) == end)
        *end++ = expert;
    }
    if (end == output) continue;
    output += config_.top_k;
    std::fill(end, output, kNoExpert);
  }
  expert_ids.erase(output, expert_ids.end());
}

void DemandRecorder::SampleTokens(std::span<const ExpertId> expert_ids,
                                  DemandStatistics& statistics) {
  const std::size_t top_k = config_.top_k;
  const std::size_t token_count = expert_ids.size() / top_k;
  const std::size_t capacity =
      std::max(kMinMachineSampleSize, GetDemandSampleSize(config_) / config_.GetMachineCount());
  statistics.token_count += static_cast<float>(token_count);
  // Old entries are replaced in the order of their age, by evenly spaced new tokens.
  const double expected_count =
      static_cast<double>(capacity * token_count) / statistics.token_count;
  const double fraction = static_cast<double>(random_.DrawBits() >> 11U) * 0x1p-53;
  const std::size_t old_count = statistics.sources.size();
  const std::size_t new_count = std::min(
      {token_count, capacity,
       std::max(capacity - old_count, static_cast<std::size_t>(expected_count + fraction))});
  const std::size_t dropped_count = std::max(old_count + new_count, capacity) - capacity;
  std::vector<ExpertId>& sample = statistics.expert_ids;
  sample.erase(sample.begin(), sample.begin() + static_cast<std::ptrdiff_t>(dropped_count * top_k));
  const std::size_t offset = random_.DrawIndex(token_count);
  for (std::size_t index = 0; index < new_count; ++index) {
    const auto token =
        expert_ids.subspan((offset + index * token_count / new_count) % token_count * top_k, top_k);
    sample.insert(sample.end(), token.begin(), token.end());
  }
  statistics.sources.resize(sample.size() / top_k, machine_);
}

}  // namespace hulmesh
