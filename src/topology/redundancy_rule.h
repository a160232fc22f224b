#pragma once

#include <span>
#include <vector>

#include "topology/cluster_config.h"
#include "topology/host_group.h"

namespace hulmesh {

// The number of failure domains in which each expert needs a replica. A domain is a rack, or else a
// host. In a cluster on one host, each machine is a domain. An expert also keeps its last serving
// host in each HostGroup.
class RedundancyRule {
 public:
  // Requires one replica.
  RedundancyRule() = default;
  explicit RedundancyRule(std::vector<HostGroup> groups) : groups_(std::move(groups)) {}
  // Requires `config.min_replica_count` domains, or all of `usable_machines` if they have fewer.
  RedundancyRule(const ClusterConfig& config, const MachineSet& usable_machines,
                 std::vector<HostGroup> groups = {});

  [[nodiscard]] const std::vector<HostGroup>& GetGroups() const { return groups_; }
  [[nodiscard]] int GetRequiredCount() const { return required_count_; }
  [[nodiscard]] int CountDomains(std::span<const MachineId> hosts) const;
  [[nodiscard]] bool IsSatisfiedBy(std::span<const MachineId> hosts) const {
    return CountDomains(hosts) >= required_count_;
  }
  // Returns the number of `hosts` in the domain of `machine`.
  [[nodiscard]] int CountInDomain(std::span<const MachineId> hosts, MachineId machine) const;
  // Returns whether `hosts` satisfy the rule, or lose no domain, when `removed`, which is one of
  // them, is replaced by `added`, which may be kNoMachine. They must lose no group either.
  [[nodiscard]] bool PermitsChange(std::span<const MachineId> hosts, MachineId removed,
                                   MachineId added = kNoMachine) const;

 private:
  [[nodiscard]] int GetDomain(MachineId machine) const {
    return domains_.empty() ? machine : domains_[machine];
  }

  std::vector<std::uint16_t> domains_;
  int required_count_ = 1;
  std::vector<HostGroup> groups_;
};

// Exchanges replicas so that each expert has as many domains as the machines' replica counts allow.
// Where that does not satisfy `rule`, it moves replicas to the emptiest of `machines`.
void SpreadOverDomains(const RedundancyRule& rule, std::span<const MachineId> machines,
                       HostLists& hosts);

// Returns `config.placement`, with each row spread over all machines in that way.
[[nodiscard]] PlacementRows SpreadPlacementOverDomains(const ClusterConfig& config);

// Throws InvalidArgument, naming an expert, if `config.placement` violates --min-replicas.
void RequireRedundantPlacement(const ClusterConfig& config);

}  // namespace hulmesh
