#include "replication/holder_policy.h"

#include <algorithm>

namespace hulmesh {

HolderPolicy::HolderPolicy(const ClusterConfig& config)
    : config_(config),
      configured_counts_(CountDomains(MachineSet::MakeFull(config.GetMachineCount()).ToVector())) {}

void HolderPolicy::SetMembers(const MachineSet& members, const MachineSet& drained) {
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

std::optional<MachineId> HolderPolicy::SelectHolder(
    std::span<const MachineId> all_holders, std::span<const MachineId> candidates,
    const std::function<bool(MachineId)>& is_usable) const {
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
