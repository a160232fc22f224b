#pragma once

#include <array>
#include <vector>

#include "control/plane/cluster_state.h"
#include "dataplane/transport/link_monitor.h"

namespace hulmesh {

// Computes LinkState::loss_epochs. A machine handles a token only in the token's epoch or a later
// one. So the epoch in which it may have dropped a record covers that record's token, whichever
// epochs it or the source has skipped. See journal/local-repair.md.
class LossRecorder {
 public:
  // The references must outlive the recorder.
  LossRecorder(const ClusterState& state, const LinkMonitor& monitor)
      : state_(state), monitor_(monitor) {}

  // Call it once `state` has the new epoch.
  void HandleEpochBegin();
  // A detour crosses links that its token's source does not know, so any of them can lose it.
  void RecordDetours();
  // Records the links of the epoch whose connections have ended.
  void RecordClosedLinks();
  [[nodiscard]] const std::vector<Epoch>& GetLossEpochs() const { return loss_epochs_; }

 private:
  void RecordLoss(Port port, Epoch epoch);

  const ClusterState& state_;
  const LinkMonitor& monitor_;
  // For each link of this epoch, its session at the epoch's start; 0 if it was down.
  std::array<std::optional<std::uint32_t>, kPortCount> sessions_;
  Epoch epoch_ = 0;
  bool is_member_ = false;
  std::vector<Epoch> loss_epochs_;
};

}  // namespace hulmesh
