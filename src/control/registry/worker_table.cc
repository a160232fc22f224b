#include "control/registry/worker_table.h"

#include <algorithm>
#include <map>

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

MachineSet WorkerTable::FindConflictingWorkers(const ClientDescription& client,
                                               const MachineSet& machines) const {
  if (!client.serves_experts || !client.model_id.empty()) return {};
  struct Positions {
    LogPosition first_attachment = UINT64_MAX;
    LogPosition last_change = 0;
  };
  std::map<ClientId, Positions> positions;
  const auto add_change = [&](ClientId id, LogPosition position) {
    positions[id].last_change = std::max(positions[id].last_change, position);
  };
  for (std::size_t machine = 0; machine < workers_.size(); ++machine) {
    const WorkerRecord& worker = workers_[machine];
    LogPosition& first_attachment = positions[worker.client.id].first_attachment;
    first_attachment = std::min(first_attachment, worker.attach_position);
    add_change(worker.client.id, worker.change_position);
    if (machines.Contains(machine) && worker.client.id != client.id)
      add_change(client.id, worker.is_attached ? UINT64_MAX : worker.detach_position);
  }
  const Positions own = positions[client.id];
  MachineSet conflicts;
  for (const MachineId machine : (GetAttachedMachines() - machines).ToVector()) {
    const ClientDescription& peer = workers_[machine].client;
    const Positions& other = positions.at(peer.id);
    if (peer.id != client.id && peer.model_id.empty() &&
        (other.first_attachment < own.last_change || own.first_attachment < other.last_change))
      conflicts.Insert(machine);
  }
  return conflicts;
}

void WorkerTable::AttachWorker(const ClientDescription& client, const MachineSet& machines,
                               LogPosition position) {
  for (const MachineId machine : machines.ToVector()) {
    if (machine >= workers_.size()) workers_.resize(machine + 1);
    WorkerRecord& worker = workers_[machine];
    if (worker.client.id != client.id) {
      const bool has_same_model =
          !client.model_id.empty() && client.model_id == worker.client.model_id;
      if (worker.client.id != 0 && !has_same_model) {
        worker.change_position = worker.is_attached ? position : worker.detach_position;
      }
      worker.client = client;
      worker.attach_position = position;
    }
    worker.is_attached = true;
    ++worker.attach_count;
  }
  // The client may have changed its model id, which holds for its absent ranks too.
  for (WorkerRecord& worker : workers_) {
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
