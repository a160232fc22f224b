#include "tools/bench/measurement_exchange.h"

#include <map>

#include "io/clock.h"
#include "io/files.h"
#include "io/retry.h"
#include "operations/cluster/remote_probe.h"

namespace hulmesh {

void PublishMeasurements(const StateDirectory& state_directory, StepId first_step,
                         const BatchMeasurements& batch) {
  const std::filesystem::path path = GetMeasurementsPath(state_directory, first_step);
  std::filesystem::remove_all(path.parent_path());
  CreatePrivateDirectory(path.parent_path());
  const Bytes content = EncodeMeasurements(batch);
  WritePrivateFile(path, std::string(content.begin(), content.end()), Durability::kCached);
}

MachineSet CollectMeasurements(const StateDirectory& state_directory, StepId first_step,
                               const MachineSet& lost_ranks, Duration timeout,
                               BatchMeasurements& batch) {
  const ClusterConfig config = LoadClusterConfig(state_directory);
  const Deployment deployment = LoadDeployment(state_directory);
  const MachineSet local_machines(ListLocalMachines(state_directory));
  MachineSet missing_machines = MachineSet::MakeFull(config.GetMachineCount()) - local_machines;
  MachineSet candidates = missing_machines;
  if (candidates.IsEmpty()) return missing_machines;
  RetryUntil(kNever, [&, deadline = ReadClock() + timeout] {
    std::map<int, MachineId> host_machines;
    for (const MachineSet& machines : {candidates - lost_ranks, candidates}) {
      for (const MachineId machine : machines.ToVector()) {
        host_machines.try_emplace(GetHostIndex(config, machine), machine);
      }
    }
    std::vector<MachineId> machines;
    for (const auto& [host_index, machine] : host_machines) machines.push_back(machine);
    const auto replies = SendRemoteRequests(
        state_directory, {.command = AdminCommand::kReadMeasurements, .step = first_step},
        machines);
    for (const auto& [host_index, machine] : host_machines) {
      const std::optional<Bytes>& reply = replies[machine];
      if (reply && !reply->empty()) {
        MergeMeasurements(*reply, deployment.GetHostName(host_index), batch);
        for (const MachineId other : missing_machines.ToVector()) {
          if (GetHostIndex(config, other) == host_index) missing_machines.Erase(other);
        }
      } else if (!reply || lost_ranks.Contains(machine) || ReadClock() >= deadline) {
        candidates.Erase(machine);
      }
    }
    candidates = candidates & missing_machines;
    return candidates.IsEmpty();
  });
  return missing_machines;
}

}  // namespace hulmesh
