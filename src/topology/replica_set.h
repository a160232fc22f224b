#pragma once

#include <algorithm>
#include <compare>
#include <vector>

#include "base/serialization.h"
#include "topology/placement.h"

namespace hulmesh {

struct LayerExpert {
  std::uint16_t layer = 0;
  ExpertId expert = 0;
  HULMESH_FIELDS(layer, expert)
  auto operator<=>(const LayerExpert&) const = default;
};

struct Replica {
  std::uint16_t layer = 0;
  ExpertId expert = 0;
  MachineId machine = 0;
  HULMESH_FIELDS(layer, expert, machine)
  auto operator<=>(const Replica&) const = default;

  [[nodiscard]] bool IsIn(const Placement& placement) const {
    return std::ranges::binary_search(placement.GetHosts(layer, expert), machine);
  }
};

// Pairs of a layer's expert and a machine, whether or not a placement has them.
struct ReplicaSet {
  std::vector<Replica> replicas;  // Ascending.
  HULMESH_FIELDS(replicas)
  bool operator==(const ReplicaSet&) const = default;

  [[nodiscard]] bool IsEmpty() const { return replicas.empty(); }
  [[nodiscard]] bool Contains(const Replica& replica) const {
    return std::ranges::binary_search(replicas, replica);
  }
  // Returns the machines of each expert of `layer`. The lists end with the last expert that has
  // one.
  [[nodiscard]] HostLists ListHosts(int layer) const;
};

struct ClusterConfig;

// Returns the number of rows of `config.placement`, or of all layers if `replicas` may make them
// differ.
[[nodiscard]] int CountDistinctLayers(const ClusterConfig& config, const ReplicaSet& replicas);

// Returns `hosts` without those that `removed` lists for the same expert. `removed` may be shorter.
[[nodiscard]] HostLists RemoveReplicas(HostLists hosts, const HostLists& removed);

}  // namespace hulmesh
