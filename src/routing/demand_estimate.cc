#include "routing/demand_estimate.h"

#include <cmath>

namespace hulmesh {

DemandEstimate::DemandEstimate(const RoutingContext& context)
    : context_(context), counts_(context.config.GetMachineCount()), variances_(counts_.size()) {}

void DemandEstimate::AddTokens(const BatchRequest& request, MachineId source,
                               std::size_t token_count, float weight, float source_weight) {
  const LinkGraph& graph = *context_.graph;
  const std::size_t top_k = context_.config.top_k;
  std::vector<MachineId> reached_hosts;
  std::vector<MachineId> hosts;
  for (std::size_t token = 0; token < token_count; ++token) {
    reached_hosts.assign(1, source);
    bool is_remote = false;
    for (std::size_t index = token * top_k; index < (token + 1) * top_k; ++index) {
      if (request.expert_ids[index] == kNoExpert) continue;
      hosts.clear();
      VisitCandidateHosts(graph, request, index, [&](MachineId host) { hosts.push_back(host); });
      if (hosts.empty() || std::ranges::find_first_of(hosts, reached_hosts) != hosts.end())
        continue;
      const float share = weight / static_cast<float>(hosts.size());
      for (const MachineId host : hosts) {
        counts_[host] += share;
        variances_[host] += share * share;
      }
      reached_hosts.push_back(hosts[token % hosts.size()]);
      copy_count_ += weight;
      replica_count_ += weight * static_cast<float>(hosts.size());
      is_remote = true;
    }
    if (!is_remote) continue;
    counts_[source] += source_weight;
    variances_[source] += source_weight * source_weight;
    token_count_ += weight;
    backup_count_ += weight * static_cast<float>(request.backup_holders.size());
  }
}

float DemandEstimate::GetMeanLoad() const {
  if (copy_count_ == 0) return 0;
  // In three dimensions a Steiner tree to k experts with r replicas each has about
  // mean distance * (k * k / r)^(1/3) links.
  const float expert_count = copy_count_ / token_count_;
  const float tree_size = context_.graph->GetMeanDistance() *
                          std::cbrt(expert_count * expert_count * copy_count_ / replica_count_);
  const auto max_tree_size = static_cast<float>(context_.graph->GetMemberCount() - 1);
  return token_count_ * std::min(tree_size, max_tree_size) /
         static_cast<float>(context_.graph->GetUsableLinkCount());
}

float DemandEstimate::GetPortLoad(MachineId machine) const {
  float capacity = 0;
  for (LinkId link = MakeLinkId(machine, 0); link < MakeLinkId(machine + 1, 0); ++link) {
    if (context_.graph->IsUsable(link)) capacity += context_.graph->GetEdgeCapacity(link);
  }
  return capacity > 0 ? (counts_[machine] - std::sqrt(variances_[machine])) / capacity : 0;
}

double DemandEstimate::GetMeanBytes(bool is_two_call) const {
  const RecordSizes& sizes = context_.sizes;
  if (is_two_call || token_count_ == 0) return GetMeanLoad() * sizes.GetDispatchBytes();
  const float backup_load =
      backup_count_ / static_cast<float>(context_.graph->GetUsableLinkCount());
  return GetMeanLoad() * (sizes.GetDispatchBytes() + sizes.GetTermBytes()) +
         backup_load * sizes.GetTermBytes();
}

double DemandEstimate::GetPeakBytes(bool is_two_call) const {
  float load = 0;
  for (std::size_t machine = 0; machine < counts_.size(); ++machine) {
    if (counts_[machine] > 0) load = std::max(load, GetPortLoad(machine));
  }
  const RecordSizes& sizes = context_.sizes;
  const float bytes = std::max(sizes.GetDispatchBytes(), is_two_call ? 0 : sizes.GetTermBytes());
  return std::max<double>(GetMeanBytes(is_two_call), load * bytes);
}

DemandEstimate::Shares DemandEstimate::GetShares() const {
  const float peak_count = std::max({std::ranges::max(counts_), kPortCount * GetMeanLoad(), 1.0F});
  Shares shares{counts_, variances_};
  for (float& mean : shares.means) mean /= peak_count;
  for (float& variance : shares.variances) variance /= peak_count * peak_count;
  return shares;
}

bool DemandEstimate::IsSimilarTo(const Shares& other) const {
  constexpr float kMaxDeviationCount = 5;
  const Shares shares = GetShares();
  for (std::size_t machine = 0; machine < other.means.size(); ++machine) {
    const float deviation = std::sqrt(shares.variances[machine] + other.variances[machine]);
    if (std::abs(shares.means[machine] - other.means[machine]) > kMaxDeviationCount * deviation)
      return false;
  }
  return true;
}

std::vector<float> DemandEstimate::ComputeSurcharges() const {
  const LinkGraph& graph = *context_.graph;
  const float mean_load = GetMeanLoad();
  std::vector<float> surcharges(graph.GetLinkIdCount());
  for (std::size_t machine = 0; machine < counts_.size(); ++machine) {
    if (counts_[machine] <= mean_load) continue;
    // About half of the mean load is transit traffic.
    const float excess = GetPortLoad(machine) / mean_load + 0.5F;
    if (excess <= 1) continue;
    const float surcharge = std::pow(excess, context_.options.prior_exponent) - 1;
    for (int port = 0; port < kPortCount; ++port) {
      surcharges[graph.GetReverseLink(MakeLinkId(static_cast<int>(machine), port))] = surcharge;
    }
  }
  return surcharges;
}

}  // namespace hulmesh
