#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/machine_set.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Says which sets of machines may hold the copies of a result. A failure domain is a host, or a
// machine if the cluster has one host.
class HolderPolicy {
 public:
  explicit HolderPolicy(const ClusterConfig& config);

  // Drained members hold no copies, unless too few others are left.
  void SetMembers(const MachineSet& members, const MachineSet& drained);
  // Both compare with what the cluster is configured for, and with what its members allow.
  [[nodiscard]] bool IsFullyReplicated(std::span<const MachineId> holders) const;
  [[nodiscard]] bool IsSufficient(std::span<const MachineId> all_holders) const;
  // Returns the first candidate that is a member, is usable, and brings the holders closer to being
  // sufficient without taking the place of another failure domain.
  [[nodiscard]] std::optional<MachineId> SelectHolder(
      std::span<const MachineId> all_holders, std::span<const MachineId> candidates,
      const std::function<bool(MachineId)>& is_usable) const;

 private:
  [[nodiscard]] std::vector<MachineId> RemoveExcluded(std::span<const MachineId> holders) const;
  [[nodiscard]] int GetDomain(MachineId machine) const;
  [[nodiscard]] int CountDomains(std::span<const MachineId> machines) const;

  const ClusterConfig& config_;
  const int configured_domain_count_;
  MachineSet members_;
  MachineSet excluded_;
  int required_holder_count_ = 0;
  int required_domain_count_ = 0;
};

}  // namespace hulmesh
