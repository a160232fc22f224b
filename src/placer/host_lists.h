#pragma once

#include <span>
#include <vector>

#include "topology/redundancy_rule.h"

// Operations on the hosts of one layer's experts. Each expert's list is ascending.
namespace hulmesh {

[[nodiscard]] int CountReplicas(const HostLists& hosts);
// Returns the number of replicas in `after` that are not in `before`, and so must be loaded.
[[nodiscard]] int CountMoves(const HostLists& before, const HostLists& after);
// Returns a count per machine.
[[nodiscard]] std::vector<int> CountHostedExperts(const HostLists& hosts, int machine_count);

// Returns the largest share of the tokens that one link of a host carries, if each expert's tokens
// are divided equally among its hosts. `get_link_count` takes a machine.
template <typename GetLinkCount>
[[nodiscard]] double ComputePeakPortLoad(const HostLists& hosts, std::span<const double> pick_rates,
                                         int machine_count, GetLinkCount get_link_count) {
  std::vector<double> loads(machine_count);
  double peak_load = 0;
  for (std::size_t expert = 0; expert < hosts.size(); ++expert) {
    for (const MachineId host : hosts[expert]) {
      loads[host] += pick_rates[expert] / static_cast<double>(hosts[expert].size());
      peak_load = std::max(peak_load, loads[host] / std::max<double>(1, get_link_count(host)));
    }
  }
  return peak_load;
}

// Returns the hosts that are closest to `target` and can follow `current` in one change, in which a
// machine holds its old and its new experts together in at most its entry of `limits` slots. A full
// machine first drops a replica that `rule` does not need. Returns `current` if no change is
// possible.
[[nodiscard]] HostLists PlanNextChange(const HostLists& current, const HostLists& target,
                                       std::span<const int> limits,
                                       const RedundancyRule& rule = {});

}  // namespace hulmesh
