#pragma once

#include <array>
#include <span>
#include <vector>

#include "routing/link_graph.h"

namespace hulmesh {

// Path costs are integers. One hop on an idle, healthy link costs kHopCost.
using Cost = std::int16_t;
inline constexpr int kHopCost = 32;
inline constexpr int kMaxLinkCost = 4000;
inline constexpr int kUnreachedCost = 24000;

// Factors on costs are in fixed point.
inline constexpr unsigned kNoiseFractionBits = 12;

// Sets each of `results` to its cost times the sum of its `noise` and `turns`, within [1,
// max_cost]. Takes a sixteenth off each of `turns`. All arrays have the size of `costs`.
void PerturbCosts(std::span<const Cost> costs, const std::uint16_t* noise, std::uint16_t* turns,
                  Cost max_cost, Cost* results);

// The cost from each machine to the nearest destination of each of 32 columns. A machine's
// distances are one cache line, so the table of 512 machines is computed within the L1 cache.
class DistanceTable {
 public:
  static constexpr int kColumnCount = 32;
  struct alignas(kColumnCount * sizeof(Cost)) Row {
    std::array<Cost, kColumnCount> distances;
  };

  // Removes all destinations.
  void Reset(int machine_count);
  void AddDestination(int column, MachineId machine) { rows_[machine].distances[column] = 0; }
  // Computes the distances on `link_costs`, which are in [1, kMaxLinkCost]. They may exceed the
  // exact ones by a multiple of `tolerance`, and stop at kUnreachedCost. A machine with a distance
  // in between has a neighbor with a smaller one.
  void ComputeDistances(const LinkGraph& graph, std::span<const Cost> link_costs, Cost tolerance);
  [[nodiscard]] const Cost* GetDistances(MachineId machine) const {
    return rows_[machine].distances.data();
  }

 private:
  std::vector<Row> rows_;
};

}  // namespace hulmesh
