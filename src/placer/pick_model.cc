#include "placer/pick_model.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "numeric/float_formats.h"
#include "placer/pick_kernels.h"
#include "topology/cluster_config.h"

namespace hulmesh {
namespace {

constexpr double kMinLiftVariance = 1e-4;
constexpr int kWholeExponent = 8;  // Exponents are in eighths.
constexpr int kFittedTokenCount = 1024;

float ComputeEighthRoot(float value) { return std::sqrt(std::sqrt(std::sqrt(value))); }

// Returns the lifts of a matrix of counts. They are shrunk towards 1 with a gamma prior whose
// variance is that of the counts beyond Poisson noise, so that noise alone gives lifts of 1. With
// `excludes_diagonal`, the diagonal is 0.
std::vector<std::uint16_t> ComputeLifts(std::span<const std::uint32_t> counts,
                                        std::size_t column_count, bool excludes_diagonal) {
  std::vector<double> row_sums(counts.size() / column_count);
  std::vector<double> column_shares(column_count);
  const auto visit_entries = [&](auto visit) {
    for (std::size_t row = 0; row < row_sums.size(); ++row) {
      for (std::size_t column = 0; column < column_count; ++column) {
        if (!excludes_diagonal || row != column) visit(row * column_count + column, row, column);
      }
    }
  };
  visit_entries([&](std::size_t index, std::size_t row, std::size_t column) {
    if (counts[index] == 0) return;
    row_sums[row] += counts[index];
    column_shares[column] += counts[index];
  });
  const double total = std::max(1.0, std::reduce(row_sums.begin(), row_sums.end()));
  for (double& share : column_shares) share /= total;
  double excess_sum = 0;
  double square_sum = 0;
  visit_entries([&](std::size_t index, std::size_t row, std::size_t column) {
    const double expected = row_sums[row] * column_shares[column];
    excess_sum += (counts[index] - expected) * (counts[index] - expected) - counts[index];
    square_sum += expected * expected;
  });
  const double prior_count = 1 / std::max(kMinLiftVariance, excess_sum / std::max(1.0, square_sum));
  std::vector<std::uint16_t> lifts(counts.size());
  visit_entries([&](std::size_t index, std::size_t row, std::size_t column) {
    lifts[index] = RoundFloatToBf16(static_cast<float>(
        (counts[index] + prior_count) / (row_sums[row] * column_shares[column] + prior_count)));
  });
  return lifts;
}

}  // namespace

PickModel::PickModel(const LayerDemand& demand, int machine_count)
    : pick_shares_((demand.pick_rates.size() + kExpertPadding - 1) / kExpertPadding *
                   kExpertPadding) {
  const double rate_sum = std::reduce(demand.pick_rates.begin(), demand.pick_rates.end());
  std::ranges::transform(demand.pick_rates, pick_shares_.begin(),
                         [&](double rate) { return rate > 0 ? rate / rate_sum : 0; });
  const std::size_t row_length = GetRowLength();
  std::vector<std::uint32_t> source_counts(machine_count * row_length);
  std::vector<std::uint32_t> pair_counts(demand.pick_rates.size() * row_length);
  for (std::size_t index = 0; index < demand.sources.size(); ++index) {
    for (const ExpertId expert : demand.GetToken(index)) {
      if (expert == kNoExpert) continue;
      ++source_counts[demand.sources[index] * row_length + expert];
      for (const ExpertId other : demand.GetToken(index)) {
        if (other != kNoExpert && other != expert) ++pair_counts[expert * row_length + other];
      }
    }
  }
  source_lifts_ = ComputeLifts(source_counts, row_length, /*excludes_diagonal=*/false);
  expert_lifts_ = ComputeLifts(pair_counts, row_length, /*excludes_diagonal=*/true);
  if (demand.sources.empty()) return;
  const float exponent = static_cast<float>(FitExponent(demand)) / kWholeExponent;
  std::vector<std::uint16_t> powers(std::size_t{1} << 15U);  // Of each BF16 without a sign.
  for (std::size_t lift = 0; lift < powers.size(); ++lift)
    powers[lift] = RoundFloatToBf16(std::pow(ConvertBf16ToFloat(lift), exponent));
  for (std::uint16_t& lift : source_lifts_) lift = powers[lift];
  for (std::uint16_t& lift : expert_lifts_) lift = powers[lift];
}

int PickModel::FitExponent(const LayerDemand& demand) const {
  std::array<double, kWholeExponent> log_likelihoods{};  // Per exponent, from one eighth.
  Random random(0, RandomStream::kPlacement);
  SplitToken token;
  std::vector<float> ratios(GetRowLength());
  for (int sample = 0; sample < kFittedTokenCount; ++sample) {
    DrawSplitToken(demand, random, token);
    std::ignore = ComputeLikelihoodRatios(token.source, token.other_experts, ratios);
    std::ranges::transform(ratios, ratios.begin(), ComputeEighthRoot);
    std::array<float, kWholeExponent> sums{};
    for (std::size_t expert = 0; expert < ratios.size(); ++expert) {
      float term = pick_shares_[expert];
      for (float& sum : sums) sum += term *= ratios[expert];
    }
    constexpr float kTiny = std::numeric_limits<float>::min();
    for (int index = 0; index < kWholeExponent; ++index) {
      log_likelihoods[index] += (index + 1.0) * std::log(ratios[token.omitted_expert] + kTiny) -
                                std::log(sums[index] + kTiny);
    }
  }
  return static_cast<int>(std::ranges::max_element(log_likelihoods) - log_likelihoods.begin()) + 1;
}

float PickModel::ComputeLikelihoodRatios(MachineId source, std::span<const ExpertId> other_experts,
                                         std::span<float> ratios) const {
  std::array<const std::uint16_t*, kMaxTopK> rows{&source_lifts_[source * ratios.size()]};
  std::ranges::transform(other_experts, rows.begin() + 1,
                         [&](ExpertId other) { return &expert_lifts_[other * ratios.size()]; });
  const float mean =
      MultiplyRows(std::span(rows).first(other_experts.size() + 1), pick_shares_, ratios);
  return std::isnormal(mean) ? 1 / mean : 0;
}

}  // namespace hulmesh
