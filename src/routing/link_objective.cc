#include "routing/link_objective.h"

#include <algorithm>
#include <cmath>

#include "routing/link_prices.h"
#include "routing/messages.h"

namespace hulmesh {
namespace {

using Vector = LinkObjective::Vector;

template <typename Function>
Vector MapLinks(std::size_t link_id_count, Function function) {
  Vector values(link_id_count);
  for (LinkId link = 0; link < link_id_count; ++link) values[link] = function(link);
  return values;
}

}  // namespace

LinkObjective::LinkObjective(const RoutingContext& context, float rms, float edge_weight,
                             Vector levels)
    : context_(context),
      rms_(rms),
      elasticity_(context.options.elasticity * edge_weight),
      levels_(std::move(levels)),
      sample_loads_(levels_.size()),
      reported_loads_(levels_.size()) {
  MoveLevels(levels_, 0);
  iterate_ = levels_;
}

float LinkObjective::ComputeTarget(const Vector& loads) const {
  float load_sum = 0;
  float weight_sum = 0;
  for (LinkId link = 0; link < loads.size(); ++link) {
    const float weight = (prices_[link] - 1) * context_.graph->GetCapacity(link);
    load_sum += weight * loads[link];
    weight_sum += weight;
  }
  return weight_sum > 0 ? load_sum / weight_sum : 0;
}

void LinkObjective::RaiseRecoveredLevels(std::span<const std::int32_t> priced_defects, int layer) {
  const auto raise_levels = [&](Vector& levels) {
    RaiseRecoveredPrices(*context_.graph, priced_defects, context_.placement.get(), layer, levels);
  };
  raise_levels(levels_);
  raise_levels(iterate_);
  for (auto& [price_update, levels] : price_update_levels_) raise_levels(levels);
  MoveLevels(levels_, 0);
}

// The target comes from all batches. That of one would be 0 when the most expensive links get no
// token, and the levels would diverge. The iterate is too noisy for sources, which get its average.
void LinkObjective::ApplySampleLoads(Vector loads, int batch_count, int earlier_batch_count) {
  const Vector errors = ComputeErrors(
      MapLinks(loads.size(), [&](LinkId link) { return loads[link] - sample_loads_[link]; }),
      ComputeTarget(loads) / static_cast<float>(batch_count));
  sample_loads_ = std::move(loads);
  const auto step_number = static_cast<float>(batch_count + earlier_batch_count);
  const float gain = context_.options.solver_gain / std::sqrt(step_number);
  for (LinkId link = 0; link < errors.size(); ++link) {
    iterate_[link] = std::max(0.0F, iterate_[link]) +
                     gain * errors[link] * context_.graph->GetEdgeCapacity(link);
  }
  NormalizeLevels(iterate_);
  // Iterate n gets a weight of about n squared.
  MoveLevels(iterate_, 3 / (2 + step_number));
}

void LinkObjective::ApplyReportedLoads(Vector loads, const Progress& progress, float weight) {
  const Vector increase =
      MapLinks(loads.size(), [&](LinkId link) { return loads[link] - reported_loads_[link]; });
  reported_loads_ = std::move(loads);
  float token_count = 0;
  for (const auto& [price_update, count] : progress.reported_counts) token_count += count;
  if (weight <= 0 || token_count <= 0) return;
  const Vector errors = ComputeErrors(
      increase, ComputeTarget(reported_loads_) * token_count / progress.total_reported_count);
  Vector targets = ComputeGains();
  for (LinkId link = 0; link < targets.size(); ++link)
    targets[link] *= std::min(1.0F, errors[link]);
  for (const auto& [price_update, count] : progress.reported_counts) {
    const Vector& levels = GetPriceUpdateLevels(price_update);
    for (LinkId link = 0; link < targets.size(); ++link)
      targets[link] += count / token_count * levels[link];
  }
  MoveLevels(targets, weight);
  iterate_ = levels_;
}

// A backlog is in tokens. It includes what the prices in flight will add, as in a Smith predictor.
const Vector& LinkObjective::ComputePriceUpdateLevels(std::uint32_t price_update,
                                                      const Progress& progress) {
  const Vector gains = ComputeGains();
  Vector backlogs = ComputeErrors(reported_loads_, ComputeTarget(reported_loads_));
  for (float& backlog : backlogs) backlog *= progress.total_reported_count;
  for (const auto& [pending_price_update, count] : progress.pending_counts) {
    const Vector& pending = GetPriceUpdateLevels(pending_price_update);
    for (LinkId link = 0; link < gains.size(); ++link) {
      backlogs[link] += count * (levels_[link] - pending[link]) / gains[link];
    }
  }
  // Only the largest load counts, so an underloaded link is corrected less than an overloaded one.
  Vector levels = MapLinks(gains.size(), [&](LinkId link) {
    const float error = std::clamp(backlogs[link] / progress.remaining_count, -2.0F, 2.0F);
    return levels_[link] + gains[link] * (error < 0 ? error / 2 : error);
  });
  NormalizeLevels(levels);
  for (float& level : levels) level = std::max(0.0F, level);
  if (price_update_levels_.size() == kCountedPriceUpdateCount)
    price_update_levels_.erase(price_update_levels_.begin());
  return price_update_levels_[price_update] = std::move(levels);
}

Vector LinkObjective::ComputeErrors(const Vector& loads, float target) const {
  if (target <= 0) return Vector(loads.size());
  return MapLinks(loads.size(), [&](LinkId link) { return loads[link] / target - 1; });
}

// Expensive links respond more than ordinary ones, since a relative change is more hops.
Vector LinkObjective::ComputeGains() const {
  return MapLinks(levels_.size(), [&](LinkId link) {
    return std::sqrt(context_.graph->GetEdgeCapacity(link) / std::sqrt(prices_[link])) /
           elasticity_;
  });
}

// Sources had their own prices before the first of these price updates, and were meant to have
// about these.
const Vector& LinkObjective::GetPriceUpdateLevels(std::uint32_t price_update) const {
  const auto found = price_update_levels_.find(price_update);
  return found != price_update_levels_.end() ? found->second : levels_;
}

void LinkObjective::MoveLevels(const Vector& targets, float weight) {
  for (LinkId link = 0; link < levels_.size(); ++link)
    levels_[link] += weight * (targets[link] - levels_[link]);
  NormalizeLevels(levels_);
  prices_ = MapLinks(levels_.size(),
                     [&](LinkId link) { return std::exp(std::max(0.0F, levels_[link])); });
}

void LinkObjective::NormalizeLevels(Vector& levels) const {
  const float peak = std::ranges::max(levels);
  const float norm =
      rms_ * std::sqrt(static_cast<float>(std::max(1, context_.graph->GetUsableLinkCount())));
  const Vector weights =
      MapLinks(levels.size(), [&](LinkId link) { return std::exp(levels[link] - peak); });
  // Newton's method from above, on a convex function.
  float scale = 1 + norm;
  for (float excess = norm; excess > 1e-3F * norm;) {
    float square_sum = 0;
    float derivative = 0;
    for (const float weight : weights) {
      const float penalty = std::max(0.0F, scale * weight - 1);
      square_sum += penalty * penalty;
      derivative += penalty * weight;
    }
    excess = std::sqrt(square_sum) - norm;
    scale -= excess * std::sqrt(square_sum) / derivative;
  }
  const float shift = std::log(scale) - peak;
  for (float& level : levels) level += shift;
}

}  // namespace hulmesh
