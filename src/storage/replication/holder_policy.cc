#include "storage/replication/holder_policy.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <tuple>

#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

constexpr int kHostLevel = 1;
// Of one host. A longer search would mostly delay the refusal.
constexpr int kMaxFullDiskCount = 8;
// Of one rack's crash. With racks that alternate, each result would need a copy on each host.
constexpr std::size_t kMaxRackPartCount = 2;
// Of one SelectHolder call, whose search is exponential in `copy_count`. Additional holders cover
// the remaining parts.
constexpr int kMaxFailedAttemptCount = 256;

bool HasCopy(const MachineSet& part, std::span<const MachineId> holders) {
  return std::ranges::any_of(holders, [&](MachineId holder) { return part.Contains(holder); });
}

// Returns a lower bound for the number of holders with which each of `parts` has one.
int CountDisjointParts(std::span<const MachineSet> parts) {
  MachineSet machines;
  int part_count = 0;
  for (const MachineSet& part : parts) {
    if (!(part & machines).IsEmpty()) continue;
    machines = machines | part;
    ++part_count;
  }
  return part_count;
}

std::vector<MachineSet> ListPartsAfterAnyCrash(const ClusterConfig& config,
                                               const MachineSet& members,
                                               const LinkPredicate& is_down) {
  std::vector<MachineSet> parts = ListContinuingParts(config.topology, members, is_down);
  std::ranges::move(
      ListPartsAfterGroupCrashes(config.topology, members, is_down, config.host_indexes),
      std::back_inserter(parts));
  std::vector<MachineSet> rack_parts = ListPartsAfterGroupCrashes(
      config.topology, members, is_down, config.rack_indexes, kMaxRackPartCount);
  // Otherwise each result would need a copy in each part, also without any fault.
  if (CountDisjointParts(rack_parts) <= config.copy_count) {
    std::ranges::move(rack_parts, std::back_inserter(parts));
  }
  return parts;
}

}  // namespace

HolderPolicy::HolderPolicy(const ClusterConfig& config)
    : config_(config),
      configured_counts_(CountDomains(MachineSet::MakeFull(config.GetMachineCount()).ToVector())),
      has_articulation_point_(
          !ListContinuingParts(config.topology, MachineSet::MakeFull(config.GetMachineCount()))
               .empty()) {}

void HolderPolicy::SetMembers(const MachineSet& members, const MachineSet& drained,
                              const LinkPredicate& is_down) {
  excluded_ = (members - drained).GetCount() >= config_.copy_count ? drained : MachineSet();
  members_ = members - excluded_;
  required_counts_ = CountDomains(members_.ToVector());
  if (config_.copy_count == 1) return;
  continuing_parts_ = ListPartsAfterAnyCrash(config_, members, is_down);
  required_part_count_ = CountPartsWithCopy(members_.ToVector());
}

bool HolderPolicy::IsFullyReplicated(std::span<const MachineId> holders) const {
  return !FindDeficientLevel(holders, configured_counts_);
}

bool HolderPolicy::IsSufficient(std::span<const MachineId> all_holders) const {
  return !FindDeficientLevel(RemoveExcluded(all_holders), required_counts_);
}

bool HolderPolicy::LacksCrashDomain(std::span<const MachineId> holders) const {
  return CountPartsWithCopy(RemoveExcluded(holders)) < required_part_count_;
}

bool HolderPolicy::AddsCrashDomain(std::span<const MachineId> holders, MachineId machine) const {
  std::vector<MachineId> machines = RemoveExcluded(holders);
  const int previous_count = CountPartsWithCopy(machines);
  machines.push_back(machine);
  return CountPartsWithCopy(machines) > previous_count;
}

std::optional<MachineId> HolderPolicy::SelectHolder(std::span<const MachineId> holders,
                                                    std::span<const MachineId> first_candidates,
                                                    std::span<const MachineId> all_candidates,
                                                    const DiskConditions& disks,
                                                    bool accepts_slow_disk) const {
  // A crash domain that exists only during a fault waits for a fast disk.
  const bool prefers_crash_domain = accepts_slow_disk && has_articulation_point_;
  if (IsSufficient(holders)) accepts_slow_disk = prefers_crash_domain;
  const std::vector<MachineId> undrained = RemoveExcluded(holders);
  std::vector<MachineId> planned_holders;
  int failed_attempt_count = 0;
  std::vector<const MachineSet*> parts;  // Those with one of `planned_holders`.
  for (const MachineSet& part : continuing_parts_) {
    parts.push_back(&part);
    const auto is_in_part = [&](MachineId machine) { return part.Contains(machine); };
    const auto update_plan = [&](bool uses_slow_disk) {
      if (!SelectByDisks({}, {}, all_candidates, disks, uses_slow_disk, is_in_part)) return false;
      std::vector<MachineId> machines =
          CompleteHolders(undrained, parts, first_candidates, all_candidates, disks, uses_slow_disk,
                          failed_attempt_count);
      if (machines.empty()) return false;
      planned_holders = std::move(machines);
      return true;
    };
    const bool has_copy = HasCopy(part, undrained) || HasCopy(part, planned_holders) ||
                          update_plan(false) || (prefers_crash_domain && update_plan(true));
    if (!has_copy) parts.pop_back();
  }
  if (!planned_holders.empty()) return planned_holders[undrained.size()];
  return SelectByDisks(holders, first_candidates, all_candidates, disks, accepts_slow_disk,
                       [](MachineId) { return true; });
}

std::vector<MachineId> HolderPolicy::ExtractSurplusHolders(MachineId rank,
                                                           std::vector<MachineId>& holders) const {
  if (std::ssize(holders) <= config_.copy_count) return {};
  // A drained holder still protects a result, but is about to leave.
  const auto measure_redundancy = [&](std::span<const MachineId> machines) {
    const std::vector<MachineId> undrained = RemoveExcluded(machines);
    return std::tuple(CountDomains(machines), CountPartsWithCopy(machines), CountDomains(undrained),
                      CountPartsWithCopy(undrained));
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

std::vector<MachineId> HolderPolicy::CompleteHolders(
    const std::vector<MachineId>& holders, std::span<const MachineSet* const> parts,
    std::span<const MachineId> first_candidates, std::span<const MachineId> all_candidates,
    const DiskConditions& disks, bool accepts_slow_disk, int& failed_attempt_count) const {
  const bool is_last_holder = std::ssize(holders) + 1 >= config_.copy_count;
  MachineSet allowed_machines = members_;
  for (const MachineSet* part : parts) {
    if (!is_last_holder || HasCopy(*part, holders)) continue;
    allowed_machines = allowed_machines & *part;
    if (allowed_machines.IsEmpty()) return {};
  }
  const auto complete_with = [&](MachineId machine) {
    std::vector<MachineId> machines = holders;
    machines.push_back(machine);
    if (is_last_holder) return machines;
    return CompleteHolders(machines, parts, first_candidates, all_candidates, disks,
                           accepts_slow_disk, failed_attempt_count);
  };
  // Machines in the same parts differ only in their failure domains, of which the other holders
  // occupy fewer than `copy_count`. That bounds the attempts.
  const int level = required_counts_[0] < config_.copy_count ? kHostLevel : 0;
  std::map<std::vector<int>, std::set<int>> failed_domains;
  const auto is_allowed = [&](MachineId machine) {
    if (!allowed_machines.Contains(machine)) return false;
    if (is_last_holder) return true;
    if (failed_attempt_count >= kMaxFailedAttemptCount) return false;
    std::vector<int> key{level == kHostLevel ? GetDomain(0, machine) : 0};
    for (const MachineSet* part : parts) key.push_back(part->Contains(machine) ? 1 : 0);
    std::set<int>& domains = failed_domains[key];
    const int domain = GetDomain(level, machine);
    if (domains.contains(domain) || std::ssize(domains) == config_.copy_count) return false;
    if (!complete_with(machine).empty()) return true;
    ++failed_attempt_count;
    domains.insert(domain);
    return false;
  };
  const std::optional<MachineId> holder = SelectByDisks(holders, first_candidates, all_candidates,
                                                        disks, accepts_slow_disk, is_allowed);
  return holder ? complete_with(*holder) : std::vector<MachineId>();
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

int HolderPolicy::CountPartsWithCopy(std::span<const MachineId> holders) const {
  return static_cast<int>(std::ranges::count_if(
      continuing_parts_, [&](const MachineSet& part) { return HasCopy(part, holders); }));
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
