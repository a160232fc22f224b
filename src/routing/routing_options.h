#pragma once

namespace hulmesh {

// The constants of the tree policies. Costs and prices are in hops. All machines of a cluster use
// the defaults; other values serve ablations (experiments/routing_study.cc).
struct RoutingOptions {
  // A next hop's round-robin weight is exp(-excess cost / temperature). 0 takes the cheapest.
  float temperature = 0.25F;
  // Range of the random cost that is added to each attachment point.
  float attachment_jitter = 0.2F;
  // Weight of a next hop's distance to the token's other experts, and the distance beyond the
  // tree's own at which an expert stops to count.
  float lookahead_weight = 0.5F;
  float lookahead_range = 1.5F;
  // If 0, a branch may not start at a machine only because it hosts one of the token's experts.
  float relay_preference = 1.0F;
  // Cost of each hop between the source and an attachment point.
  float depth_weight = 0.05F;
  float tail_depth_weight = 0.4F;  // For the last `tail_fraction` of a batch.
  float tail_fraction = 0.05F;
  // Cost of a hot machine's port that has received twice its share of a source's tokens.
  float port_balance_weight = 15.0F;
  // Share of a batch that is planned before the first guidance.
  float restart_count = 3;
  float backup_spread_weight = 8;
  float early_fraction = 0.03F;

  // Links are priced above the larger of the mean link load and this share of the busiest port.
  float reference_fraction = 0.7F;
  // Price of a host's links per unit of expected load above the reference.
  float feed_forward_gain = 8.0F;
  // Transit load that the feed-forward price expects on a host's links, as a share of the mean.
  float transit_fraction = 0.4F;
  // A host whose own load exceeds this share of the reference is hot.
  float hot_fraction = 0.8F;
  // Price change per unit of relative overload, after a round and after a step.
  float round_gain = 1.0F;
  float warm_round_gain = 0.6F;
  float round_port_gain = 0.15F;
  float step_port_gain = 1.0F;
  float average_weight = 0.4F;
  float peak_fraction = 0.65F;
  float gain_decay = 0;
  float shared_port_limit = 1.1F;
  float round_growth = 1.0F;
  float step_gain = 0.5F;
  // Equilibrium price per unit of relative overload.
  float price_slope = 25.0F;
  float peak_level = 3.5F;
  float hot_reference_fraction = 1.0F;
  float level_damping = 0.7F;
  // Weight of the overload that earlier rounds of the step have accumulated.
  float backlog_gain = 0.5F;
  // Weight of a link's peak queue depth in its measured load.
  float queue_weight = 0.25F;
  // Rounds in a step whose prices have not converged.
  float max_round_count = 8;
};

}  // namespace hulmesh
