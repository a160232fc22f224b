#pragma once

#include <optional>
#include <stop_token>

#include "placer/layer_demand.h"
#include "placer/machine_graph.h"
#include "protocol/demand_messages.h"
#include "topology/redundancy_rule.h"

// Computes new hosts for one layer of a running cluster. These functions take up to seconds.
namespace hulmesh {

// Where experts may go.
struct HostConstraints {
  MachineSet available_hosts;  // The members that can serve experts now.
  // Per machine: the experts that it can hold in one layer. With 0, it keeps those that it has.
  std::vector<int> slot_limits;
  int slot_count = 0;
  RedundancyRule redundancy;  // Of `available_hosts`.
  int max_move_count = INT_MAX;
  std::vector<double> row_costs;  // As in LayerDemand.
};

// In descending order of urgency.
enum class SearchEffort : std::uint8_t {
  kReplicaCounts,  // Takes milliseconds, and relieves a hot expert.
  kFull,           // Also shortens the trees.
};

struct LayerProposal {
  HostLists hosts;
  int move_count = 0;
  // PredictBusiestLinkBytes, on tokens that the search has not seen.
  double bytes_before = 0;
  double bytes_after = 0;

  [[nodiscard]] double GetGain() const { return 1 - bytes_after / bytes_before; }
  // Returns the gain, less the cost of the moves.
  [[nodiscard]] double GetNetGain() const;
  [[nodiscard]] bool IsWorthwhile() const { return GetNetGain() > 0; }
};

// Returns, per expert, the fraction of the tokens that pick it.
[[nodiscard]] std::vector<double> ComputePickRates(const DemandStatistics& statistics);

// Returns the hosts among `constraints.available_hosts` of each expert, with new ones for an expert
// that has too few, and without redundant replicas above `constraints.slot_count`. If there is no
// room, an expert without any keeps its hosts. `pick_counts` may be empty. `failing_hosts` are as
// in RepairHosts.
[[nodiscard]] HostLists ReplaceLostHosts(const MachineGraph& graph, const HostLists& hosts,
                                         const std::vector<double>& pick_counts,
                                         const HostConstraints& constraints,
                                         const HostLists& failing_hosts);

// Searches for better hosts than `hosts`. Returns std::nullopt if `statistics` have no samples, an
// expert has no available host, or the search was stopped.
[[nodiscard]] std::optional<LayerProposal> ProposeHosts(
    const ClusterConfig& config, const MachineGraph& graph, const HostLists& hosts,
    const DemandStatistics& statistics, const HostConstraints& constraints, SearchEffort effort,
    std::uint64_t seed, const std::stop_token& stop = {});

// Returns one row per layer, as long as the longest needs.
[[nodiscard]] PlacementRows MakePlacementRows(std::span<const HostLists> layers, int machine_count);
// Returns the shortest row with the same experts on each machine.
[[nodiscard]] std::vector<ExpertId> RemoveEmptySlots(std::span<const ExpertId> row,
                                                     int machine_count);

}  // namespace hulmesh
