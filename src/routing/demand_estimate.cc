#include "routing/demand_estimate.h"

#include <cmath>
#include <numeric>

namespace hulmesh {
namespace {

// Two demands are similar only if at most this share of the tokens is at other sources.
constexpr float kMaxMovedTokenShare = 0.25F;

// Returns true if `machine` has a larger share in `shares` than in `other`, beyond sampling error.
bool ExceedsShare(const DemandEstimate::Shares& shares, const DemandEstimate::Shares& other,
                  std::size_t machine) {
  constexpr float kMaxDeviationCount = 5;
  const float deviation = std::sqrt(shares.variances[machine] + other.variances[machine]);
  return shares.means[machine] - other.means[machine] > kMaxDeviationCount * deviation;
}

}  // namespace

DemandEstimate::DemandEstimate(const RoutingContext& context)
    : context_(context),
      counts_(context.config.GetMachineCount()),
      variances_(counts_.size()),
      source_counts_(counts_.size()) {}

void DemandEstimate::AddTokens(const BatchRequest& request, MachineId source,
                               std::size_t token_count, float weight, float source_weight) {
  const std::size_t top_k = context_.config.top_k;
  std::vector<float> copy_counts(context_.config.expert_count);
  std::array<MachineId, kMaxTopK> reached_hosts{};
  CandidateHosts candidates(*context_.graph, request);
  for (std::size_t token = 0; token < token_count; ++token) {
    std::size_t reached_count = 0;
    for (const ExpertId expert : request.expert_ids.subspan(token * top_k, top_k)) {
      if (expert == kNoExpert) continue;
      const std::span<const MachineId> hosts = candidates.ListHosts(expert);
      if (hosts.empty()) continue;
      // The token needs no copy for a replica on its source or on a machine that it reaches anyway.
      const MachineId host =
          hosts[static_cast<std::uint32_t>(token) % static_cast<std::uint32_t>(hosts.size())];
      if (std::ranges::binary_search(hosts, source) ||
          std::ranges::count(std::span(reached_hosts).first(reached_count), host) > 0) {
        continue;
      }
      reached_hosts[reached_count++] = host;
      ++copy_counts[expert];
    }
    if (reached_count == 0) continue;
    counts_[source] += source_weight;
    source_counts_[source] += source_weight;
    variances_[source] += source_weight * source_weight;
    token_count_ += weight;
    backup_count_ += weight * static_cast<float>(request.backup_holders.size());
  }
  for (int expert = 0; expert < context_.config.expert_count; ++expert) {
    if (copy_counts[expert] == 0) continue;
    const std::span<const MachineId> hosts = candidates.ListHosts(static_cast<ExpertId>(expert));
    const float share = weight / static_cast<float>(hosts.size());
    for (const MachineId host : hosts) {
      counts_[host] += copy_counts[expert] * share;
      variances_[host] += copy_counts[expert] * share * share;
    }
    copy_count_ += copy_counts[expert] * weight;
    distance_sum_ += copy_counts[expert] * weight / std::cbrt(static_cast<float>(hosts.size()));
  }
}

float DemandEstimate::GetMeanLoad() const {
  if (copy_count_ == 0) return 0;
  // In three dimensions a Steiner tree to k experts with r replicas each has about
  // mean distance * (k * k / r)^(1/3) links.
  const float expert_count = copy_count_ / token_count_;
  const float tree_size = context_.graph->GetMeanDistance() *
                          std::cbrt(expert_count * expert_count) * distance_sum_ / copy_count_;
  const auto max_tree_size = static_cast<float>(context_.graph->GetMemberCount() - 1);
  return token_count_ * std::min(tree_size, max_tree_size) /
         static_cast<float>(context_.graph->GetUsableLinkCount());
}

float DemandEstimate::GetPortLoad(MachineId machine, float deviation_count) const {
  const float capacity = context_.graph->GetPortCapacity(machine);
  const float count = counts_[machine] - deviation_count * std::sqrt(variances_[machine]);
  return capacity > 0 ? count / capacity : 0;
}

// About half of the mean load is transit traffic.
float DemandEstimate::ComputePortPrice(MachineId machine, float mean_load) const {
  const float excess = GetPortLoad(machine) / mean_load + 0.5F;
  return excess > 1 ? std::pow(excess, context_.options.prior_exponent) : 1;
}

double DemandEstimate::GetMeanBytes(bool is_two_call) const {
  const RecordSizes& sizes = context_.sizes;
  if (is_two_call || token_count_ == 0) return GetMeanLoad() * sizes.GetDispatchBytes();
  const float backup_load =
      backup_count_ / static_cast<float>(context_.graph->GetUsableLinkCount());
  return GetMeanLoad() * (sizes.GetDispatchBytes() + sizes.GetTermBytes()) +
         backup_load * sizes.GetTermBytes();
}

float DemandEstimate::GetPeakPortLoad() const {
  float load = 0;
  for (std::size_t machine = 0; machine < counts_.size(); ++machine) {
    if (counts_[machine] > 0) load = std::max(load, GetPortLoad(machine));
  }
  return load;
}

double DemandEstimate::GetPeakBytes(bool is_two_call) const {
  const RecordSizes& sizes = context_.sizes;
  const float bytes = std::max(sizes.GetDispatchBytes(), is_two_call ? 0 : sizes.GetTermBytes());
  return std::max<double>(GetMeanBytes(is_two_call), GetPeakPortLoad() * bytes);
}

double DemandEstimate::GetMeanCombineBytes() const {
  return GetMeanLoad() * context_.sizes.GetTermBytes();
}

DemandEstimate::Shares DemandEstimate::GetShares() const {
  const float peak_count = std::max({std::ranges::max(counts_), kPortCount * GetMeanLoad(), 1.0F});
  Shares shares{counts_, variances_, source_counts_};
  for (float& share : shares.sources) share /= std::max(token_count_, 1.0F);
  for (float& mean : shares.means) mean /= peak_count;
  for (float& variance : shares.variances) variance /= peak_count * peak_count;
  return shares;
}

bool DemandEstimate::IsSimilarTo(const Shares& other) const {
  const Shares shares = GetShares();
  float moved_share = 0;
  for (std::size_t machine = 0; machine < other.means.size(); ++machine) {
    moved_share += std::max(0.0F, shares.sources[machine] - other.sources[machine]);
    if (ExceedsShare(shares, other, machine) || ExceedsShare(other, shares, machine)) return false;
  }
  return moved_share <= kMaxMovedTokenShare;
}

bool DemandEstimate::HasNewBusiestMachine(const Shares& earlier) const {
  return !earlier.means.empty() && ExceedsShare(GetShares(), earlier, FindBusiestMachine());
}

MachineId DemandEstimate::FindBusiestMachine() const {
  return static_cast<MachineId>(std::ranges::max_element(counts_) - counts_.begin());
}

std::vector<MachineId> DemandEstimate::ListBusyMachines() const {
  const float mean_load = GetMeanLoad();
  std::vector<MachineId> machines;
  for (std::size_t machine = 0; machine < counts_.size(); ++machine) {
    if (counts_[machine] > mean_load && GetPortLoad(machine, 0) > mean_load)
      machines.push_back(machine);
  }
  return machines;
}

bool DemandEstimate::HasUnpricedHost(std::span<const float> link_penalties) const {
  constexpr float kMinDeviationCount = 3;
  const MachineId host = FindBusiestMachine();
  const float mean_load = GetMeanLoad();
  if (GetPortLoad(host, kMinDeviationCount) <= mean_load) return false;
  float penalty_sum = 0;
  for (LinkId link = MakeLinkId(host, 0); link < MakeLinkId(host + 1, 0); ++link)
    penalty_sum += link_penalties[context_.graph->GetReverseLink(link)];
  const float host_price = 1 + penalty_sum / context_.graph->GetPortCapacity(host);
  const float mean_price = 1 + std::reduce(link_penalties.begin(), link_penalties.end()) /
                                   static_cast<float>(context_.graph->GetUsableLinkCount());
  return 2 * host_price < mean_price * ComputePortPrice(host, mean_load);
}

std::vector<float> DemandEstimate::ComputeLinkPenalties() const {
  const LinkGraph& graph = *context_.graph;
  const float mean_load = GetMeanLoad();
  std::vector<float> link_penalties(graph.GetLinkIdCount());
  for (std::size_t machine = 0; machine < counts_.size(); ++machine) {
    if (counts_[machine] <= mean_load) continue;
    const float penalty = ComputePortPrice(machine, mean_load) - 1;
    for (int port = 0; port < kPortCount; ++port) {
      link_penalties[graph.GetReverseLink(MakeLinkId(static_cast<int>(machine), port))] = penalty;
    }
  }
  return link_penalties;
}

}  // namespace hulmesh
