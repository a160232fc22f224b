#pragma once

#include <memory>
#include <optional>

#include "control/decision_log.h"
#include "control/root_service.h"

namespace hulmesh {

// Decides whether this machine should be the root, and as the root records epochs and outcomes.
// The choice of a candidate only avoids contention; safety comes from the compare-and-swap.
class Leadership {
 public:
  // The references must outlive this object.
  Leadership(const ClusterState& state, RootHost& host, Time now);

  // Returns nullptr unless this machine has written the current epoch and still holds the head.
  [[nodiscard]] RootService* GetService() { return service_ ? &*service_ : nullptr; }
  // True on the epoch's root while it waits for etcd, and after it has given up its role.
  [[nodiscard]] bool IsDecisionInDoubt() const {
    return state_.record.root == state_.machine && (!service_ || log_.IsBusy());
  }
  [[nodiscard]] bool HasResigned() const { return resignation_end_ != kNever; }

  void HandleLinkStatesChanged(Time now);
  // Called for each adopted epoch, before the view and the placement change.
  void HandleEpochEnd(Time now);
  void HandleViewChanged();
  // An announced epoch is older than this machine's checkpoint, so etcd must be checked.
  void HandleObsoleteEpoch() { must_check_store_ = true; }
  // Throws Error if etcd has lost decisions that this machine has seen.
  void HandleStoreResponse(const StoreResponse& response, Time now);
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  enum class EpochNeed : std::uint8_t { kNone, kBetweenSteps, kImmediate };

  [[nodiscard]] MachineId SelectCandidate(const MachineSet& component) const;
  [[nodiscard]] bool HasQuorum(const MachineSet& component) const;
  [[nodiscard]] bool HasLostLink() const;
  void EvaluateLinkStates(Time now);
  void EvaluateCandidacy(const MachineSet& component, Time now);
  void StartRead(Time now);
  void HandleRead(const DecisionLog::Decisions& decisions, Time now);
  void HandleWrite(const DecisionLog::Decisions& decisions, Time now);
  void ProposeNextDecision(Time now);
  void ProposeEpoch(const MachineSet& component, const PlacementRows* placement, Time now);
  void LogEpoch(const EpochRecord& record);
  void Resign(Time now);

  const ClusterState& state_;
  RootHost& host_;
  DecisionLog log_;
  StatusRecorder status_;
  std::unique_ptr<WeightController> weights_;
  std::optional<RootService> service_;
  std::vector<std::uint32_t> epoch_sessions_;  // Per LinkId, when the epoch was proposed.
  EpochNeed epoch_need_ = EpochNeed::kNone;
  Checkpoint checkpoint_before_read_;
  bool must_check_store_ = false;
  Time evaluation_time_;
  Time last_change_time_;
  Time first_difference_time_ = kNever;  // Since then the link states differ from the epoch.
  Time last_read_time_;
  Time candidacy_time_{};  // The earliest at which this machine may try to become the root.
  Time resignation_end_ = kNever;
};

}  // namespace hulmesh
