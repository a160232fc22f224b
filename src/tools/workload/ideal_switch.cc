#include "tools/workload/ideal_switch.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include "base/parallel.h"
#include "tools/workload/switch_demand.h"

namespace hulmesh {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr int kMaxFillPassCount = 200;
constexpr int kBisectionCount = 32;
// The price of a port is exp(sharpness * load / busiest load). Each pass is sharper than the last.
constexpr std::array<double, 8> kPassSharpness{4, 8, 16, 32, 64, 128, 256, 256};
// Limits the search for one token's cheapest hosts. The first descent always completes.
constexpr int kMaxSearchNodeCount = 2000;

// The load that one direction of a port gets from each copy that its machine sends or receives.
struct PortCosts {
  double sent = 0;
  double received = 0;
};
using MachineCosts = std::array<PortCosts, 2>;

// Splits the copies of replicated experts to minimize the largest port load, by block coordinate
// descent on a convex function of the loads. The flexible copies of one expert are split by
// water-filling; a coupled token takes its cheapest set of hosts at prices that are exponential in
// the load.
class ReplicaSplitter {
 public:
  ReplicaSplitter(const SwitchDemand& demand, std::vector<MachineCosts> costs)
      : demand_(demand),
        costs_(std::move(costs)),
        sent_counts_(demand.sent_counts),
        received_counts_(demand.received_counts),
        prices_(costs_.size()),
        chosen_hosts_(demand.coupled_tokens.size()) {
    for (const auto& hosts : demand.live_hosts) shares_.emplace_back(hosts.size());
  }

  double MinimizeBusiestLoad() {
    FillAllExperts();
    if (demand_.coupled_tokens.empty()) return GetBusiestLoad();
    RerouteCoupledTokens(0);
    double best_load = kInfinity;
    for (const double sharpness : kPassSharpness) {
      RerouteCoupledTokens(sharpness);
      FillAllExperts();
      best_load = std::min(best_load, GetBusiestLoad());
    }
    return best_load;
  }

 private:
  struct Choice {
    std::array<MachineId, kMaxTopK> hosts{};
    int host_count = 0;
    double price = 0;
  };

  [[nodiscard]] double GetLoad(std::size_t machine, const PortCosts& port) const {
    return port.sent * sent_counts_[machine] + port.received * received_counts_[machine];
  }

  [[nodiscard]] double GetBusiestLoad() const {
    double load = 0;
    for (std::size_t machine = 0; machine < costs_.size(); ++machine) {
      for (const PortCosts& port : costs_[machine]) load = std::max(load, GetLoad(machine, port));
    }
    return load;
  }

  // Returns the copies that `machine` can add before they raise a port above `level`.
  [[nodiscard]] double GetSpareCount(MachineId machine, double level) const {
    double count = kInfinity;
    for (const PortCosts& port : costs_[machine]) {
      if (port.received > 0) {
        count = std::min(count, (level - GetLoad(machine, port)) / port.received);
      }
    }
    return std::max(0.0, count);
  }

  // Splits the flexible copies of `expert` anew and returns the largest change of a share.
  double FillExpert(std::size_t expert) {
    const std::vector<MachineId>& hosts = demand_.live_hosts[expert];
    const double copy_count = demand_.flexible_counts[expert];
    std::vector<double>& shares = shares_[expert];
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      received_counts_[hosts[index]] -= shares[index];
    }
    const auto add_spare_counts = [&](double level) {
      double count = 0;
      for (const MachineId host : hosts) count += GetSpareCount(host, level);
      return count;
    };
    double low = 0;
    double high = 0;
    for (const PortCosts& port : costs_[hosts[0]]) {
      high = std::max(high, GetLoad(hosts[0], port) + port.received * copy_count);
    }
    for (int iteration = 0; iteration < kBisectionCount; ++iteration) {
      const double level = (low + high) / 2;
      (add_spare_counts(level) < copy_count ? low : high) = level;
    }
    const double scale = copy_count / add_spare_counts(high);
    double change = 0;
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      const double share = GetSpareCount(hosts[index], high) * scale;
      change = std::max(change, std::abs(share - shares[index]));
      shares[index] = share;
      received_counts_[hosts[index]] += share;
    }
    return change;
  }

  void FillAllExperts() {
    const int pass_count = demand_.coupled_tokens.empty() ? kMaxFillPassCount : 8;
    for (int pass = 0; pass < pass_count; ++pass) {
      double change = 0;
      for (std::size_t expert = 0; expert < shares_.size(); ++expert) {
        if (demand_.flexible_counts[expert] > 0) change = std::max(change, FillExpert(expert));
      }
      if (change < 1e-4) return;
    }
  }

  void UpdatePrice(std::size_t machine) {
    prices_[machine] = {};
    for (const PortCosts& port : costs_[machine]) {
      const double exponent = sharpness_ * (GetLoad(machine, port) / reference_load_ - 1);
      const double price = std::exp(std::min(exponent, 300.0));
      prices_[machine].sent += price * port.sent;
      prices_[machine].received += price * port.received;
    }
  }

  void AddCopies(MachineId source, std::span<const MachineId> hosts, double count) {
    for (const MachineId host : hosts) {
      received_counts_[host] += count;
      UpdatePrice(host);
    }
    sent_counts_[source] += count * static_cast<double>(hosts.size());
    UpdatePrice(source);
  }

  void RerouteCoupledTokens(double sharpness) {
    sharpness_ = sharpness;
    reference_load_ = std::max(1.0, GetBusiestLoad());
    for (std::size_t machine = 0; machine < costs_.size(); ++machine) UpdatePrice(machine);
    // A stride that is prime interleaves the sources, whose tokens are consecutive.
    constexpr std::size_t kStride = 2654435761;
    for (std::size_t position = 0; position < chosen_hosts_.size(); ++position) {
      const std::size_t index = position * kStride % chosen_hosts_.size();
      const CoupledToken& token = demand_.coupled_tokens[index];
      AddCopies(token.source, chosen_hosts_[index], -1);
      FindCheapestHosts(token);
      chosen_hosts_[index].assign(best_.hosts.begin(), best_.hosts.begin() + best_.host_count);
      AddCopies(token.source, chosen_hosts_[index], 1);
    }
  }

  // Solves a weighted set cover by branch and bound and leaves the result in `best_`.
  void FindCheapestHosts(const CoupledToken& token) {
    for (std::size_t index = 0; index < token.experts.size(); ++index) {
      cheapest_hosts_[index] = std::ranges::min(demand_.live_hosts[token.experts[index]], {},
                                                [&](auto host) { return prices_[host].received; });
    }
    best_.price = kInfinity;
    search_node_count_ = 0;
    ExtendChoice(token, static_cast<SlotMask>((std::uint64_t{1} << token.experts.size()) - 1), 0,
                 0);
  }

  // NOLINTNEXTLINE(misc-no-recursion): the depth is at most kMaxTopK.
  void ExtendChoice(const CoupledToken& token, SlotMask unserved, int host_count, double price) {
    if (price >= best_.price || ++search_node_count_ > kMaxSearchNodeCount) return;
    if (unserved == 0) {
      best_ = {partial_hosts_, host_count, price};
      return;
    }
    const int index = std::countr_zero(unserved);
    const SlotMask expert = SlotMask{1} << index;
    for (std::size_t option = 0; option <= token.shared_hosts.size(); ++option) {
      const SharedHost host = option < token.shared_hosts.size()
                                  ? token.shared_hosts[option]
                                  : SharedHost{cheapest_hosts_[index], expert};
      if ((host.experts & expert) == 0) continue;
      partial_hosts_[host_count] = host.machine;
      ExtendChoice(token, unserved & ~host.experts, host_count + 1,
                   price + prices_[token.source].sent + prices_[host.machine].received);
    }
  }

  const SwitchDemand& demand_;
  std::vector<MachineCosts> costs_;
  std::vector<double> sent_counts_;
  std::vector<double> received_counts_;
  std::vector<std::vector<double>> shares_;  // Per expert and host: flexible copies.

  double sharpness_ = 0;
  double reference_load_ = 1;
  std::vector<PortCosts> prices_;
  std::vector<std::vector<MachineId>> chosen_hosts_;  // Per coupled token.

  std::array<MachineId, kMaxTopK> cheapest_hosts_{};
  std::array<MachineId, kMaxTopK> partial_hosts_{};
  Choice best_;
  int search_node_count_ = 0;
};

// A copy takes `dispatch_bytes` from its source to its host and `combine_bytes` back.
std::vector<MachineCosts> ComputePortCosts(const Topology& topology, const NetworkView& view,
                                           double dispatch_bytes, double combine_bytes) {
  std::vector<MachineCosts> costs(topology.GetMachineCount());
  for (int machine = 0; machine < topology.GetMachineCount(); ++machine) {
    double outbound = 0;
    double inbound = 0;
    for (int port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(machine, port);
      if (!topology.HasLink(link)) continue;
      outbound += view.link_capacities[link];
      inbound += view.link_capacities[topology.GetReverseLink(link)];
    }
    if (outbound == 0 || inbound == 0) continue;
    costs[machine] = {PortCosts{dispatch_bytes / outbound, combine_bytes / outbound},
                      PortCosts{combine_bytes / inbound, dispatch_bytes / inbound}};
  }
  return costs;
}

}  // namespace

SwitchLoads ComputeSwitchLoads(const ClusterConfig& config, const Placement& placement,
                               const NetworkView& view, const StepTokens& tokens) {
  const SwitchDemand demand = CollectSwitchDemand(placement, view.members, tokens);
  const auto dispatch_bytes = static_cast<double>(config.GetDispatchRowBytes());
  const auto combine_bytes = static_cast<double>(config.GetResultRowBytes());
  const std::array<std::pair<double, double>, 3> phase_bytes{
      {{dispatch_bytes, 0}, {0, combine_bytes}, {dispatch_bytes, combine_bytes}}};
  std::array<double, 3> loads{};
  RunInParallel(loads.size(), [&](std::size_t index) {
    const auto [forward_bytes, return_bytes] = phase_bytes[index];
    ReplicaSplitter splitter(demand,
                             ComputePortCosts(config.topology, view, forward_bytes, return_bytes));
    loads[index] = splitter.MinimizeBusiestLoad();
  });
  return {.dispatch = loads[0], .combine = loads[1], .overlapped = loads[2]};
}

}  // namespace hulmesh
