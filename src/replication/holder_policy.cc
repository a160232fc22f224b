#include "replication/holder_policy.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

constexpr int kHostLevel = 1;
// Of one host. A longer search would mostly delay the refusal.
constexpr int kMaxFullDiskCount = 8;

}  // namespace

HolderPolicy::HolderPolicy(const ClusterConfig& config)
    : config_(config),
      configured_counts_(CountDomains(MachineSet::MakeFull(config.GetMachineCount()).ToVector())),
      has_articulation_point_(
          !FindCrashDomains(config.topology, MachineSet::MakeFull(config.GetMachineCount()))
               .empty()) {}

void HolderPolicy::SetMembers(const MachineSet& members, const MachineSet& drained,
                              const LinkPredicate& is_down) {
  excluded_ = (members - drained).GetCount() >= config_.copy_count ? drained : MachineSet();
  members_ = members - excluded_;
  required_counts_ = CountDomains(members_.ToVector());
  crash_domains_.fill(FindCrashDomains(config_.topology, members, is_down));
  for (const auto* group_indexes : {&config_.host_indexes, &config_.rack_indexes}) {
    crash_domains_[0] = AddGroupCrashes(config_.topology, members, is_down, *group_indexes,
                                        std::move(crash_domains_[0]));
  }
  crash_domain_counts_ = CountCrashDomains(members_.ToVector());
}

bool HolderPolicy::IsFullyReplicated(std::span<const MachineId> holders) const {
  return !FindDeficientLevel(holders, configured_counts_);
}

bool HolderPolicy::IsSufficient(std::span<const MachineId> all_holders) const {
  return !FindDeficientLevel(RemoveExcluded(all_holders), required_counts_);
}

bool HolderPolicy::LacksCrashDomain(std::span<const MachineId> holders) const {
  const CrashDomainCounts counts = CountCrashDomains(RemoveExcluded(holders));
  for (int level = 0; level < kCrashLevelCount; ++level) {
    if (crash_domain_counts_[level] > 1 && counts[level] < 2) return true;
  }
  return false;
}

bool HolderPolicy::AddsCrashDomain(std::span<const MachineId> holders, MachineId machine) const {
  std::vector<MachineId> machines = RemoveExcluded(holders);
  const CrashDomainCounts previous_counts = CountCrashDomains(machines);
  machines.push_back(machine);
  return CountCrashDomains(machines) != previous_counts;
}

std::optional<MachineId> HolderPolicy::SelectHolder(std::span<const MachineId> holders,
                                                    std::span<const MachineId> first_candidates,
                                                    std::span<const MachineId> all_candidates,
                                                    const DiskConditions& disks,
                                                    bool accepts_slow_disk) const {
  // A crash domain that exists only during a fault waits for a fast disk.
  const bool prefers_crash_domain = accepts_slow_disk && has_articulation_point_;
  if (IsSufficient(holders)) accepts_slow_disk = prefers_crash_domain;
  // The first holder must leave a second one that differs in both its host and its crash domain.
  for (const bool needs_partner : {true, false}) {
    if (config_.copy_count == 1 || (needs_partner && !holders.empty())) continue;
    for (const std::vector<MachineId>& crash_domains : crash_domains_) {
      if (crash_domains.empty()) continue;
      std::set<MachineId> domains{kNoMachine};
      for (const MachineId holder : RemoveExcluded(holders)) domains.insert(crash_domains[holder]);
      const auto is_in_new_domain = [&](MachineId machine) {
        return domains.size() > 2 || !domains.contains(crash_domains[machine]);
      };
      const auto is_allowed = [&](MachineId machine) {
        const auto is_apart = [&](MachineId other) {
          return is_in_new_domain(other) && crash_domains[other] != crash_domains[machine];
        };
        return is_in_new_domain(machine) &&
               (!needs_partner || FindCandidate({&machine, 1}, all_candidates, is_apart));
      };
      // Only the crash of a machine is a reason to wait for a slow disk.
      if (const auto holder = SelectByDisks(
              holders, first_candidates, all_candidates, disks,
              prefers_crash_domain && &crash_domains == &crash_domains_.back(), is_allowed)) {
        return holder;
      }
    }
  }
  return SelectByDisks(holders, first_candidates, all_candidates, disks, accepts_slow_disk,
                       [](MachineId) { return true; });
}

std::vector<MachineId> HolderPolicy::ExtractSurplusHolders(MachineId rank,
                                                           std::vector<MachineId>& holders) const {
  if (std::ssize(holders) <= config_.copy_count) return {};
  // A drained holder still protects a result, but is about to leave.
  const auto measure_redundancy = [&](std::span<const MachineId> machines) {
    const std::vector<MachineId> undrained = RemoveExcluded(machines);
    return std::tuple(CountDomains(machines), CountCrashDomains(machines), CountDomains(undrained),
                      CountCrashDomains(undrained));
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

std::optional<MachineId> HolderPolicy::SelectByDisks(
    std::span<const MachineId> holders, std::span<const MachineId> first_candidates,
    std::span<const MachineId> all_candidates, const DiskConditions& disks, bool accepts_slow_disk,
    const std::function<bool(MachineId)>& is_allowed) const {
  std::map<int, int> full_disk_counts;  // For each host with a full or slow disk.
  for (const MachineId machine : disks.full_disks.ToVector()) {
    ++full_disk_counts[GetDomain(kHostLevel, machine)];
  }
  for (const MachineId machine : disks.slow_disks) {
    full_disk_counts.try_emplace(GetDomain(kHostLevel, machine));
  }
  enum class Tier : std::uint8_t { kHealthyHost, kFastDisk, kSlowDisk };
  for (const Tier tier : {Tier::kHealthyHost, Tier::kFastDisk, Tier::kSlowDisk}) {
    if (tier == Tier::kSlowDisk && !accepts_slow_disk) break;
    const auto is_usable = [&](MachineId machine) {
      if (!is_allowed(machine)) return false;
      const auto host = full_disk_counts.find(GetDomain(kHostLevel, machine));
      if (host == full_disk_counts.end()) return true;
      if (host->second >= kMaxFullDiskCount || disks.full_disks.Contains(machine)) return false;
      if (std::ranges::count(disks.slow_disks, machine) > 0) return tier == Tier::kSlowDisk;
      return tier != Tier::kHealthyHost || machine == all_candidates.front();
    };
    for (const std::span<const MachineId> candidates : {first_candidates, all_candidates}) {
      if (const auto holder = FindCandidate(holders, candidates, is_usable)) return holder;
    }
  }
  return std::nullopt;
}

std::optional<MachineId> HolderPolicy::FindCandidate(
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

HolderPolicy::CrashDomainCounts HolderPolicy::CountCrashDomains(
    std::span<const MachineId> machines) const {
  CrashDomainCounts counts{};
  for (int level = 0; level < kCrashLevelCount; ++level) {
    if (crash_domains_[level].empty()) continue;
    std::set<MachineId> domains;
    for (const MachineId machine : machines) domains.insert(crash_domains_[level][machine]);
    domains.erase(kNoMachine);
    counts[level] = std::min(static_cast<int>(domains.size()), config_.copy_count);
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
