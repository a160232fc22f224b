#pragma once

#include <vector>

#include "protocol/job_entries.h"

namespace hulmesh {

// The client that serves, or last served, the experts of one machine.
struct WorkerRecord {
  ClientDescription client;  // Its id is 0 if there never was one.
  bool is_attached = false;
  std::uint32_t attach_count = 0;   // Of all clients, repeated ones included.
  LogPosition attach_position = 0;  // Of this client's first attachment.
  // The position at which the last owner with other weights left: one with another model id or, if
  // there is none, another client. A job that started before it has not accepted this owner.
  LogPosition change_position = 0;
  LogPosition detach_position = 0;
  HULMESH_FIELDS(client, is_attached, attach_count, attach_position, change_position,
                 detach_position)
};

// The owners of all machines' experts, as a function of the log.
class WorkerTable {
 public:
  [[nodiscard]] const WorkerRecord& GetWorker(MachineId machine) const;
  [[nodiscard]] MachineSet GetAttachedMachines() const;
  // Returns the machines that have, or have had, a worker.
  [[nodiscard]] MachineSet GetAssignedMachines() const;
  // Workers without a model id count as one model, so none may serve beside a worker that was there
  // before its predecessor left. Returns the attached ones that `client` would violate this with if
  // it got `machines`, as either of the two.
  [[nodiscard]] MachineSet FindConflictingWorkers(const ClientDescription& client,
                                                  const MachineSet& machines) const;

  void AttachWorker(const ClientDescription& client, const MachineSet& machines,
                    LogPosition position);
  void DetachWorkers(const MachineSet& machines, LogPosition position);

 private:
  std::vector<WorkerRecord> workers_;  // Per machine; grows on demand.

 public:
  HULMESH_FIELDS(workers_)
};

}  // namespace hulmesh
