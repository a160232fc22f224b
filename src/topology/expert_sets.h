#pragma once

#include <algorithm>
#include <iterator>

#include "topology/placement.h"

// Set operations on each layer's ascending experts. An argument has one row for each layer, or a
// single row that stands for all layers.
namespace hulmesh {

[[nodiscard]] inline bool IncludesExperts(const PlacementRows& superset,
                                          const PlacementRows& subset) {
  for (std::size_t row = 0; row < std::max(superset.size(), subset.size()); ++row) {
    if (!std::ranges::includes(superset[row % superset.size()], subset[row % subset.size()]))
      return false;
  }
  return true;
}

[[nodiscard]] PlacementRows CombineExperts(const PlacementRows& left, const PlacementRows& right,
                                           const auto& set_operation) {
  PlacementRows rows(std::max(left.size(), right.size()));
  for (std::size_t row = 0; row < rows.size(); ++row)
    set_operation(left[row % left.size()], right[row % right.size()],
                  std::back_inserter(rows[row]));
  return rows;
}

[[nodiscard]] inline PlacementRows SubtractExperts(const PlacementRows& left,
                                                   const PlacementRows& right) {
  return CombineExperts(left, right, std::ranges::set_difference);
}

}  // namespace hulmesh
