#include "routing/own_link_limits.h"

namespace hulmesh {
namespace {

// What a link costs more once its excess records equal the load of the mean link.
constexpr float kExcessHopCount = 20;
// The load ratios that trees and backups may reach if all other sources are idle. Those of trees
// count each sum as one term.
constexpr float kMaxTreeRatio = 0.6F;
constexpr float kMaxBackupRatio = 0.8F;
// If they are known to be, each link takes about an equal share, and a few excess records count.
constexpr float kAloneLinkShareRatio = 1.2F;
constexpr float kAloneExcessShare = 0.25F;
constexpr float kMinAloneExcessCount = 16;

}  // namespace

OwnLinkLimits ComputeOwnLinkLimits(const RoutingContext& context, const DemandEstimate& demand,
                                   const SourceSituation& source) {
  const float size_ratio = source.token_count / source.mean_token_count;
  float excess_count = demand.GetMeanLoad() / size_ratio;
  if (excess_count <= 0) return {};
  const float port_count = context.graph->GetPortCapacity(context.machine);
  // The terms for each token that load a link as this source's own copies load the switch.
  const float switch_share = demand.GetCopiesPerToken() / port_count *
                             static_cast<float>(context.config.GetResultRowBytes()) /
                             context.sizes.GetTermBytes();
  // The prices allow for the backups of a mean batch. If sizes vary twofold, they say nothing.
  const float priced_share = source.has_prices ? std::max(0.0F, 2 / size_ratio - 1) : 0;
  OwnLinkLimits limits{kMaxTreeRatio * switch_share,
                       std::min(priced_share, kMaxBackupRatio * switch_share)};
  if (source.is_alone) {
    limits.tree_share = kAloneLinkShareRatio / port_count;
    limits.backup_share = std::min(limits.backup_share, 2 * limits.tree_share);
    excess_count = std::min(excess_count,
                            std::max(kMinAloneExcessCount, kAloneExcessShare * source.token_count));
  }
  limits.record_cost = kExcessHopCount * kHopCost / excess_count;
  return limits;
}

}  // namespace hulmesh
