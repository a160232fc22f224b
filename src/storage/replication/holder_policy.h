#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/machine_set.h"
#include "topology/cluster_config.h"

namespace hulmesh {

using MachinePredicate = std::function<bool(MachineId)>;

// What a machine knows of other disks when it selects a holder.
struct DiskConditions {
  const MachineSet& full_disks;
  MachineSet slow_disks;
};

// Says which sets of machines may hold the copies of a result. They are spread over failure
// domains of three levels: racks, hosts and machines.
class HolderPolicy {
 public:
  explicit HolderPolicy(const ClusterConfig& config);

  // Drained members hold no copies, unless too few others are left.
  // Deferred machines count as configured only once they are among `joined_machines`.
  void SetMembers(const MachineSet& members, const MachineSet& drained,
                  const MachineSet& joined_machines = {});
  // Takes, per machine, the index of its file system within its host. A missing one is 0.
  void SetFileSystemIndexes(std::vector<std::uint16_t> indexes) {
    file_system_indexes_ = std::move(indexes);
  }
  // Returns `holders` without the drained members that are to hold no copies.
  [[nodiscard]] std::vector<MachineId> RemoveExcluded(std::span<const MachineId> holders) const;
  // Both compare with what the cluster is configured for, and with what its members allow.
  [[nodiscard]] bool IsFullyReplicated(std::span<const MachineId> holders) const;
  [[nodiscard]] bool IsSufficient(std::span<const MachineId> all_holders) const;
  // Returns a further holder that satisfies `is_allowed`, from `first_candidates` or else from
  // `all_candidates`, which begin with the result's rank. Machines often share their host's disk,
  // so it prefers the rank and the hosts without a full or slow one, and gives up on a file system
  // with many full ones. A slow disk is the last choice.
  [[nodiscard]] std::optional<MachineId> SelectHolder(
      std::span<const MachineId> holders, std::span<const MachineId> first_candidates,
      std::span<const MachineId> all_candidates, const DiskConditions& disks,
      const MachinePredicate& is_allowed = [](MachineId) { return true; }) const;
  // Removes from `holders`, and returns, those without which a result of `rank` has as many failure
  // domains as before, up to the number of copies. Drained holders go first, and then those that
  // are the last candidates of `rank`.
  [[nodiscard]] std::vector<MachineId> ExtractSurplusHolders(MachineId rank,
                                                             std::vector<MachineId>& holders) const;
  // Returns whether `machine` is drained, and shares its file system with no member in service.
  [[nodiscard]] bool IsFileSystemExcluded(MachineId machine) const;

 private:
  static constexpr int kLevelCount = 3;
  using DomainCounts = std::array<int, kLevelCount>;

  // Returns the first candidate that is a member, is usable, and brings the holders closer to being
  // sufficient without taking the place of another failure domain.
  [[nodiscard]] std::optional<MachineId> FindCandidate(std::span<const MachineId> all_holders,
                                                       std::span<const MachineId> candidates,
                                                       const MachinePredicate& is_usable) const;
  [[nodiscard]] std::pair<int, int> GetFileSystem(MachineId machine) const;
  [[nodiscard]] int GetDomain(int level, MachineId machine) const;
  [[nodiscard]] DomainCounts CountDomains(std::span<const MachineId> machines) const;
  // Returns the highest level at which `holders` have too few domains, or std::nullopt.
  [[nodiscard]] std::optional<int> FindDeficientLevel(std::span<const MachineId> holders,
                                                      const DomainCounts& expected_counts) const;

  const ClusterConfig& config_;
  DomainCounts configured_counts_;
  MachineSet members_;
  MachineSet excluded_;
  std::vector<std::uint16_t> file_system_indexes_;
  DomainCounts required_counts_{};
};

}  // namespace hulmesh
