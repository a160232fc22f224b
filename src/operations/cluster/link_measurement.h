#pragma once

#include <vector>

#include "io/state_directory.h"

namespace hulmesh {

struct MeasuredLink {
  LinkId link = 0;
  double bytes_per_second = 0;  // 0 if the link or its sender is down.
};

// Fills all links of the cluster, on all hosts, at once for `duration`, and returns what each
// carried. The nodes' own records go first, so steps continue. Throws Error if no node of this host
// serves.
[[nodiscard]] std::vector<MeasuredLink> MeasureLinks(const StateDirectory& state_directory,
                                                     Duration duration);

// Returns the rate below which a link stands out as faulty: most of the median of the live links.
[[nodiscard]] double ComputeOutlierThreshold(const std::vector<MeasuredLink>& links);
// Returns a rate of two digits, in bytes per second, that all live links but outliers carry, or 0.
[[nodiscard]] double SuggestLinkRate(const std::vector<MeasuredLink>& links);

}  // namespace hulmesh
