#pragma once

namespace hulmesh {

// The tuned constants of routing. All machines of a cluster use the defaults; other values serve
// ablations (experiments/routing_study.cc). The measurements are in journal/routing-duals.md.
struct RoutingOptions {
  // Deviation of the logarithm of each link's cost. It makes loads smooth in the prices; more noise
  // lengthens trees.
  float link_noise = 0.1F;
  // Weighted round robin: the share of its cost that a link costs more for each recent use. More
  // makes paths take turns that are not ties.
  float turn_cost = 0.05F;
  // Credit for a hop that approaches the token's other experts, so that paths pass their hosts.
  float lookahead_weight = 0.5F;
  // Trees that are built for a token; the cheapest is sent. A fourth costs more CPU time than the
  // links that it saves.
  float candidate_count = 3;

  // Root mean square of the link penalties for the busier phase: the weight of the load ratio
  // against tree size.
  float phase_rms = 1.6F;
  // The same for both phases together: the weight of the step time.
  float overlap_rms = 0.7F;
  // Before a layer has prices, those of a host's links grow with this power of their expected load.
  float prior_exponent = 1.5F;
  // Assumed -d log(load) / d log(price) at price 1. Prices oscillate if the true response is
  // larger.
  float elasticity = 5.3F;
  // A report with this many tokens per link moves the levels half of the way. Fewer are mostly
  // noise.
  float averaged_token_count = 3;

  // Tokens that the sources send to the root, and that its solver routes. More delay the feedback.
  float sample_size = 12288;
  // Size of the solver's gradient step number n, times the square root of n.
  float solver_gain = 0.52F;
  // A layer's earlier prices count as this many steps of the solver.
  float known_batch_count = 32;

  // Shortest interval between two price updates. Each costs two messages on every machine.
  float min_price_update_milliseconds = 6;
  // The interval is also at least this share of the time to the nearer end of the step, since only
  // the first and the last corrections are urgent.
  float price_update_spacing = 0.2F;
  // Sources send their tokens within this share of the busiest link's time, so that this link has a
  // queue while the last results return.
  float paced_share = 0.85F;
};

}  // namespace hulmesh
