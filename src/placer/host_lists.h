#pragma once

#include <span>
#include <vector>

#include "topology/redundancy_rule.h"
#include "topology/replica_set.h"

// Operations on the hosts of one layer's experts. Each expert's list is ascending.
namespace hulmesh {

[[nodiscard]] int CountReplicas(const HostLists& hosts);
// Returns the number of replicas in `after` that are not in `before`, and so must be loaded.
[[nodiscard]] int CountMoves(const HostLists& before, const HostLists& after);
// Returns a count per machine.
[[nodiscard]] std::vector<int> CountHostedExperts(const HostLists& hosts, int machine_count);

// Returns, per machine, the rows that it computes for each token, if each expert's tokens are
// divided equally among its hosts.
[[nodiscard]] std::vector<double> ComputeHostLoads(const HostLists& hosts,
                                                   std::span<const double> pick_rates,
                                                   int machine_count);

// An expert that has a host in one of `groups` in `current`, and none in `next`, keeps those hosts.
void KeepLastHosts(const HostLists& current, std::span<const MachineSet> groups, HostLists& next);
// The same for the serving hosts of each group, and then for all of its machines.
void KeepLastHosts(const HostLists& current, std::span<const HostGroup> groups, HostLists& next);
// A replica that does not serve replaces none that does: an expert with one in `next` keeps as many
// of its serving hosts in `current` as `rule` requires. A replica serves if its machine is among
// `serving_hosts`, and not among the expert's `failing_hosts`.
void KeepServingHosts(const HostLists& current, const RedundancyRule& rule,
                      const MachineSet& serving_hosts, const HostLists& failing_hosts,
                      HostLists& next);
// Returns whether an expert with `hosts` has no serving host in `group`, although the group needs
// all experts, or because one of the group's machines is not among `available_hosts`.
[[nodiscard]] bool NeedsHostIn(const HostGroup& group, std::span<const MachineId> hosts,
                               const MachineSet& available_hosts);
[[nodiscard]] HostLists RemoveUnavailableHosts(HostLists hosts, const MachineSet& available_hosts);

// Returns the hosts that are closest to `target` and can follow `current` in one change, in which a
// machine holds its old and its new experts together in at most its entry of `limits` slots. A full
// machine first drops a replica that `rule` does not need, which counts none of `failing_hosts`.
// Returns `current` if no change is possible.
[[nodiscard]] HostLists PlanNextChange(const HostLists& current, const HostLists& target,
                                       std::span<const int> limits, const RedundancyRule& rule = {},
                                       const HostLists& failing_hosts = {});

}  // namespace hulmesh
