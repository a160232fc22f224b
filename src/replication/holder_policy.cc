#include "replication/holder_policy.h"

#include <algorithm>

namespace hulmesh {

HolderPolicy::HolderPolicy(const ClusterConfig& config)
    : config_(config),
      configured_domain_count_(
          CountDomains(MachineSet::MakeFull(config.GetMachineCount()).ToVector())) {}

void HolderPolicy::SetMembers(const MachineSet& members) {
  members_ = members;
  required_holder_count_ = std::min(config_.copy_count, members.GetCount());
  required_domain_count_ = CountDomains(members.ToVector());
}

bool HolderPolicy::IsFullyReplicated(std::span<const MachineId> holders) const {
  return std::ssize(holders) >= std::min(config_.copy_count, config_.GetMachineCount()) &&
         CountDomains(holders) >= configured_domain_count_;
}

bool HolderPolicy::IsSufficient(std::span<const MachineId> holders) const {
  return std::ssize(holders) >= required_holder_count_ &&
         CountDomains(holders) >= required_domain_count_;
}

std::optional<MachineId> HolderPolicy::SelectHolder(
    std::span<const MachineId> holders, std::span<const MachineId> candidates,
    const std::function<bool(MachineId)>& is_usable) const {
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
