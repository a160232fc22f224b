#pragma once

#include "base/machine_set.h"
#include "base/serialization.h"

namespace hulmesh {

// The only machines whose replicas some job can use: the workers of its model, or the ranks of a
// two-call job. An expert with a host in a group must keep one there.
struct HostGroup {
  MachineSet machines;             // Includes those that have died, or whose client has left.
  MachineSet serving_hosts;        // A subset of `machines`.
  bool needs_all_experts = false;  // Also those without a replica on `machines`.
  HULMESH_FIELDS(machines, serving_hosts, needs_all_experts)
  bool operator==(const HostGroup&) const = default;
};

}  // namespace hulmesh
