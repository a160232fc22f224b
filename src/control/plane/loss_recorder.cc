#include "control/plane/loss_recorder.h"

#include <utility>

#include "dataplane/transport/detours.h"

namespace hulmesh {

void LossRecorder::HandleEpochBegin() {
  RecordClosedLinks();
  epoch_ = state_.record.epoch;
  // A machine takes no token of an epoch before its admission.
  const bool is_admitted = !std::exchange(is_member_, state_.is_member) && state_.is_member;
  for (Port port = 0; port < kPortCount; ++port) {
    const bool is_live = is_member_ && state_.record.IsLive(MakeLinkId(state_.machine, port));
    if (is_admitted || (sessions_[port] && !is_live)) RecordLoss(port, epoch_ - 1);
    sessions_[port] = is_live ? std::optional(monitor_.GetSession(port)) : std::nullopt;
  }
  if (is_member_) RecordDetours();
}

void LossRecorder::RecordDetours() {
  for (const Detour& detour : FindDetours(state_.config.topology, state_.view, state_.machine))
    RecordLoss(detour.degraded_port, epoch_);
}

void LossRecorder::RecordClosedLinks() {
  for (Port port = 0; port < kPortCount; ++port) {
    if (sessions_[port] && (sessions_[port] == 0 || sessions_[port] != monitor_.GetSession(port)))
      RecordLoss(port, epoch_);
  }
}

void LossRecorder::RecordLoss(Port port, Epoch epoch) {
  if (epoch == 0) return;
  loss_epochs_.resize(kPortCount);
  loss_epochs_[port] = epoch;
}

}  // namespace hulmesh
