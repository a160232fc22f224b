#pragma once

namespace hulmesh {

// The constants of the tree policies. Costs and prices are in hops. All machines of a cluster use
// the defaults; other values serve ablations (experiments/routing_study.cc). The measurements
// behind them are in journal/routing-trees.md and journal/routing-prices.md.
struct RoutingOptions {
  // A next hop's round-robin weight is exp(-excess cost / temperature). 0 takes the cheapest.
  float temperature = 0.18F;
  // Weight of a next hop's distance to the token's other experts, which steers paths past their
  // hosts.
  float lookahead_weight = 0.4F;
  // Cost of each hop between the source and an attachment point, if the step is limited by the
  // total volume, and if it is limited by hot ports.
  float volume_depth_weight = 0.02F;
  float port_depth_weight = 0.22F;
  // The same for the last tokens of a batch, whose results end the step.
  float tail_depth_weight = 0.5F;
  float tail_fraction = 0.05F;
  // Further trees to try for each token if experts have replicas and volume limits the step.
  float restart_count = 4;
  // Cost of a hot machine's port that has received twice its share of a source's tokens.
  float port_balance_weight = 21;
  // Cost of a first hop whose link a source's backups would fill to the reference load.
  float backup_spread_weight = 12;
  // Share of a batch that is planned before the first guidance.
  float early_fraction = 0.03F;

  // Weight of dispatch bytes in a link's load. 1 balances both phases together, which limits the
  // step time; lower values favor the combine phase by itself, which sets the load ratio.
  float dispatch_weight = 0.78F;
  // Links are priced above the reference load: the larger of the mean link load and this share of
  // the busiest port.
  float reference_fraction = 0.65F;
  // A host whose own results exceed this share of the reference load is hot.
  float hot_fraction = 0.9F;
  // Price of a host's links per unit of expected load above the reference.
  float feed_forward_gain = 6;
  // Transit load that the feed-forward price expects on a host's links, as a share of the mean.
  float transit_fraction = 0.42F;

  // Change of a price level per unit of error: after a round of a step with new demand, after a
  // round of a step with known demand, and after a step.
  float cold_round_gain = 1.7F;
  float warm_round_gain = 0.8F;
  float step_gain = 0.7F;
  // Gains are divided by 1 + level_damping * level.
  float level_damping = 0.75F;
  // Weight of the error that the earlier rounds of a step have accumulated.
  float backlog_gain = 1.2F;
  // The equilibrium level is proportional to the overload: peak_level on the busiest port, but at
  // most max_level_slope per unit of overload.
  float peak_level = 3.2F;
  float max_level_slope = 45;
  // Weight of a link's peak queue depth in its measured load.
  float queue_weight = 0.1F;
  // Rounds in a step whose prices have not converged. A step that is limited by volume gets
  // 1.5 times as many, and one with very large batches up to 3 times.
  float round_count = 8;
};

}  // namespace hulmesh
