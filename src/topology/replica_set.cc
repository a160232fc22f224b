#include "topology/replica_set.h"

#include "topology/cluster_config.h"

namespace hulmesh {

HostLists ReplicaSet::ListHosts(int layer) const {
  HostLists hosts;
  for (auto replica = std::ranges::lower_bound(replicas, layer, {}, &Replica::layer);
       replica != replicas.end() && replica->layer == layer; ++replica) {
    hosts.resize(replica->expert + 1);
    hosts.back().push_back(replica->machine);
  }
  return hosts;
}

int CountDistinctLayers(const ClusterConfig& config, const ReplicaSet& replicas) {
  return replicas.IsEmpty() ? static_cast<int>(config.placement.size()) : config.layer_count;
}

HostLists RemoveReplicas(HostLists hosts, const HostLists& removed) {
  for (std::size_t expert = 0; expert < std::min(hosts.size(), removed.size()); ++expert) {
    for (const MachineId host : removed[expert]) std::erase(hosts[expert], host);
  }
  return hosts;
}

}  // namespace hulmesh
