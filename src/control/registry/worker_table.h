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
  LogPosition unused_position = 0;  // Keeps the stored encoding.
  LogPosition detach_position = 0;
  HULMESH_FIELDS(client, is_attached, attach_count, attach_position, unused_position,
                 detach_position)
};

// The owners of all machines' experts, as a function of the log.
class WorkerTable {
 public:
  [[nodiscard]] const WorkerRecord& GetWorker(MachineId machine) const;
  [[nodiscard]] MachineSet GetAttachedMachines() const;
  // Returns the machines that have, or have had, a worker.
  [[nodiscard]] MachineSet GetAssignedMachines() const;

  void AttachWorker(const ClientDescription& client, const MachineSet& machines,
                    LogPosition position);
  void DetachWorkers(const MachineSet& machines, LogPosition position);

 private:
  std::vector<WorkerRecord> workers_;  // Per machine; grows on demand.

 public:
  HULMESH_FIELDS(workers_)
};

}  // namespace hulmesh
