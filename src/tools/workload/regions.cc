#include "tools/workload/regions.h"

namespace hulmesh {

std::vector<MachineSet> DrawRegions(const Topology& topology, int count, Random& random) {
  const int machine_count = topology.GetMachineCount();
  std::vector<std::pair<int, int>> strides_and_sizes;
  int next_stride = 1;
  for (const int size : topology.GetShape()) {
    if (size > 1) strides_and_sizes.emplace_back(next_stride, size);
    next_stride *= size;
  }
  if (strides_and_sizes.empty()) strides_and_sizes.emplace_back(1, machine_count);
  const auto [stride, size] = strides_and_sizes[random.DrawIndex(strides_and_sizes.size())];
  const int offset = static_cast<int>(random.DrawIndex(size));
  std::vector<MachineSet> regions(count);
  for (int machine = 0; machine < machine_count; ++machine) {
    regions[(machine / stride + offset) % size * count / size].Insert(machine);
  }
  return regions;
}

}  // namespace hulmesh
