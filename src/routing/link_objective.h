#pragma once

#include <map>
#include <span>
#include <vector>

#include "routing/routing_context.h"

namespace hulmesh {

// The prices of one objective: to minimize the largest of the edges' loads. They are that linear
// program's dual variables. A *level* is the logarithm of a price, and the link penalty is the
// price less 1. Levels are shifted so that the link penalties have a constant root mean square.
// That one rule gives six hot links tens of hops each, and a torus that is limited by volume about
// one.
//
// All vectors have one entry per LinkId.
class LinkObjective {
 public:
  using Vector = std::vector<float>;

  // How far the tokens of a step have come, as the root knows after a report.
  struct Progress {
    // Tokens by the price update whose prices they follow: those of the report, and those that have
    // been or will be sent on earlier prices than the next and are not reported yet.
    std::map<std::uint32_t, float> reported_counts;
    std::map<std::uint32_t, float> pending_counts;
    float total_reported_count = 0;
    float remaining_count = 0;  // That make up for a backlog, on the next prices or later ones.
  };

  // `edge_weight` is the sum of a link penalty's coefficients in the costs of all edges. `context`
  // must outlive the objective.
  LinkObjective(const RoutingContext& context, float rms, float edge_weight, Vector levels);

  // Returns the levels at which all priced links are loaded at the same rate.
  [[nodiscard]] const Vector& GetLevels() const { return levels_; }
  // Returns the mean of `loads`, weighted by link penalty: an estimate of the least possible
  // maximum.
  [[nodiscard]] float ComputeTarget(const Vector& loads) const;

  // Applies RaiseRecoveredPrices to all levels.
  void RaiseRecoveredLevels(std::span<const std::int32_t> priced_defects, int layer);

  // Returns the levels for the solver's next batch.
  [[nodiscard]] const Vector& GetIterate() const { return iterate_; }
  // Takes a step of exponentiated gradient descent, given the total loads of `batch_count` batches.
  // The initial levels count as `earlier_batch_count` steps.
  void ApplySampleLoads(Vector loads, int batch_count, int earlier_batch_count);

  // Takes the total loads of the reported tokens, and moves the levels by `weight` towards those
  // that would have balanced the latest report.
  void ApplyReportedLoads(Vector loads, const Progress& progress, float weight);
  // Returns the levels of `price_update`, with which the remaining tokens make up for each link's
  // backlog.
  const Vector& ComputePriceUpdateLevels(std::uint32_t price_update, const Progress& progress);

 private:
  // Returns each load over `target`, minus 1.
  [[nodiscard]] Vector ComputeErrors(const Vector& loads, float target) const;
  // Returns the change of each level that moves the link's load by the target.
  [[nodiscard]] Vector ComputeGains() const;
  [[nodiscard]] const Vector& GetPriceUpdateLevels(std::uint32_t price_update) const;
  void MoveLevels(const Vector& targets, float weight);
  void NormalizeLevels(Vector& levels) const;

  const RoutingContext& context_;
  float rms_;
  float elasticity_;
  Vector levels_;
  Vector prices_;  // Of `levels_`.
  Vector iterate_;
  Vector sample_loads_;
  Vector reported_loads_;
  std::map<std::uint32_t, Vector> price_update_levels_;  // Of the latest price updates.
};

}  // namespace hulmesh
