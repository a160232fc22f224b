#include "topology/copy_holders.h"

#include <fmt/core.h>

#include <algorithm>

namespace hulmesh {
namespace {

constexpr int kMaxBoundaryDistance = 32;
constexpr int kMinSharingMachineCount = 256;
constexpr int kSmallCopyHopCount = 3;

struct Candidate {
  int boundary_distance = 0;
  MachineId machine = kNoMachine;
};

// Returns the mirror image of `rank` in the first failure domain boundary in the direction of
// `port`; on one host, the neighbor. Mirroring is a permutation if all hosts run equal blocks of a
// torus, whereas the nearest machine on another host would be shared by a whole line of ranks.
Candidate FindMirrorImage(const ClusterConfig& config, MachineId rank, int port) {
  const auto get_neighbor = [&](MachineId machine) {
    return config.topology.GetEndpoint(MakeLinkId(machine, port)).machine;
  };
  Candidate candidate{1, get_neighbor(rank)};
  const std::vector<std::uint16_t>& domains = config.GetFailureDomains();
  if (domains.empty()) return candidate;
  while (candidate.machine != kNoMachine && domains[candidate.machine] == domains[rank]) {
    if (candidate.machine == rank || candidate.boundary_distance == kMaxBoundaryDistance) return {};
    candidate = {candidate.boundary_distance + 1, get_neighbor(candidate.machine)};
  }
  for (int hop = 1; hop < candidate.boundary_distance && candidate.machine != kNoMachine; ++hop) {
    candidate.machine = get_neighbor(candidate.machine);
  }
  return candidate;
}

// Returns all machines by ascending distance from `rank`, then by cyclic index offset.
std::vector<MachineId> SortMachinesByDistance(const Topology& topology, MachineId rank) {
  const std::vector<int> hop_counts = ComputeHopCounts(topology, rank);
  std::vector<MachineId> machines(hop_counts.size());
  for (std::size_t offset = 0; offset < machines.size(); ++offset) {
    machines[offset] = static_cast<MachineId>((rank + offset) % machines.size());
  }
  std::ranges::stable_sort(machines, {}, [&](MachineId machine) { return hop_counts[machine]; });
  return machines;
}

// Returns `center` and the machines within kSmallCopyHopCount of it, nearest first.
std::vector<MachineId> ListSurroundings(const Topology& topology, MachineId center) {
  std::vector<MachineId> machines{center};
  std::size_t index = 0;
  for (int hop = 0; hop < kSmallCopyHopCount; ++hop) {
    for (const std::size_t end_index = machines.size(); index < end_index; ++index) {
      for (int port = 0; port < kPortCount; ++port) {
        const MachineId neighbor = topology.GetEndpoint(MakeLinkId(machines[index], port)).machine;
        if (neighbor != kNoMachine && std::ranges::count(machines, neighbor) == 0) {
          machines.push_back(neighbor);
        }
      }
    }
  }
  return machines;
}

}  // namespace

std::vector<MachineId> ListNearbyHolders(const ClusterConfig& config, MachineId rank) {
  std::array<Candidate, kPortCount> candidates;
  for (int port = 0; port < kPortCount; ++port) {
    candidates[port] = FindMirrorImage(config, rank, port);
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::boundary_distance);
  std::vector<MachineId> machines;
  for (const auto& [distance, machine] : candidates) {
    if (machine != kNoMachine && machine != rank && std::ranges::count(machines, machine) == 0) {
      machines.push_back(machine);
    }
  }
  return machines;
}

std::vector<MachineId> ListSmallCopyHolders(const ClusterConfig& config, MachineId rank) {
  const std::vector<std::uint16_t>& hosts = config.host_indexes;
  const auto sharing_count =
      hosts.empty() ? config.GetMachineCount() : std::ranges::count(hosts, hosts[rank]);
  if (sharing_count < kMinSharingMachineCount || config.copy_count == 1) return {};
  MachineSet selected;
  std::vector<int> nearby_counts(config.GetMachineCount());
  // After pass `count`, each machine has that many in its surroundings, or is selected itself.
  for (int count = 1; count <= config.copy_count; ++count) {
    for (int index = 0; index < config.GetMachineCount(); ++index) {
      const auto machine = static_cast<MachineId>(index);
      if (nearby_counts[machine] >= count || selected.Contains(machine)) continue;
      selected.Insert(machine);
      for (const MachineId other : ListSurroundings(config.topology, machine))
        ++nearby_counts[other];
    }
  }
  std::vector<MachineId> holders = ListSurroundings(config.topology, rank);
  std::erase_if(holders, [&](MachineId machine) { return !selected.Contains(machine); });
  return holders;
}

std::vector<MachineId> ListHolderCandidates(const ClusterConfig& config, MachineId rank) {
  std::vector<MachineId> machines = ListNearbyHolders(config, rank);
  machines.insert(machines.begin(), rank);
  const MachineSet listed_machines(machines);
  for (const MachineId machine : SortMachinesByDistance(config.topology, rank)) {
    if (!listed_machines.Contains(machine)) machines.push_back(machine);
  }
  return machines;
}

// The order of the candidates does not depend on `members`, which keeps the lists stable.
std::vector<MachineId> SelectCopyHolders(const ClusterConfig& config, const MachineSet& members,
                                         MachineId rank) {
  const std::size_t holder_count = std::min(config.copy_count, members.GetCount());
  const std::vector<std::uint16_t>& domains = config.GetFailureDomains();
  std::vector<MachineId> holders;
  const auto try_add_holder = [&](MachineId machine, bool needs_distinct_domain) {
    const auto conflicts_with = [&](MachineId holder) {
      return holder == machine ||
             (needs_distinct_domain && !domains.empty() && domains[holder] == domains[machine]);
    };
    if (holders.size() < holder_count && members.Contains(machine) &&
        std::ranges::none_of(holders, conflicts_with)) {
      holders.push_back(machine);
    }
  };
  try_add_holder(rank, true);
  for (const MachineId machine : ListNearbyHolders(config, rank)) try_add_holder(machine, true);
  if (holders.size() == holder_count) return holders;

  const std::vector<MachineId> machines = ListHolderCandidates(config, rank);
  for (const MachineId machine : machines) try_add_holder(machine, true);
  for (const MachineId machine : machines) try_add_holder(machine, false);
  return holders;
}

std::optional<std::string> DescribeMissingSecondMachine(const ClusterConfig& config,
                                                        const MachineSet& members) {
  if (config.copy_count == 1 || config.GetMachineCount() == 1 || members.GetCount() != 1)
    return std::nullopt;
  return fmt::format(
      "1 of {} machines is left, and --copies={} needs a second one to store the results",
      config.GetMachineCount(), config.copy_count);
}

std::optional<std::string> DescribeMissingFailureDomain(const ClusterConfig& config,
                                                        const MachineSet& members,
                                                        const MachineSet& out_of_service) {
  const MachineSet in_service = MachineSet::MakeFull(config.GetMachineCount()) - out_of_service;
  if (config.copy_count == 1 || in_service.IsSubsetOf(members)) return std::nullopt;
  for (const auto* domains : {&config.rack_indexes, &config.host_indexes}) {
    const auto spans_two_domains = [&](const MachineSet& machines) {
      const std::vector<MachineId> list = machines.ToVector();
      return std::ranges::any_of(
          list, [&](MachineId machine) { return domains->at(machine) != domains->at(list[0]); });
    };
    if (domains->empty() || spans_two_domains(in_service & members) ||
        !spans_two_domains(in_service)) {
      continue;
    }
    const char* domain = domains == &config.rack_indexes ? "rack" : "host";
    return fmt::format(
        "--copies={0} needs a second {1} to store the results; start its machines, or accept a "
        "single {1} with `hulmesh drain` of the dead machines {2}",
        config.copy_count, domain, (in_service - members).ToString());
  }
  return std::nullopt;
}

}  // namespace hulmesh
