#pragma once

#include <map>
#include <string>

#include "base/check.h"
#include "routing/routing_options.h"

namespace hulmesh {

// Returns the field `name` of `options`, such as "temperature" or "volume.step_gain". Throws
// InvalidArgument if there is none.
inline float& FindOption(RoutingOptions& options, const std::string& name) {
  static const std::map<std::string, float RoutingOptions::*> kFields = {
      {"temperature", &RoutingOptions::temperature},
      {"lookahead_weight", &RoutingOptions::lookahead_weight},
      {"volume_depth_weight", &RoutingOptions::volume_depth_weight},
      {"port_depth_weight", &RoutingOptions::port_depth_weight},
      {"tail_depth_weight", &RoutingOptions::tail_depth_weight},
      {"tail_fraction", &RoutingOptions::tail_fraction},
      {"restart_count", &RoutingOptions::restart_count},
      {"port_balance_weight", &RoutingOptions::port_balance_weight},
      {"port_dispatch_weight", &RoutingOptions::port_dispatch_weight},
      {"backup_spread_weight", &RoutingOptions::backup_spread_weight},
      {"early_fraction", &RoutingOptions::early_fraction},
      {"reference_fraction", &RoutingOptions::reference_fraction},
      {"hot_port_fraction", &RoutingOptions::hot_port_fraction},
      {"hot_mean_fraction", &RoutingOptions::hot_mean_fraction},
      {"feed_forward_gain", &RoutingOptions::feed_forward_gain},
      {"transit_fraction", &RoutingOptions::transit_fraction},
      {"cut_price_gain", &RoutingOptions::cut_price_gain},
      {"replica_price_gain", &RoutingOptions::replica_price_gain},
      {"peak_level", &RoutingOptions::peak_level},
      {"max_level_slope", &RoutingOptions::max_level_slope},
      {"phase_port_ratio", &RoutingOptions::phase_port_ratio},
      {"phase_mean_ratio", &RoutingOptions::phase_mean_ratio},
      {"phase_slope", &RoutingOptions::phase_slope},
      {"phase_gain", &RoutingOptions::phase_gain},
      {"replica_gain", &RoutingOptions::replica_gain},
      {"queue_weight", &RoutingOptions::queue_weight},
  };
  static const std::map<std::string, float FeedbackOptions::*> kFeedbackFields = {
      {"cold_round_count", &FeedbackOptions::cold_round_count},
      {"warm_round_count", &FeedbackOptions::warm_round_count},
      {"cold_round_growth", &FeedbackOptions::cold_round_growth},
      {"warm_round_growth", &FeedbackOptions::warm_round_growth},
      {"cold_round_gain", &FeedbackOptions::cold_round_gain},
      {"warm_round_gain", &FeedbackOptions::warm_round_gain},
      {"gain_decay", &FeedbackOptions::gain_decay},
      {"backlog_gain", &FeedbackOptions::backlog_gain},
      {"backlog_response", &FeedbackOptions::backlog_response},
      {"step_gain", &FeedbackOptions::step_gain},
      {"level_damping", &FeedbackOptions::level_damping},
      {"hot_gain", &FeedbackOptions::hot_gain},
      {"round_port_gain", &FeedbackOptions::round_port_gain},
      {"step_port_gain", &FeedbackOptions::step_port_gain},
      {"reverse_damping", &FeedbackOptions::reverse_damping},
      {"line_damping", &FeedbackOptions::line_damping},
      {"machine_damping", &FeedbackOptions::machine_damping},
      {"base_level", &FeedbackOptions::base_level},
  };
  if (kFields.contains(name)) return options.*kFields.at(name);
  const std::string field = name.substr(name.find('.') + 1);
  const bool is_port = name.starts_with("port.");
  Require((is_port || name.starts_with("volume.")) && kFeedbackFields.contains(field),
          "unknown routing option {}", name);
  FeedbackOptions& feedback = is_port ? options.port : options.volume;
  return feedback.*kFeedbackFields.at(field);
}

}  // namespace hulmesh
