#pragma once

#include "routing/demand_estimate.h"

// A layer's prices do not balance the links of a source whose batch is unusually large, or whose
// peers are idle. Without feedback, the source does that itself.
// Measurements: journal/routing-first-steps.md.
namespace hulmesh {

// The shares of a batch's tokens beyond which a link of its source costs more.
struct OwnLinkLimits {
  float tree_share = 1;
  float backup_share = 1;
  float record_cost = 0;  // What each further record adds.
};

struct SourceSituation {
  float token_count = 0;
  float mean_token_count = 0;  // Of its recent calls, with those that had no tokens.
  bool has_prices = false;     // It follows those of its layer.
  bool is_alone = false;       // Most sources of those prices are known to be idle.
};

// `demand` is that of all running jobs, if their batches are like that of the source.
[[nodiscard]] OwnLinkLimits ComputeOwnLinkLimits(const RoutingContext& context,
                                                 const DemandEstimate& demand,
                                                 const SourceSituation& source);

}  // namespace hulmesh
