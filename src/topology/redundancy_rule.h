#pragma once

#include <span>
#include <vector>

#include "topology/cluster_config.h"
#include "topology/host_group.h"

namespace hulmesh {

// The number of failure domains in which each expert needs a replica: among all machines, and among
// the serving hosts of each HostGroup in which it has one. A domain is a rack, or else a host. In a
// cluster on one host, each machine is a domain.
class RedundancyRule {
 public:
  // An expert with a host among `machines` needs hosts in `domain_count` of their domains.
  struct Requirement {
    MachineSet machines;
    int domain_count = 1;
  };

  // Requires one replica, and one in each of `groups`.
  RedundancyRule() : RedundancyRule(std::vector<HostGroup>()) {}
  explicit RedundancyRule(std::vector<HostGroup> groups);
  // Requires `config.min_replica_count` domains, or all of `usable_machines` if they have fewer.
  RedundancyRule(const ClusterConfig& config, const MachineSet& usable_machines,
                 std::vector<HostGroup> groups = {});

  [[nodiscard]] const std::vector<HostGroup>& GetGroups() const { return groups_; }
  // Returns the requirement of each group, and last that of all machines.
  [[nodiscard]] const std::vector<Requirement>& GetRequirements() const { return requirements_; }
  [[nodiscard]] int GetRequiredCount() const { return requirements_.back().domain_count; }
  [[nodiscard]] int CountDomains(std::span<const MachineId> hosts) const {
    return CountDomains(hosts, requirements_.back().machines);
  }
  // Counts only the `hosts` among `machines`.
  [[nodiscard]] int CountDomains(std::span<const MachineId> hosts,
                                 const MachineSet& machines) const;
  [[nodiscard]] bool IsSatisfiedBy(std::span<const MachineId> hosts) const;
  // Returns the number of `hosts` in the domain of `machine`.
  [[nodiscard]] int CountInDomain(std::span<const MachineId> hosts, MachineId machine) const {
    return CountInDomain(hosts, machine, requirements_.back().machines);
  }
  // Counts only the `hosts` among `machines`.
  [[nodiscard]] int CountInDomain(std::span<const MachineId> hosts, MachineId machine,
                                  const MachineSet& machines) const;
  // Returns whether `hosts` satisfy each requirement, or lose no domain of it, when `removed`,
  // which is one of them, is replaced by `added`, which may be kNoMachine.
  [[nodiscard]] bool PermitsChange(std::span<const MachineId> hosts, MachineId removed,
                                   MachineId added = kNoMachine) const;

 private:
  [[nodiscard]] int GetDomain(MachineId machine) const {
    return domains_.empty() ? machine : domains_[machine];
  }

  std::vector<std::uint16_t> domains_;
  std::vector<HostGroup> groups_;
  std::vector<Requirement> requirements_;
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
