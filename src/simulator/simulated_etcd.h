#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/machine_set.h"
#include "protocol/control_messages.h"
#include "protocol/store_messages.h"
#include "simulator/scheduler.h"

namespace hulmesh {

// A linearizable key-value store with etcd's failure modes. An attempt that ends as kUnknown has
// applied, will apply seconds later, or never applies.
class SimulatedEtcd {
 public:
  using ResponseHandler = std::function<void(const StoreResponse&)>;

  explicit SimulatedEtcd(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Calls `handle_response` exactly once, later.
  void SendRequest(MachineId machine, const StoreRequest& request, ResponseHandler handle_response);

  // Faults.
  double unknown_probability = 0;
  MachineSet disconnected_machines;

  // Called at the moment at which a decision is recorded.
  std::function<void(const Outcome&)> on_outcome;
  std::function<void(const EpochAnnouncement&)> on_epoch;

 private:
  StoreResponse ApplyRequest(const StoreRequest& request);

  Scheduler& scheduler_;
  std::map<std::string, Bytes> values_;
};

// Each returns the decision that `request` would record, if any.
[[nodiscard]] std::optional<Outcome> FindProposedOutcome(const StoreRequest& request);
[[nodiscard]] std::optional<EpochAnnouncement> FindProposedEpoch(const StoreRequest& request);

}  // namespace hulmesh
