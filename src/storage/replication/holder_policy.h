#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/machine_set.h"
#include "topology/articulation_points.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// What a machine knows of other disks when it selects a holder.
struct DiskConditions {
  const MachineSet& full_disks;
  std::vector<MachineId> slow_disks;
};

// Says which sets of machines may hold the copies of a result. They are spread over failure
// domains of three levels: racks, hosts and machines.
class HolderPolicy {
 public:
  explicit HolderPolicy(const ClusterConfig& config);

  // Drained members hold no copies, unless too few others are left.
  void SetMembers(const MachineSet& members, const MachineSet& drained,
                  const LinkPredicate& is_down = {});
  // Returns `holders` without the drained members that are to hold no copies.
  [[nodiscard]] std::vector<MachineId> RemoveExcluded(std::span<const MachineId> holders) const;
  // Both compare with what the cluster is configured for, and with what its members allow.
  [[nodiscard]] bool IsFullyReplicated(std::span<const MachineId> holders) const;
  [[nodiscard]] bool IsSufficient(std::span<const MachineId> all_holders) const;
  // Returns whether one crash could cut off all of `holders`, although the members allow holders
  // for which it cannot. Backups and repairs then add holders, also beyond the number of copies.
  [[nodiscard]] bool LacksCrashDomain(std::span<const MachineId> holders) const;
  [[nodiscard]] bool AddsCrashDomain(std::span<const MachineId> holders, MachineId machine) const;
  // Returns a further holder, from `first_candidates` or else from `all_candidates`, which begin
  // with the result's rank. Machines often share their host's disk, so it prefers the rank and the
  // hosts without a full or slow one, and gives up on a host with many full ones. Before all that,
  // it prefers holders that no single crash cuts off together.
  [[nodiscard]] std::optional<MachineId> SelectHolder(std::span<const MachineId> holders,
                                                      std::span<const MachineId> first_candidates,
                                                      std::span<const MachineId> all_candidates,
                                                      const DiskConditions& disks,
                                                      bool accepts_slow_disk) const;
  // Removes from `holders`, and returns, those without which a result of `rank` has as many failure
  // domains and crash domains as before, up to the number of copies. Drained holders go first, and
  // then those that are the last candidates of `rank`.
  [[nodiscard]] std::vector<MachineId> ExtractSurplusHolders(MachineId rank,
                                                             std::vector<MachineId>& holders) const;

 private:
  static constexpr int kLevelCount = 3;
  using DomainCounts = std::array<int, kLevelCount>;

  // Returns `holders` with further ones, at least one and up to the number of copies, such that
  // each of `parts` has one. Returns an empty vector if that is impossible, or once
  // `failed_attempt_count` has reached its limit.
  [[nodiscard]] std::vector<MachineId> CompleteHolders(
      const std::vector<MachineId>& holders, std::span<const MachineSet* const> parts,
      std::span<const MachineId> first_candidates, std::span<const MachineId> all_candidates,
      const DiskConditions& disks, bool accepts_slow_disk, int& failed_attempt_count) const;
  [[nodiscard]] std::optional<MachineId> SelectByDisks(
      std::span<const MachineId> holders, std::span<const MachineId> first_candidates,
      std::span<const MachineId> all_candidates, const DiskConditions& disks,
      bool accepts_slow_disk, const std::function<bool(MachineId)>& is_allowed) const;
  // Returns the first candidate that is a member, is usable, and brings the holders closer to being
  // sufficient without taking the place of another failure domain.
  [[nodiscard]] std::optional<MachineId> FindCandidate(
      std::span<const MachineId> all_holders, std::span<const MachineId> candidates,
      const std::function<bool(MachineId)>& is_usable) const;
  [[nodiscard]] int GetDomain(int level, MachineId machine) const;
  [[nodiscard]] DomainCounts CountDomains(std::span<const MachineId> machines) const;
  [[nodiscard]] int CountPartsWithCopy(std::span<const MachineId> holders) const;
  // Returns the highest level at which `holders` have too few domains, or std::nullopt.
  [[nodiscard]] std::optional<int> FindDeficientLevel(std::span<const MachineId> holders,
                                                      const DomainCounts& expected_counts) const;

  const ClusterConfig& config_;
  const DomainCounts configured_counts_;
  const bool has_articulation_point_;  // In the graph of all machines.
  // The parts that may continue after one crash, with their drained members, by priority.
  std::vector<MachineSet> continuing_parts_;
  MachineSet members_;
  MachineSet excluded_;
  DomainCounts required_counts_{};
  int required_part_count_ = 0;  // The continuing parts with one of `members_`.
};

}  // namespace hulmesh
