#pragma once

#include <map>
#include <memory>

#include "base/machine_set.h"
#include "base/types.h"

namespace hulmesh {

class SimulatedCluster;
class SimulatedProcess;

// Carries direct requests. One fails only because of a fault: its destination is down or paused,
// or one of the two machines is disconnected from etcd, and so from this network.
class SimulatedManagementNetwork {
 public:
  explicit SimulatedManagementNetwork(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Both are as in NodeEnvironment.
  void SendRequest(SimulatedProcess& sender, std::uint64_t request_id, MachineId destination,
                   ByteView message);
  void SendResponse(std::uint64_t call_id, ByteView message);

  // Returns the destinations of the requests that have failed at `start_time` or later.
  [[nodiscard]] MachineSet ListSilentMachines(Time start_time) const;

 private:
  struct Call {
    std::weak_ptr<SimulatedProcess> sender;
    std::uint64_t request_id = 0;
    MachineId destination = 0;
  };

  [[nodiscard]] Time DrawArrivalTime() const;
  void ScheduleFailure(std::uint64_t call_id, Duration delay);
  void EndCall(std::uint64_t call_id, ByteView response);

  SimulatedCluster& cluster_;
  std::uint64_t call_id_ = 0;
  std::map<std::uint64_t, Call> calls_;
  std::map<MachineId, Time> failure_times_;  // The latest per destination.
};

}  // namespace hulmesh
