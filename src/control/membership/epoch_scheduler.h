#pragma once

#include <vector>

#include "control/membership/link_state_database.h"

namespace hulmesh {

// The link states that one event causes arrive within this time of each other.
inline constexpr Duration kLinkStateDelay = std::chrono::milliseconds(100);
// The longest wait for the states of further links: those that are still connecting, or those of a
// silent failure that have yet to time out. An epoch without them would be void at once. See
// journal/decision-log.md.
inline constexpr Duration kMaxLinkStateWait = std::chrono::seconds(1);
// A root records any change within this time. An epoch voids the seals and prices of the steps in
// flight, so one that only adds machines or links uses it to wait for the end of a step.
inline constexpr Duration kMaxEpochDelay = std::chrono::seconds(2);

// Tells the root of one epoch when to record the next. A change of rate needs none.
class EpochScheduler {
 public:
  // The references must outlive the scheduler. `machines` are those of the epoch, which was made
  // from the present link states.
  EpochScheduler(const Topology& topology, const LinkStateDatabase& link_states,
                 std::vector<MemberRecord> machines);

  // Compares the link states with the epoch. `members` is the part of the root's `component` that
  // the next epoch would have. `last_change_time` is that of the states' latest change.
  void EvaluateLinkStates(const MachineSet& component, const MachineSet& members,
                          Time last_change_time, Time now);
  // The next epoch is needed for another reason, which is not urgent.
  void RequestEpoch(Time now);
  // A step has been committed, so the next one has only just begun.
  void HandleCommit(Time now) {
    if (now >= idle_time_) busy_time_ = now;
  }
  [[nodiscard]] bool IsEpochDue(bool has_step_in_flight, Time now) const {
    return now >= (has_step_in_flight ? busy_time_ : idle_time_);
  }
  [[nodiscard]] Time GetNextDeadline(Time now) const {
    return now < idle_time_ ? idle_time_ : busy_time_;
  }

 private:
  enum class LinkLoss : std::uint8_t { kNone, kUnconfirmed, kConfirmed };

  [[nodiscard]] LinkLoss FindLinkLoss(const MachineSet& component) const;
  [[nodiscard]] bool AreLinksStillConnecting(const std::vector<MemberRecord>& machines) const;

  const Topology& topology_;
  const LinkStateDatabase& link_states_;
  std::vector<MemberRecord> machines_;
  std::vector<std::uint32_t> sessions_;  // Per LinkId; 0 for a link that the epoch lacks.
  Time loss_time_ = kNever;              // Since then a link of the epoch has been down.
  Time difference_time_ = kNever;        // Since then other members or links have been available.
  bool is_requested_ = false;
  // When the next epoch is due, without and with a step in flight.
  Time idle_time_ = kNever;
  Time busy_time_ = kNever;
};

}  // namespace hulmesh
