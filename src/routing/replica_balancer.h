#pragma once

#include <memory>
#include <vector>

#include "base/shared_vector.h"
#include "protocol/cluster_status.h"
#include "routing/route.h"

namespace hulmesh {

// Divides an expert's tokens among its replicas by their speed while one of them limits the steps.
// Any other expert is left to the router, which divides it by the links' prices.
class ReplicaBalancer {
 public:
  explicit ReplicaBalancer(MachineId machine) : machine_(machine) {}

  // Takes what each machine has published.
  void SetLoads(SharedVector<ComputeLoad> loads);
  // Returns what this machine should publish. Each change is flooded, so it is `measured` only
  // while that matters to a replica, and follows small changes slowly.
  [[nodiscard]] ComputeLoad SelectPublishedLoad(const ComputeLoad& measured,
                                                const std::shared_ptr<const Placement>& placement,
                                                Time now);
  // Returns BatchRequest::pinned_hosts for `request`.
  [[nodiscard]] std::vector<MachineId> PinSlots(const BatchRequest& request,
                                                const MachineSet& members,
                                                std::uint64_t call_index) const;

 private:
  struct Share {
    MachineId host = 0;
    double weight = 0;
  };

  // Returns weights that sum to 1, or none if no host limits the steps.
  [[nodiscard]] std::vector<Share> ComputeShares(std::span<const MachineId> hosts) const;
  void UpdatePeers(const std::shared_ptr<const Placement>& placement);

  const MachineId machine_;
  SharedVector<ComputeLoad> loads_;
  std::vector<MachineId> bound_hosts_;
  std::shared_ptr<const Placement> peer_placement_;
  MachineSet peers_;  // The other hosts of this machine's experts in `peer_placement_`.
  ComputeLoad published_;
  Time next_update_time_{};
};

}  // namespace hulmesh
