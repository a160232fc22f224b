#include "replication/holder_policy.h"

#include <algorithm>

namespace hulmesh {

HolderPolicy::HolderPolicy(const ClusterConfig& config)
    : config_(config),
      configured_domain_count_(
          CountDomains(MachineSet::MakeFull(config.GetMachineCount()).ToVector())) {}

void HolderPolicy::SetMembers(const MachineSet& members, const MachineSet& drained) {
  excluded_ = (members - drained).GetCount() >= config_.copy_count ? drained : MachineSet();
  members_ = members - excluded_;
  required_holder_count_ = std::min(config_.copy_count, members_.GetCount());
  required_domain_count_ = CountDomains(members_.ToVector());
}

bool HolderPolicy::IsFullyReplicated(std::span<const MachineId> holders) const {
  return std::ssize(holders) >= std::min(config_.copy_count, config_.GetMachineCount()) &&
         CountDomains(holders) >= configured_domain_count_;
}

bool HolderPolicy::IsSufficient(std::span<const MachineId> all_holders) const {
  const std::vector<MachineId> holders = RemoveExcluded(all_holders);
  return std::ssize(holders) >= required_holder_count_ &&
         CountDomains(holders) >= required_domain_count_;
}

std::optional<MachineId> HolderPolicy::SelectHolder(
    std::span<const MachineId> all_holders, std::span<const MachineId> candidates,
    const std::function<bool(MachineId)>& is_usable) const {
  const std::vector<MachineId> holders = RemoveExcluded(all_holders);
  const bool needs_domain = CountDomains(holders) < required_domain_count_;
  for (const MachineId candidate : candidates) {
    const auto conflicts_with = [&](MachineId holder) {
      return needs_domain ? GetDomain(holder) == GetDomain(candidate) : holder == candidate;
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

int HolderPolicy::GetDomain(MachineId machine) const {
  return config_.host_indexes.empty() ? machine : config_.host_indexes[machine];
}

// Stops at the number of copies.
int HolderPolicy::CountDomains(std::span<const MachineId> machines) const {
  std::array<int, kMaxCopyCount> domains{};
  int count = 0;
  for (const MachineId machine : machines) {
    if (count == config_.copy_count) break;
    const int domain = GetDomain(machine);
    if (std::count(domains.begin(), domains.begin() + count, domain) == 0)
      domains[count++] = domain;
  }
  return count;
}

}  // namespace hulmesh
