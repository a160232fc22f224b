#pragma once

#include <vector>

#include "control/membership/link_state_database.h"
#include "control/membership/restart_history.h"

namespace hulmesh {

// Tells the root of one epoch when to record the next.
class EpochScheduler {
 public:
  // The references must outlive the scheduler. `machines` are those of the epoch, which was made
  // from the present link states at `now`. `rate_epoch_count` is from the previous epoch's
  // CountRateEpochs.
  EpochScheduler(const Topology& topology, const LinkStateDatabase& link_states,
                 const RestartHistory& restart_history, std::vector<MemberRecord> machines,
                 int rate_epoch_count, Time now);

  // Compares the link states with the epoch. `last_change_time` is that of their latest change.
  void EvaluateLinkStates(Time last_change_time, Time now);
  // The next epoch is needed for another reason, which is not urgent.
  void RequestEpoch(Time now);
  // A step has been committed, so the next one has only just begun.
  void HandleCommit(Time now);
  // True while the joining machines are in a crash loop, and have not lasted long enough. Without
  // `has_slow_call`, that ends once the root would have heard of one.
  [[nodiscard]] bool HasUnstableJoin(bool has_slow_call, Time now) const {
    return now < stable_join_time_ &&
           (has_slow_call || now - kSlowCallDelay < first_difference_time_);
  }
  // A rate epoch changes only which links are slow. Returns their number since the last stable
  // epoch, including the next epoch if it begins at `now`.
  [[nodiscard]] int CountRateEpochs(Time now) const;
  // Each epoch restarts the steps in flight, so repeated rate epochs back off while a step is slow.
  // Must precede IsEpochDue.
  void UpdateBackoff(bool has_live_client, bool has_slow_call, bool has_step_in_flight);
  [[nodiscard]] bool IsEpochDue(bool has_step_in_flight, Time now) const {
    return now >= std::max(has_step_in_flight ? busy_time_ : idle_time_, backoff_end_time_);
  }
  [[nodiscard]] Time GetNextDeadline(Time now) const {
    return std::max(now < idle_time_ ? idle_time_ : busy_time_, backoff_end_time_);
  }

 private:
  static constexpr Duration kSlowCallDelay = std::chrono::seconds(4);  // Above kSlowCallInterval.

  enum class LinkLoss : std::uint8_t { kNone, kUnconfirmed, kConfirmed };

  [[nodiscard]] LinkLoss FindLinkLoss(const MachineSet& component) const;
  [[nodiscard]] bool AreLinksStillConnecting(const std::vector<MemberRecord>& machines) const;
  // Returns when the first of the machines that would join is stable; zero if none would.
  [[nodiscard]] Time GetStableJoinTime(const std::vector<MemberRecord>& machines) const;

  const Topology& topology_;
  const LinkStateDatabase& link_states_;
  const RestartHistory& restart_history_;
  std::vector<MemberRecord> machines_;
  std::vector<std::uint32_t> sessions_;  // Per LinkId; 0 for a link that the epoch lacks.
  Time first_difference_time_ = kNever;  // Since then the link states differ from the epoch.
  Time first_loss_time_ = kNever;
  Time stable_join_time_{};  // Before it, no step in flight is restarted for a join.
  bool is_requested_ = false;
  bool has_only_rate_changes_ = false;
  bool has_commit_ = false;
  int rate_epoch_count_;
  Time begin_time_;
  Time backoff_end_time_{};
  // When the next epoch is due, without and with a step in flight.
  Time idle_time_ = kNever;
  Time busy_time_ = kNever;
};

}  // namespace hulmesh
