#pragma once

#include "topology/placement.h"

namespace hulmesh {

// One layer's HostLists in about 4 bytes an expert instead of 56.
class PackedHosts {
 public:
  PackedHosts() = default;
  explicit PackedHosts(const HostLists& hosts) : expert_count_(hosts.size()) {
    for (const std::vector<MachineId>& list : hosts) {
      machines_.insert(machines_.end(), list.begin(), list.end());
      machines_.push_back(kNoMachine);
    }
    machines_.shrink_to_fit();
  }

  [[nodiscard]] HostLists Unpack() const {
    HostLists hosts(expert_count_);
    std::size_t expert = 0;
    for (const MachineId machine : machines_) {
      if (machine == kNoMachine) {
        ++expert;
      } else {
        hosts[expert].push_back(machine);
      }
    }
    return hosts;
  }

 private:
  std::size_t expert_count_ = 0;
  std::vector<MachineId> machines_;  // kNoMachine ends each expert's list.
};

}  // namespace hulmesh
