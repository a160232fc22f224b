#include "storage/replication/holder_policy.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

constexpr int kHostLevel = 1;
// Of one file system, whose machines may have spare files or quotas. A longer search would mostly
// delay the refusal.
constexpr int kMaxFullDiskCount = 8;

}  // namespace

HolderPolicy::HolderPolicy(const ClusterConfig& config)
    : config_(config), configured_counts_(CountDomains(config.GetInitialMachines().ToVector())) {}

void HolderPolicy::SetMembers(const MachineSet& members, const MachineSet& drained,
                              const MachineSet& joined_machines) {
  configured_counts_ = CountDomains((config_.GetInitialMachines() | joined_machines).ToVector());
  excluded_ = (members - drained).GetCount() >= config_.copy_count ? drained : MachineSet();
  members_ = members - excluded_;
  required_counts_ = CountDomains(members_.ToVector());
}

bool HolderPolicy::IsFullyReplicated(std::span<const MachineId> holders) const {
  return !FindDeficientLevel(holders, configured_counts_);
}

bool HolderPolicy::IsSufficient(std::span<const MachineId> all_holders) const {
  return !FindDeficientLevel(RemoveExcluded(all_holders), required_counts_);
}

std::vector<MachineId> HolderPolicy::ExtractSurplusHolders(MachineId rank,
                                                           std::vector<MachineId>& holders) const {
  if (std::ssize(holders) <= config_.copy_count) return {};
  // A drained holder still protects a result, but is about to leave.
  const auto measure_redundancy = [&](std::span<const MachineId> machines) {
    return std::pair(CountDomains(machines), CountDomains(RemoveExcluded(machines)));
  };
  const auto redundancy = measure_redundancy(holders);
  const std::vector<MachineId> candidates = ListHolderCandidates(config_, rank);
  std::ranges::sort(holders, std::greater(), [&](MachineId holder) {
    return std::pair(excluded_.Contains(holder), std::ranges::find(candidates, holder));
  });
  std::vector<MachineId> surplus_holders;
  for (const MachineId holder : std::vector(holders)) {
    std::vector<MachineId> other_holders = holders;
    std::erase(other_holders, holder);
    if (measure_redundancy(other_holders) != redundancy) continue;
    holders = std::move(other_holders);
    surplus_holders.push_back(holder);
  }
  return surplus_holders;
}

std::optional<MachineId> HolderPolicy::SelectHolder(std::span<const MachineId> holders,
                                                    std::span<const MachineId> first_candidates,
                                                    std::span<const MachineId> all_candidates,
                                                    const DiskConditions& disks,
                                                    const MachinePredicate& is_allowed) const {
  std::map<std::pair<int, int>, int> full_disk_counts;
  for (const MachineId machine : disks.full_disks.ToVector())
    ++full_disk_counts[GetFileSystem(machine)];
  std::set<int> unhealthy_hosts;
  for (const MachineId machine : (disks.full_disks | disks.slow_disks).ToVector())
    unhealthy_hosts.insert(GetDomain(kHostLevel, machine));
  enum class Tier : std::uint8_t { kHealthyHost, kFastDisk, kSlowDisk };
  for (const Tier tier : {Tier::kHealthyHost, Tier::kFastDisk, Tier::kSlowDisk}) {
    const auto is_usable = [&](MachineId machine) {
      if (!is_allowed(machine)) return false;
      if (!unhealthy_hosts.contains(GetDomain(kHostLevel, machine))) return true;
      if (disks.full_disks.Contains(machine) ||
          full_disk_counts[GetFileSystem(machine)] >= kMaxFullDiskCount) {
        return false;
      }
      if (disks.slow_disks.Contains(machine)) return tier == Tier::kSlowDisk;
      return tier != Tier::kHealthyHost || machine == all_candidates.front();
    };
    for (const std::span<const MachineId> candidates : {first_candidates, all_candidates}) {
      if (const auto holder = FindCandidate(holders, candidates, is_usable)) return holder;
    }
  }
  return std::nullopt;
}

std::optional<MachineId> HolderPolicy::FindCandidate(std::span<const MachineId> all_holders,
                                                     std::span<const MachineId> candidates,
                                                     const MachinePredicate& is_usable) const {
  const std::vector<MachineId> holders = RemoveExcluded(all_holders);
  const int level = FindDeficientLevel(holders, required_counts_).value_or(kLevelCount - 1);
  for (const MachineId candidate : candidates) {
    const auto conflicts_with = [&](MachineId holder) {
      return GetDomain(level, holder) == GetDomain(level, candidate);
    };
    if (members_.Contains(candidate) && std::ranges::none_of(holders, conflicts_with) &&
        is_usable(candidate)) {
      return candidate;
    }
  }
  return std::nullopt;
}

std::vector<MachineId> HolderPolicy::RemoveExcluded(std::span<const MachineId> holders) const {
  std::vector<MachineId> remaining(holders.begin(), holders.end());
  std::erase_if(remaining, [&](MachineId holder) { return excluded_.Contains(holder); });
  return remaining;
}

bool HolderPolicy::IsFileSystemExcluded(MachineId machine) const {
  return excluded_.Contains(machine) &&
         std::ranges::none_of(members_.ToVector(), [&](MachineId member) {
           return GetFileSystem(member) == GetFileSystem(machine);
         });
}

std::pair<int, int> HolderPolicy::GetFileSystem(MachineId machine) const {
  return {GetDomain(kHostLevel, machine),
          machine < file_system_indexes_.size() ? file_system_indexes_[machine] : 0};
}

int HolderPolicy::GetDomain(int level, MachineId machine) const {
  if (level == kLevelCount - 1) return machine;
  const std::vector<std::uint16_t>& domains =
      level == 0 ? config_.rack_indexes : config_.host_indexes;
  return domains.empty() ? 0 : domains[machine];
}

// Each count stops at the number of copies.
HolderPolicy::DomainCounts HolderPolicy::CountDomains(std::span<const MachineId> machines) const {
  DomainCounts counts{};
  for (int level = 0; level < kLevelCount; ++level) {
    std::array<int, kMaxCopyCount> domains{};
    int& count = counts[level];
    for (const MachineId machine : machines) {
      const int domain = GetDomain(level, machine);
      if (count < config_.copy_count &&
          std::count(domains.begin(), domains.begin() + count, domain) == 0) {
        domains[count++] = domain;
      }
    }
  }
  return counts;
}

std::optional<int> HolderPolicy::FindDeficientLevel(std::span<const MachineId> holders,
                                                    const DomainCounts& expected_counts) const {
  const DomainCounts counts = CountDomains(holders);
  for (int level = 0; level < kLevelCount; ++level) {
    if (counts[level] < expected_counts[level]) return level;
  }
  return std::nullopt;
}

}  // namespace hulmesh
