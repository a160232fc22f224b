#pragma once

#include <span>
#include <vector>

#include "base/types.h"
#include "tools/workload/random.h"

namespace hulmesh {

// Draws subsets of a fixed size in which each item appears with a probability that is exactly
// proportional to its weight. Drawing items one by one and discarding repeats would not do that: it
// gives heavy items less than their share. A probability above 1 is limited to 1, and the excess
// goes to the other items.
class SubsetSampler {
 public:
  // Requires at least `subset_size` positive weights.
  SubsetSampler(std::span<const double> weights, int subset_size);

  // Writes `subset_size` distinct item indexes. Their order is not random.
  void DrawSubset(Random& random, ExpertId* subset) const;

 private:
  // Walker's alias method: draws an item in constant time.
  class AliasTable {
   public:
    AliasTable() = default;
    explicit AliasTable(std::span<const double> weights);
    [[nodiscard]] ExpertId DrawItem(Random& random) const;

   private:
    std::vector<std::uint32_t> thresholds_;
    std::vector<ExpertId> aliases_;
  };

  bool TrySampfordDraw(Random& random, ExpertId* subset) const;
  void DrawSystematically(Random& random, ExpertId* subset) const;

  std::vector<ExpertId> certain_items_;
  int random_item_count_ = 0;
  std::vector<double> probabilities_;  // 0 for the certain items.
  AliasTable first_item_table_;
  AliasTable later_item_table_;
};

}  // namespace hulmesh
