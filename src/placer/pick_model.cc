#include "placer/pick_model.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace hulmesh {
namespace {

constexpr double kMinLiftVariance = 1e-4;
constexpr auto kExponents = std::to_array({1.0, 0.7, 0.5, 0.35, 0.25, 0.15});
constexpr int kFittedTokenCount = 1024;

// Replaces each count of a matrix by its lift. The lifts are shrunk towards 1 with a gamma prior
// whose variance is that of the counts beyond Poisson noise, so that noise alone gives lifts of 1.
// With `excludes_diagonal`, the diagonal of the square matrix becomes 0.
void ConvertCountsToLifts(std::span<float> counts, std::size_t column_count,
                          bool excludes_diagonal) {
  std::vector<double> row_sums(counts.size() / column_count);
  std::vector<double> column_sums(column_count);
  for (std::size_t index = 0; index < counts.size(); ++index) {
    row_sums[index / column_count] += counts[index];
    column_sums[index % column_count] += counts[index];
  }
  const double total = std::max(1.0, std::reduce(row_sums.begin(), row_sums.end()));
  const auto visit_counts = [&](auto visit) {
    for (std::size_t row = 0; row < row_sums.size(); ++row) {
      for (std::size_t column = 0; column < column_count; ++column) {
        if (excludes_diagonal && row == column) continue;
        visit(counts[row * column_count + column], row_sums[row] * column_sums[column] / total);
      }
    }
  };
  double excess_sum = 0;
  double square_sum = 0;
  visit_counts([&](double count, double expected) {
    excess_sum += (count - expected) * (count - expected) - count;
    square_sum += expected * expected;
  });
  const double prior_count = 1 / std::max(kMinLiftVariance, excess_sum / std::max(1.0, square_sum));
  visit_counts([&](float& count, double expected) {
    count = static_cast<float>((count + prior_count) / (expected + prior_count));
  });
}

}  // namespace

PickModel::PickModel(const LayerDemand& demand, int machine_count)
    : pick_rates_(demand.pick_rates),
      source_lifts_(machine_count * pick_rates_.size()),
      expert_lifts_(pick_rates_.size() * pick_rates_.size()) {
  const std::size_t expert_count = pick_rates_.size();
  for (std::size_t index = 0; index < demand.sources.size(); ++index) {
    for (const ExpertId expert : demand.GetToken(index)) {
      if (expert == kNoExpert) continue;
      ++source_lifts_[demand.sources[index] * expert_count + expert];
      for (const ExpertId other : demand.GetToken(index)) {
        if (other != kNoExpert && other != expert) ++expert_lifts_[expert * expert_count + other];
      }
    }
  }
  ConvertCountsToLifts(source_lifts_, expert_count, /*excludes_diagonal=*/false);
  ConvertCountsToLifts(expert_lifts_, expert_count, /*excludes_diagonal=*/true);
  if (demand.sources.empty()) return;
  const auto exponent = static_cast<float>(FitExponent(demand));
  for (float& lift : source_lifts_) lift = std::pow(lift, exponent);
  for (float& lift : expert_lifts_) lift = std::pow(lift, exponent);
}

double PickModel::FitExponent(const LayerDemand& demand) const {
  std::array<double, kExponents.size()> log_likelihoods{};
  Random random(0, RandomStream::kPlacement);
  SplitToken token;
  std::vector<double> ratios(pick_rates_.size());
  for (int sample = 0; sample < kFittedTokenCount; ++sample) {
    DrawSplitToken(demand, random, token);
    ComputeLikelihoodRatios(token.source, token.other_experts, ratios);
    for (std::size_t index = 0; index < kExponents.size(); ++index) {
      double sum = 0;
      for (std::size_t expert = 0; expert < ratios.size(); ++expert) {
        sum += pick_rates_[expert] * std::pow(ratios[expert], kExponents[index]);
      }
      log_likelihoods[index] +=
          kExponents[index] * std::log(ratios[token.omitted_expert]) - std::log(sum);
    }
  }
  return kExponents[std::ranges::max_element(log_likelihoods) - log_likelihoods.begin()];
}

void PickModel::ComputeLikelihoodRatios(MachineId source, std::span<const ExpertId> other_experts,
                                        std::span<double> ratios) const {
  std::copy_n(&source_lifts_[source * ratios.size()], ratios.size(), ratios.begin());
  for (const ExpertId other : other_experts) {
    const float* lifts = &expert_lifts_[other * ratios.size()];
    for (std::size_t expert = 0; expert < ratios.size(); ++expert) ratios[expert] *= lifts[expert];
  }
  const double mean =
      std::transform_reduce(ratios.begin(), ratios.end(), pick_rates_.begin(), 0.0) /
      std::reduce(pick_rates_.begin(), pick_rates_.end());
  const double scale = mean > 0 ? 1 / mean : 0;
  for (double& ratio : ratios) ratio *= scale;
}

}  // namespace hulmesh
