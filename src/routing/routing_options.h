#pragma once

namespace hulmesh {

// The constants of the price feedback that depend on what limits a step. Gains are changes of a
// price level per unit of relative overload.
struct FeedbackOptions {
  // Rounds in a step with new demand (cold), and with known demand whose prices have not converged
  // (warm). Very large batches get more.
  float cold_round_count;
  float warm_round_count;
  // After round r of n, sources have planned (r / n)^growth of their tokens.
  float cold_round_growth;
  float warm_round_growth;
  // Gain after the first round; after round r it is divided by r^gain_decay.
  float cold_round_gain;
  float warm_round_gain;
  float gain_decay;
  // Gain on the overload that the earlier rounds have accumulated, per share of remaining tokens.
  float backlog_gain;
  // Share of that overload which the next round is expected to make up.
  float backlog_response;
  // Gain after a step.
  float step_gain;
  // Gains are divided by 1 + level_damping * level.
  float level_damping;
  // Factor on the errors of a hot machine's links.
  float hot_gain;
  // Factors on the differences among a hot machine's ports, after a round and after a step. Sources
  // balance those over the whole batch, so one round applies a price change to all earlier rounds.
  float round_port_gain;
  float step_port_gain;
  // The inverse of the loads' response to prices. A link's correction is its error, less these
  // shares of the errors of its reverse, of the links in line with it, and of its two machines.
  float reverse_damping;
  float line_damping;
  float machine_damping;
  // Level of a link at the reference load. Above 0, underloaded links can attract traffic.
  float base_level;
};

// The constants of the tree policies. Costs and prices are in hops. All machines of a cluster use
// the defaults; other values serve ablations (experiments/routing_study.cc). The measurements
// behind them are in journal/routing-trees.md and journal/routing-prices.md.
struct RoutingOptions {
  // A next hop's round-robin weight is exp(-cost / temperature). 0 takes the cheapest.
  float temperature = 0.4F;
  // Weight of a next hop's distance to the token's other experts, which steers paths past their
  // hosts. At most 1.
  float lookahead_weight = 0.5F;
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
  // Weight of dispatch bytes in that share.
  float port_dispatch_weight = 0.4F;
  // Cost of a first hop whose link a source's backups would fill to the reference load.
  float backup_spread_weight = 12;
  // Share of a batch that is planned before the first guidance.
  float early_fraction = 0.06F;

  // Links are priced above the reference load: the larger of the mean link load and this share of
  // the busiest port.
  float reference_fraction = 0.65F;
  // A host whose own results exceed these shares of the busiest port and of the mean link is hot.
  float hot_port_fraction = 0.585F;
  float hot_mean_fraction = 0.75F;
  // Price of a host's links per unit of expected load above the reference.
  float feed_forward_gain = 6;
  // Transit load that the feed-forward price expects on a host's links, as a share of the mean.
  float transit_fraction = 0.42F;
  // Relative price increase of a hot machine's outer links for each hot neighbor.
  float cut_price_gain = 0.7F;
  // Price of a hot replica's links, in mean distances, per unit of the overload that an even split
  // among the replicas would give it.
  float replica_price_gain = 1.5F;

  // The equilibrium level is proportional to the overload: peak_level on the busiest port, but at
  // most max_level_slope per unit of overload.
  float peak_level = 3.2F;
  float max_level_slope = 50;
  // One phase by itself is priced above the larger of these multiples of the busiest port and of
  // the phase's mean link, with this equilibrium slope and this factor on all gains.
  float phase_port_ratio = 1.05F;
  float phase_mean_ratio = 1.15F;
  float phase_slope = 30;
  float phase_gain = 0.8F;
  // A price moves load between the replicas of a hot expert in inverse proportion to the graph's
  // mean distance. Such a host's price changes by at most this many mean distances per unit of gain
  // and overload.
  float replica_gain = 0.07F;
  // Weight of a link's peak queue depth in its measured load.
  float queue_weight = 0.4F;

  FeedbackOptions port = {.cold_round_count = 4,
                          .warm_round_count = 2,
                          .cold_round_growth = 1.2F,
                          .warm_round_growth = 1,
                          .cold_round_gain = 3,
                          .warm_round_gain = 0.8F,
                          .gain_decay = 0.5F,
                          .backlog_gain = 1.5F,
                          .backlog_response = 0.3F,
                          .step_gain = 0.8F,
                          .level_damping = 2,
                          .hot_gain = 0.8F,
                          .round_port_gain = 0.3F,
                          .step_port_gain = 1.4F,
                          .reverse_damping = 0.5F,
                          .line_damping = 0.3F,
                          .machine_damping = 0.1F,
                          .base_level = 0};
  FeedbackOptions volume = {.cold_round_count = 6,
                            .warm_round_count = 4,
                            .cold_round_growth = 0.9F,
                            .warm_round_growth = 0.7F,
                            .cold_round_gain = 4,
                            .warm_round_gain = 1.3F,
                            .gain_decay = 0.72F,
                            .backlog_gain = 2.8F,
                            .backlog_response = 0.6F,
                            .step_gain = 0.9F,
                            .level_damping = 1.5F,
                            .hot_gain = 0.55F,
                            .round_port_gain = 0.4F,
                            .step_port_gain = 1.4F,
                            .reverse_damping = 0.6F,
                            .line_damping = 0.165F,
                            .machine_damping = 0.1F,
                            .base_level = 0.65F};
};

}  // namespace hulmesh
