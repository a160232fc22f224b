#include "tools/simulator/simulated_management_network.h"

#include "tools/simulator/simulated_cluster.h"

namespace hulmesh {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(3);

}  // namespace

void SimulatedManagementNetwork::SendRequest(SimulatedProcess& sender, std::uint64_t request_id,
                                             MachineId destination, ByteView message) {
  calls_[++call_id_] = {sender.weak_from_this(), request_id, destination};
  const MachineSet& disconnected_machines = cluster_.GetEtcd().disconnected_machines;
  if (disconnected_machines.Contains(sender.GetMachine()) ||
      disconnected_machines.Contains(destination)) {
    return ScheduleFailure(call_id_, kTimeout);
  }
  if (SimulatedProcess* process = cluster_.FindProcess(destination)) {
    process->DeliverDirectRequest(DrawArrivalTime(), call_id_, {message.begin(), message.end()});
    return ScheduleFailure(call_id_, kTimeout);
  }
  // A host refuses the connection to a killed process, unless it has lost its power.
  ScheduleFailure(call_id_, cluster_.GetScheduler().DrawBool(0.5) ? kTimeout : Duration());
}

void SimulatedManagementNetwork::SendResponse(std::uint64_t call_id, ByteView message) {
  EndCall(call_id, message);
}

MachineSet SimulatedManagementNetwork::ListSilentMachines(Time start_time) const {
  MachineSet machines;
  for (const auto& [machine, time] : failure_times_) {
    if (time >= start_time) machines.Insert(machine);
  }
  return machines;
}

Time SimulatedManagementNetwork::DrawArrivalTime() const {
  Scheduler& scheduler = cluster_.GetScheduler();
  return scheduler.GetTime() + scheduler.DrawDuration(cluster_.GetOptions().commit_latency);
}

void SimulatedManagementNetwork::ScheduleFailure(std::uint64_t call_id, Duration delay) {
  cluster_.GetScheduler().ScheduleAfter(delay, [this, call_id] {
    const auto found = calls_.find(call_id);
    if (found == calls_.end()) return;
    failure_times_[found->second.destination] = cluster_.GetScheduler().GetTime();
    EndCall(call_id, {});
  });
}

void SimulatedManagementNetwork::EndCall(std::uint64_t call_id, ByteView response) {
  const auto entry = calls_.extract(call_id);
  if (entry.empty()) return;
  if (const std::shared_ptr<SimulatedProcess> sender = entry.mapped().sender.lock()) {
    sender->DeliverDirectResponse(DrawArrivalTime(), entry.mapped().request_id,
                                  {response.begin(), response.end()});
  }
}

}  // namespace hulmesh
