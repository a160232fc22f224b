#include "placer/machine_graph.h"

namespace hulmesh {

MachineGraph::MachineGraph(const Topology& topology, const MachineSet& members)
    : members_(members.ToVector()),
      neighbors_(topology.GetMachineCount()),
      row_length_((neighbors_.size() + 63) / 64 * 64),
      distances_(neighbors_.size() * row_length_, kMaxDistance) {
  for (const MachineId machine : members_) {
    for (int port = 0; port < kPortCount; ++port) {
      const MachineId neighbor = topology.GetEndpoint(MakeLinkId(machine, port)).machine;
      if (!members.Contains(neighbor)) continue;
      neighbors_[machine].push_back(neighbor);
      ++link_count_;
    }
  }
  for (const MachineId source : members_) {
    std::uint8_t* distances = &distances_[source * row_length_];
    distances[source] = 0;
    std::vector<MachineId> queue = {source};
    for (std::size_t head = 0; head < queue.size(); ++head) {
      const int distance = distances[queue[head]] + 1;
      for (const MachineId neighbor : neighbors_[queue[head]]) {
        if (distance >= distances[neighbor]) continue;
        distances[neighbor] = static_cast<std::uint8_t>(distance);
        queue.push_back(neighbor);
      }
    }
  }
}

}  // namespace hulmesh
