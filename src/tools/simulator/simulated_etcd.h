#pragma once

#include <functional>

#include "base/machine_set.h"
#include "control/commit/log_format.h"
#include "control/commit/testing/key_value_store.h"
#include "tools/simulator/scheduler.h"

namespace hulmesh {

// A linearizable key-value store with etcd's failure modes. An attempt that ends as kUnknown has
// applied, will apply seconds later, or never applies.
class SimulatedEtcd {
 public:
  using ResponseHandler = std::function<void(const EtcdResponse&)>;

  SimulatedEtcd(Scheduler& scheduler, Duration latency)
      : scheduler_(scheduler), latency_(latency) {}

  // Calls `handle_response` exactly once, later.
  void SendRequest(MachineId machine, const EtcdRequest& request, ResponseHandler handle_response);

  // Faults.
  double unknown_probability = 0;
  MachineSet disconnected_machines;
  Duration request_delay{};  // Before a successful request applies.

  // Called at the moment at which an entry of the decision log is recorded.
  std::function<void(const LogEntry&)> on_entry;

 private:
  EtcdResponse ApplyRequest(const EtcdRequest& request);

  Scheduler& scheduler_;
  const Duration latency_;  // The mean time of a request.
  KeyValueStore store_;
};

}  // namespace hulmesh
