#pragma once

#include <array>
#include <utility>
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

// What a worker has declared about its weights. A client declares it for the worker of its process
// and ranks by attaching with the worker's model id and an entry of kWeightStateSuffixes.
enum class WeightState : std::uint8_t {
  kOriginal,
  kModified,      // Another worker of the model would load other weights.
  kInconsistent,  // A placement has been installed despite that.
  kUndeclared,    // The worker is no process of a parallelized model.
  kUnaccessed,    // Original, and the worker declares another state before its caller can write.
};

// python/hulmesh/transformers/_replica_guard.py has the same strings.
inline constexpr auto kWeightStateSuffixes = std::to_array<std::pair<WeightState, const char*>>({
    {WeightState::kOriginal, " with original experts"},
    {WeightState::kModified, " with modified experts"},
    {WeightState::kInconsistent, " with outdated or unassigned experts"},
    {WeightState::kUnaccessed, " with unaccessed experts"},
});

// The owners of all machines' experts, as a function of the log.
class WorkerTable {
 public:
  [[nodiscard]] const WorkerRecord& GetWorker(MachineId machine) const;
  [[nodiscard]] MachineSet GetAttachedMachines() const;
  // Returns the machines that have, or have had, a worker.
  [[nodiscard]] MachineSet GetAssignedMachines() const;
  [[nodiscard]] WeightState GetWeightState(MachineId machine) const;
  // Returns whether an attached worker has `model_id`.
  [[nodiscard]] bool IsModelRunning(const std::string& model_id) const;
  // Returns the machines whose latest worker has `model_id` and `state`, which is not kUndeclared.
  [[nodiscard]] MachineSet FindMachinesInState(const std::string& model_id,
                                               WeightState state) const;
  // Workers without a model id count as one model, so none may serve beside a worker that was there
  // before its predecessor left. Returns the attached ones that `client` would violate this with if
  // it got `machines`, as either of the two.
  [[nodiscard]] MachineSet FindConflictingWorkers(const ClientDescription& client,
                                                  const MachineSet& machines) const;

  void AttachWorker(const ClientDescription& client, const MachineSet& machines,
                    LogPosition position);
  void DetachWorkers(const MachineSet& machines, LogPosition position);
  // Does nothing unless `client` declares a WeightState.
  void UpdateWeightStates(const ClientDescription& client, const MachineSet& machines);

  // Per machine; grows on demand. A state outlasts its worker, until that is replaced or the model
  // starts anew. A trailing field of the snapshot.
  std::vector<WeightState> weight_states;

 private:
  void ResetWeightStates(const ClientDescription& new_worker, MachineId machine);

  std::vector<WorkerRecord> workers_;  // Per machine; grows on demand.

 public:
  HULMESH_FIELDS(workers_)
};

}  // namespace hulmesh
