#include "routing/price_feedback.h"

#include <algorithm>
#include <cmath>

#include "routing/link_prices.h"

namespace hulmesh {
namespace {

constexpr float kMaxError = 1.5F;
// Share of an ordinary link's load that is on its way to a hot host.
constexpr float kApproachShare = 0.6F;

// Returns the mean load of the most expensive links. It exceeds the busiest port's own load where a
// cut is the limit, as around adjacent hot hosts.
float MeasurePricedLoad(const LinkGraph& graph, std::span<const float> loads,
                        std::span<const float> levels) {
  float weighted_sum = 0;
  float weight_sum = 1;
  for (LinkId link = 0; link < loads.size(); ++link) {
    const float price = ConvertLevelToPrice(levels[link]);
    const float weight = price * price * graph.GetCapacity(link);
    weighted_sum += weight * loads[link];
    weight_sum += weight;
  }
  return weighted_sum / weight_sum;
}

// Returns the largest factor on the error of a link at `level` at which the split among replicas is
// stable, if `replicated_share` of the link's load could go to another replica.
float ComputeReplicaGainLimit(const FeedbackInputs& inputs, float replicated_share, float level) {
  const float hops_per_error =
      replicated_share * GetPriceSlope(level) / (1 + inputs.feedback.level_damping * level);
  return inputs.options.replica_gain * inputs.graph.GetMeanDistance() /
         std::max(hops_per_error, 1e-3F);
}

// Multiplies the errors of each hot machine's links by `gain`, and their differences also by
// `port_gain`.
void ScaleHotErrors(const FeedbackInputs& inputs, const LimitValues& levels, float gain,
                    float port_gain, std::span<float> errors) {
  for (const MachineId machine : inputs.hot_machines.ToVector()) {
    const auto limit_gain = [&](LinkId link, float link_gain) {
      return std::min(link_gain,
                      ComputeReplicaGainLimit(inputs, inputs.demand.GetReplicatedShare(machine),
                                              levels.total[link] + levels.phase[link]));
    };
    std::vector<LinkId> outer_links;
    float error_sum = 0;
    // The mean is weighted, or a drained port would hide the overload of the others.
    float capacity_sum = 0;
    for (LinkId link = MakeLinkId(machine, 0); link < MakeLinkId(machine + 1, 0); ++link) {
      if (inputs.hot_machines.Contains(inputs.graph.GetReceiver(link))) {
        errors[link] *= limit_gain(link, gain);
      } else {
        outer_links.push_back(link);
        const float capacity = inputs.graph.GetEdgeCapacity(link);
        error_sum += capacity * errors[link];
        capacity_sum += capacity;
      }
    }
    for (const LinkId link : outer_links) {
      const float mean_error = error_sum / capacity_sum;
      errors[link] = limit_gain(link, gain) * mean_error +
                     limit_gain(link, gain * port_gain) * (errors[link] - mean_error);
    }
  }
}

// Loads respond strongly to a price on both directions of a link, on a line of links or on a whole
// machine, and weakly to differences between directions. This applies the approximate inverse of
// that response, so that one gain suits all patterns of errors; see journal/routing-prices.md.
void InvertLoadResponse(const LinkGraph& graph, const FeedbackOptions& feedback,
                        std::vector<float>& errors) {
  const std::vector<float> original = errors;
  std::vector<float> machine_errors(graph.GetMachineCount());
  for (LinkId link = 0; link < errors.size(); ++link) {
    machine_errors[GetSender(link)] += original[link] / (2 * kPortCount);
    machine_errors[graph.GetReceiver(link)] += original[link] / (2 * kPortCount);
  }
  const float symmetric_share = 1 - feedback.reverse_damping;
  for (LinkId link = 0; link < errors.size(); ++link) {
    const MachineId sender = GetSender(link);
    const MachineId receiver = graph.GetReceiver(link);
    const LinkId reverse = graph.GetReverseLink(link);
    const LinkId next = MakeLinkId(receiver, GetPort(link));
    const LinkId before = MakeLinkId(sender, GetPort(reverse));
    const float line_error =
        (original[next] + original[graph.GetReverseLink(before)] -
         feedback.reverse_damping / 2 * (original[graph.GetReverseLink(next)] + original[before])) /
        2;
    const float machine_error = (machine_errors[sender] + machine_errors[receiver]) / 2;
    errors[link] = original[link] - feedback.reverse_damping * original[reverse] -
                   feedback.line_damping * line_error -
                   feedback.machine_damping * symmetric_share * machine_error;
  }
}

}  // namespace

float ComputeMeanLoad(const LinkGraph& graph, std::span<const float> loads) {
  float sum = 0;
  for (LinkId link = 0; link < loads.size(); ++link) sum += loads[link] * graph.GetCapacity(link);
  return sum / graph.GetTotalCapacity();
}

LimitValues ComputeLoadErrors(const FeedbackInputs& inputs, const LimitValues& loads,
                              const LimitValues& levels) {
  const auto& [graph, options, feedback, demand, hot_machines, phase_gain] = inputs;
  const float demand_reference = GetReferenceLoad(demand, options);
  const float overload_per_level =
      std::max((demand.max_port_load / demand_reference - 1) / options.peak_level,
               1 / options.max_level_slope);
  const float reference =
      std::max(demand_reference,
               options.reference_fraction * MeasurePricedLoad(graph, loads.total, levels.total));
  // Even if the mean link is busier, a hot machine's links should not exceed the switch's port.
  const float hot_reference = std::min(reference, demand.max_port_load);
  const float phase_reference =
      std::max(options.phase_port_ratio * demand.max_port_load,
               options.phase_mean_ratio * ComputeMeanLoad(graph, loads.phase));

  LimitValues errors = loads;
  for (LinkId link = 0; link < loads.total.size(); ++link) {
    const float load_ratio =
        loads.total[link] / (hot_machines.Contains(GetSender(link)) ? hot_reference : reference);
    errors.total[link] =
        load_ratio - 1 - (levels.total[link] - feedback.base_level) * overload_per_level;
    errors.phase[link] =
        loads.phase[link] / phase_reference - 1 - levels.phase[link] / options.phase_slope;
  }
  return errors;
}

void UpdateLevels(const FeedbackInputs& inputs, LimitValues errors, float gain, float port_gain,
                  LimitValues& levels) {
  const FeedbackOptions& feedback = inputs.feedback;
  for (std::size_t link = 0; link < levels.total.size(); ++link) {
    // An underloaded link whose price cannot fall must not raise the prices of its neighbors.
    errors.total[link] = std::clamp(errors.total[link], -levels.total[link], kMaxError);
    errors.phase[link] = inputs.phase_gain * std::min(errors.phase[link], kMaxError);
  }
  // The links of hot machines carry mostly their own results, and respond differently.
  std::vector<float> hot_errors = errors.total;
  ScaleHotErrors(inputs, levels, feedback.hot_gain, port_gain, hot_errors);
  const std::vector<MachineId> hot_machines = inputs.hot_machines.ToVector();
  for (const MachineId machine : hot_machines) {
    std::fill_n(&errors.total[MakeLinkId(machine, 0)], kPortCount, 0);
  }
  InvertLoadResponse(inputs.graph, feedback, errors.total);
  // The prices on the way to a hot replica move its load too.
  float replicated_share = 0;
  for (const MachineId machine : hot_machines) {
    replicated_share = std::max(replicated_share, inputs.demand.GetReplicatedShare(machine));
  }
  for (std::size_t link = 0; link < levels.total.size() && replicated_share > 0; ++link) {
    errors.total[link] *= std::min(
        1.0F,
        ComputeReplicaGainLimit(inputs, kApproachShare * replicated_share, levels.total[link]));
  }
  for (const MachineId machine : hot_machines) {
    const LinkId first_link = MakeLinkId(machine, 0);
    std::copy_n(&hot_errors[first_link], kPortCount, &errors.total[first_link]);
  }
  for (float& error : errors.phase) error *= 1 - feedback.reverse_damping;
  ScaleHotErrors(inputs, levels, 1, port_gain, errors.phase);
  for (std::size_t link = 0; link < levels.total.size(); ++link) {
    const float link_gain = gain / (1 + feedback.level_damping * levels.total[link]);
    levels.total[link] =
        std::clamp(levels.total[link] + link_gain * errors.total[link], 0.0F, kMaxPriceLevel);
    levels.phase[link] =
        std::clamp(levels.phase[link] + link_gain * errors.phase[link], 0.0F, kMaxPriceLevel);
  }
}

void AddScaledValues(const LimitValues& addend, float factor, LimitValues& sum) {
  sum.total.resize(std::max(sum.total.size(), addend.total.size()));
  sum.phase.resize(sum.total.size());
  for (std::size_t link = 0; link < addend.total.size(); ++link) {
    sum.total[link] += factor * addend.total[link];
    sum.phase[link] += factor * addend.phase[link];
  }
}

}  // namespace hulmesh
