#pragma once

#include <vector>

#include "control/registry/registry.h"
#include "topology/host_group.h"

namespace hulmesh {

struct ModelHosts {
  HostGroup group;  // Its serving hosts have an attached worker.
  bool has_running_job = false;
  bool has_all_experts = false;     // On the group's machines, dead ones included.
  bool has_mismatched_job = false;  // A job's latest step has failed with kModelMismatch.
};

// Returns the models that jobs depend on: those with an attached worker and a running job, and
// those with an undrained worker and a replica of every expert, with which a job can start.
// Returns none unless the attached workers have several models.
[[nodiscard]] std::vector<ModelHosts> ListRequiredModels(const Registry& registry);

// Returns the models without an attached worker whose machines have a replica of every expert.
[[nodiscard]] std::vector<HostGroup> ListDetachedModels(const Registry& registry);

// True if a running job names a model, and only other models have attached workers.
[[nodiscard]] bool HasJobWithoutWorkers(const Registry& registry);

// Returns the machines with an attached worker of a required model, or of any model if none is
// required.
[[nodiscard]] MachineSet FindAttachedHosts(const Registry& registry);

}  // namespace hulmesh
