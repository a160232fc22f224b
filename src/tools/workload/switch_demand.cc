#include "tools/workload/switch_demand.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace hulmesh {
namespace {

class DemandCollector {
 public:
  DemandCollector(const Placement& placement, const MachineSet& members, const StepTokens& tokens)
      : visits_(tokens.GetMachineCount()), hosted_experts_(tokens.GetMachineCount()) {
    demand_.sent_counts.resize(tokens.GetMachineCount());
    demand_.received_counts.resize(tokens.GetMachineCount());
    demand_.flexible_counts.resize(placement.GetExpertCount());
    demand_.live_hosts = placement.ListLiveHosts(tokens.layer, members);
  }

  void AddToken(MachineId source, std::span<const ExpertId> token) {
    visits_[source] = ++token_number_;
    for (const ExpertId expert : token) {
      if (expert == kNoExpert || demand_.live_hosts[expert].size() != 1) continue;
      const MachineId host = demand_.live_hosts[expert].front();
      if (IsVisited(host)) continue;
      visits_[host] = token_number_;
      ++demand_.sent_counts[source];
      ++demand_.received_counts[host];
    }
    open_experts_.clear();
    for (const ExpertId expert : token) {
      if (expert != kNoExpert && demand_.live_hosts[expert].size() > 1 &&
          std::ranges::none_of(demand_.live_hosts[expert],
                               [&](MachineId host) { return IsVisited(host); }) &&
          std::ranges::find(open_experts_, expert) == open_experts_.end()) {
        open_experts_.push_back(expert);
      }
    }
    if (!open_experts_.empty()) AddOpenExperts(source);
  }

  SwitchDemand TakeDemand() { return std::move(demand_); }

 private:
  [[nodiscard]] bool IsVisited(MachineId machine) const {
    return visits_[machine] == token_number_;
  }

  void AddOpenExperts(MachineId source) {
    // Moves the experts that share a host with another one into `coupled`.
    SlotMask shared_experts = 0;
    for (const SharedHost& host : FindSharedHosts(open_experts_)) shared_experts |= host.experts;
    CoupledToken coupled{.source = source};
    for (std::size_t index = 0; index < open_experts_.size(); ++index) {
      if (((shared_experts >> index) & 1U) != 0) {
        coupled.experts.push_back(open_experts_[index]);
      } else {
        ++demand_.sent_counts[source];
        ++demand_.flexible_counts[open_experts_[index]];
      }
    }
    if (coupled.experts.empty()) return;
    coupled.shared_hosts = FindSharedHosts(coupled.experts);
    demand_.coupled_tokens.push_back(std::move(coupled));
  }

  // The result is valid until the next call.
  const std::vector<SharedHost>& FindSharedHosts(std::span<const ExpertId> experts) {
    for (std::size_t index = 0; index < experts.size(); ++index) {
      for (const MachineId host : demand_.live_hosts[experts[index]]) {
        hosted_experts_[host] |= SlotMask{1} << index;
      }
    }
    shared_hosts_.clear();
    for (const ExpertId expert : experts) {
      for (const MachineId host : demand_.live_hosts[expert]) {
        const SlotMask hosted = std::exchange(hosted_experts_[host], 0);
        if ((hosted & (hosted - 1)) != 0) shared_hosts_.push_back({host, hosted});
      }
    }
    return shared_hosts_;
  }

  SwitchDemand demand_;
  std::size_t token_number_ = 0;
  std::vector<std::size_t> visits_;  // Per machine: the number of the last token that reached it.
  std::vector<SlotMask> hosted_experts_;  // Per machine; 0 outside FindSharedHosts.
  std::vector<ExpertId> open_experts_;
  std::vector<SharedHost> shared_hosts_;
};

}  // namespace

SwitchDemand CollectSwitchDemand(const Placement& placement, const MachineSet& members,
                                 const StepTokens& tokens) {
  DemandCollector collector(placement, members, tokens);
  for (const MachineId source : members.ToVector()) {
    for (std::size_t index = 0; index < tokens.GetTokenCount(source); ++index) {
      collector.AddToken(source, tokens.GetToken(source, index));
    }
  }
  return collector.TakeDemand();
}

}  // namespace hulmesh
