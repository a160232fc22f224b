#include "routing/switch_estimate.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace hulmesh {
namespace {

constexpr int kSplitPassCount = 32;

}  // namespace

SwitchEstimate::SwitchEstimate(const ClusterConfig& config)
    : config_(config),
      sent_loads_(config.GetMachineCount()),
      hosted_slots_(config.GetMachineCount()) {}

SwitchEstimate::HostGroup& SwitchEstimate::GetHostGroup(const BatchRequest& request) {
  for (HostGroup& group : host_groups_) {
    if (group.request.avoided_hosts == request.avoided_hosts) return group;
  }
  return host_groups_.emplace_back(HostGroup{{.layer = request.layer,
                                              .placement = request.placement,
                                              .avoided_hosts = request.avoided_hosts},
                                             std::vector<Count>(config_.expert_count)});
}

void SwitchEstimate::AddTokens(const BatchRequest& request, const LinkGraph& graph,
                               MachineId source, double weight) {
  const std::size_t top_k = config_.top_k;
  const std::size_t token_count = request.expert_ids.size() / top_k;
  const double unit_variance = weight * std::max(0.0, weight - 1);  // Without replacement.
  std::vector<Count>& received_counts = GetHostGroup(request).received_counts;
  CandidateHosts candidates(graph, request);
  double copy_count = 0;
  double square_sum = 0;
  for (std::size_t index = 0; index < token_count; ++index) {
    const std::span<const ExpertId> token = request.expert_ids.subspan(index * top_k, top_k);
    const SlotMask copies = SelectCopies(token, candidates, source);
    for (SlotMask slots = copies; slots != 0; slots &= slots - 1) {
      Count& count = received_counts[token[std::countr_zero(slots)]];
      count.mean += weight;
      count.variance += unit_variance;
    }
    copy_count += std::popcount(copies);
    square_sum += std::popcount(copies) * std::popcount(copies);
  }
  const double capacity = graph.GetPortCapacity(source);
  if (copy_count == 0 || capacity == 0) return;
  const double deviation_sum =
      square_sum - copy_count * copy_count / static_cast<double>(token_count);
  sent_loads_[source].mean += weight * copy_count / capacity;
  sent_loads_[source].variance += unit_variance * deviation_sum / (capacity * capacity);
}

SlotMask SwitchEstimate::SelectCopies(std::span<const ExpertId> token, CandidateHosts& candidates,
                                      MachineId source) {
  const auto get_hosts = [&](SlotMask slots) {
    return candidates.ListHosts(token[std::countr_zero(slots)]);
  };
  SlotMask used_slots = 0;
  shared_hosts_.clear();
  for (std::size_t index = 0; index < token.size(); ++index) {
    if (token[index] == kNoExpert) continue;
    const SlotMask slot = SlotMask{1} << index;
    used_slots |= slot;
    for (const MachineId host : get_hosts(slot)) {
      if (std::has_single_bit(hosted_slots_[host])) shared_hosts_.push_back(host);
      hosted_slots_[host] |= slot;
    }
  }
  SlotMask open_slots = used_slots & ~hosted_slots_[source];
  SlotMask copies = 0;
  for (SlotMask slots = open_slots; slots != 0; slots &= (slots - 1) & open_slots) {
    if (get_hosts(slots).size() != 1) continue;
    copies |= slots & -slots;
    open_slots &= ~hosted_slots_[get_hosts(slots).front()];
  }
  while (open_slots != 0) {
    SlotMask served = open_slots & -open_slots;
    for (const MachineId host : shared_hosts_) {
      if (std::popcount(hosted_slots_[host] & open_slots) > std::popcount(served))
        served = hosted_slots_[host] & open_slots;
    }
    copies |= served & -served;
    open_slots &= ~served;
  }
  for (SlotMask slots = used_slots; slots != 0; slots &= slots - 1) {
    for (const MachineId host : get_hosts(slots)) hosted_slots_[host] = 0;
  }
  return copies;
}

// Multiplicative weights: each pass splits every expert's copies in proportion to its hosts'
// weights, and then lowers the weights of the busy hosts.
std::vector<SwitchEstimate::Count> SwitchEstimate::SplitCopies(const LinkGraph& graph) const {
  std::vector<double> capacities(sent_loads_.size());
  for (std::size_t machine = 0; machine < capacities.size(); ++machine)
    capacities[machine] = graph.GetPortCapacity(machine);
  std::vector<double> weights = capacities;
  std::vector<Count> loads;
  for (int pass = 0; pass < kSplitPassCount; ++pass) {
    loads.assign(capacities.size(), {});
    for (const auto& [request, received_counts] : host_groups_) {
      CandidateHosts candidates(graph, request);
      for (int expert = 0; expert < config_.expert_count; ++expert) {
        const std::span<const MachineId> hosts =
            candidates.ListHosts(static_cast<ExpertId>(expert));
        double weight_sum = 0;
        for (const MachineId host : hosts) weight_sum += weights[host];
        for (const MachineId host : hosts) {
          if (weights[host] == 0) continue;
          const double share = weights[host] / weight_sum / capacities[host];
          loads[host].mean += received_counts[expert].mean * share;
          loads[host].variance += received_counts[expert].variance * share * share;
        }
      }
    }
    const double peak_load = std::max(1.0, std::ranges::max(loads, {}, &Count::mean).mean);
    for (std::size_t machine = 0; machine < weights.size(); ++machine)
      weights[machine] *= std::exp(-loads[machine].mean / peak_load);
  }
  return loads;
}

// The largest of n similar estimates exceeds the largest true value by about sqrt(ln n) standard
// deviations.
double SwitchEstimate::EstimateMaximum(std::span<const Count> loads) {
  const Count peak = std::ranges::max(loads, {}, &Count::mean);
  const double deviation = std::sqrt(std::max(0.0, peak.variance));
  const auto similar_count = std::ranges::count_if(
      loads, [&](const Count& load) { return load.mean >= peak.mean - 2 * deviation; });
  return peak.mean - deviation * std::sqrt(std::log(similar_count));
}

double SwitchEstimate::ComputeBytes(const LinkGraph& graph) const {
  return std::max({1.0, EstimateMaximum(sent_loads_), EstimateMaximum(SplitCopies(graph))}) *
         static_cast<double>(config_.GetResultRowBytes());
}

}  // namespace hulmesh
