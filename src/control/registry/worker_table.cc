#include "control/registry/worker_table.h"

namespace hulmesh {

const WorkerRecord& WorkerTable::GetWorker(MachineId machine) const {
  static const WorkerRecord kNoWorker;
  return machine < workers_.size() ? workers_[machine] : kNoWorker;
}

MachineSet WorkerTable::GetAttachedMachines() const {
  MachineSet machines;
  for (std::size_t machine = 0; machine < workers_.size(); ++machine) {
    if (workers_[machine].is_attached) machines.Insert(machine);
  }
  return machines;
}

MachineSet WorkerTable::GetAssignedMachines() const {
  MachineSet machines;
  for (std::size_t machine = 0; machine < workers_.size(); ++machine) {
    if (workers_[machine].client.id != 0) machines.Insert(machine);
  }
  return machines;
}

void WorkerTable::AttachWorker(const ClientDescription& client, const MachineSet& machines,
                               LogPosition position) {
  for (const MachineId machine : machines.ToVector()) {
    if (machine >= workers_.size()) workers_.resize(machine + 1);
    WorkerRecord& worker = workers_[machine];
    if (worker.client.id != client.id) {
      if (worker.is_attached) worker.detach_position = position;
      worker.client = client;
      worker.attach_position = position;
    }
    worker.is_attached = true;
    ++worker.attach_count;
  }
  for (WorkerRecord& worker : workers_) {
    // The client may have changed its model id, which holds for its absent ranks too.
    if (worker.client.id == client.id) worker.client.model_id = client.model_id;
  }
}

void WorkerTable::DetachWorkers(const MachineSet& machines, LogPosition position) {
  for (const MachineId machine : (machines & GetAttachedMachines()).ToVector()) {
    workers_[machine].is_attached = false;
    workers_[machine].detach_position = position;
  }
}

}  // namespace hulmesh
