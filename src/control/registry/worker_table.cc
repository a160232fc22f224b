#include "control/registry/worker_table.h"

#include <algorithm>
#include <map>

namespace hulmesh {
namespace {

// Over all machines of one client.
struct WorkerPositions {
  LogPosition first_attachment = UINT64_MAX;
  LogPosition last_detachment = 0;  // UINT64_MAX while it is attached.
  LogPosition last_change = 0;
};

std::map<ClientId, WorkerPositions> CollectPositions(const std::vector<WorkerRecord>& workers) {
  std::map<ClientId, WorkerPositions> positions;
  for (const WorkerRecord& worker : workers) {
    WorkerPositions& entry = positions[worker.client.id];
    entry = {
        std::min(entry.first_attachment, worker.attach_position),
        worker.is_attached ? UINT64_MAX : std::max(entry.last_detachment, worker.detach_position),
        std::max(entry.last_change, worker.change_position)};
  }
  return positions;
}

}  // namespace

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
  std::map<ClientId, WorkerPositions> positions = CollectPositions(workers_);
  WorkerPositions own = positions[client.id];
  for (const MachineId machine : machines.ToVector()) {
    const ClientId predecessor = GetWorker(machine).client.id;
    if (predecessor != client.id)
      own.last_change = std::max(own.last_change, positions[predecessor].last_detachment);
  }
  MachineSet conflicts;
  for (const MachineId machine : (GetAttachedMachines() - machines).ToVector()) {
    const ClientDescription& peer = workers_[machine].client;
    const WorkerPositions& other = positions.at(peer.id);
    if (peer.id != client.id && peer.model_id.empty() &&
        (other.first_attachment < own.last_change || own.first_attachment < other.last_change))
      conflicts.Insert(machine);
  }
  return conflicts;
}

void WorkerTable::AttachWorker(const ClientDescription& client, const MachineSet& machines,
                               LogPosition position) {
  // Without an id, the predecessor's peers on any of its machines count.
  std::map<ClientId, WorkerPositions> positions;
  if (client.model_id.empty()) positions = CollectPositions(workers_);
  std::map<ClientId, LogPosition> departures;  // Of the predecessors without an id.
  for (const MachineId machine : machines.ToVector()) {
    if (machine >= workers_.size()) workers_.resize(machine + 1);
    WorkerRecord& worker = workers_[machine];
    if (worker.client.id != client.id) {
      const bool has_same_model =
          !client.model_id.empty() && client.model_id == worker.client.model_id;
      if (worker.client.id != 0 && !has_same_model) {
        const LogPosition departure =
            std::max(worker.detach_position, positions[worker.client.id].last_detachment);
        worker.change_position = worker.is_attached ? position : std::min(departure, position);
        if (worker.client.model_id.empty()) departures[worker.client.id] = worker.change_position;
      }
      if (worker.is_attached) worker.detach_position = position;
      worker.client = client;
      worker.attach_position = position;
    }
    worker.is_attached = true;
    ++worker.attach_count;
  }
  for (WorkerRecord& worker : workers_) {
    // A predecessor's remaining records keep the departure that the overwritten ones had.
    if (const auto found = departures.find(worker.client.id);
        found != departures.end() && !worker.is_attached)
      worker.detach_position = std::max(worker.detach_position, found->second);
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
