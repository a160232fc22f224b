#include "control/membership/epoch_scheduler.h"

namespace hulmesh {
namespace {

bool HasLiveLink(const std::vector<MemberRecord>& machines, LinkId link) {
  return ((machines[GetSender(link)].live_ports >> GetPort(link)) & 1U) != 0;
}

bool HasSameMembersAndLinks(const std::vector<MemberRecord>& first,
                            const std::vector<MemberRecord>& second) {
  return std::ranges::equal(first, second, [](const MemberRecord& left, const MemberRecord& right) {
    return left.incarnation == right.incarnation && left.live_ports == right.live_ports;
  });
}

}  // namespace

EpochScheduler::EpochScheduler(const Topology& topology, const LinkStateDatabase& link_states,
                               std::vector<MemberRecord> machines)
    : topology_(topology),
      link_states_(link_states),
      machines_(std::move(machines)),
      sessions_(topology.GetLinkIdCount()) {
  for (LinkId link = 0; link < sessions_.size(); ++link) {
    if (HasLiveLink(machines_, link)) sessions_[link] = link_states.GetLiveSession(link);
  }
}

EpochScheduler::LinkLoss EpochScheduler::FindLinkLoss(const MachineSet& component) const {
  LinkLoss loss = LinkLoss::kNone;
  bool has_suspected_link = false;
  for (LinkId link = 0; link < sessions_.size(); ++link) {
    if (sessions_[link] == 0) continue;
    const MachineId machine = GetSender(link);
    if (link_states_.GetLiveSession(link) == sessions_[link]) {
      has_suspected_link |= component.Contains(machine) && link_states_.IsSuspected(link);
      continue;
    }
    if (component.Contains(machine) &&
        link_states_.GetState(machine).sessions[GetPort(link)] == sessions_[link]) {
      return LinkLoss::kUnconfirmed;
    }
    loss = LinkLoss::kConfirmed;
  }
  return loss == LinkLoss::kConfirmed && has_suspected_link ? LinkLoss::kUnconfirmed : loss;
}

// Links that return together, such as those of a rack, do so over several attempts to connect.
bool EpochScheduler::AreLinksStillConnecting(const std::vector<MemberRecord>& machines) const {
  bool has_returned_link = false;
  bool has_missing_link = false;
  for (LinkId link = 0; link < sessions_.size(); ++link) {
    if (!topology_.HasLink(link)) continue;
    const MachineId sender = GetSender(link);
    const MachineId receiver = topology_.GetEndpoint(link).machine;
    if (machines[sender].incarnation == 0 || machines[receiver].incarnation == 0) continue;
    const bool is_live = HasLiveLink(machines, link);
    if (machines_[sender].incarnation == 0 || machines_[receiver].incarnation == 0) {
      if (!is_live) return true;
    } else if (sessions_[link] == 0) {
      (is_live ? has_returned_link : has_missing_link) = true;
    }
  }
  return has_returned_link && has_missing_link;
}

void EpochScheduler::EvaluateLinkStates(const MachineSet& component, const MachineSet& members,
                                        Time last_change_time, Time now) {
  if (const LinkLoss loss = FindLinkLoss(component); loss != LinkLoss::kNone) {
    loss_time_ = std::min(loss_time_, now);
    idle_time_ = busy_time_ = loss == LinkLoss::kConfirmed ? now : loss_time_ + kMaxLinkStateWait;
    return;
  }
  if (is_requested_) return;
  const std::vector<MemberRecord> machines = link_states_.MakeMemberRecords(members);
  const bool has_same_links = HasSameMembersAndLinks(machines, machines_);
  // A machine's probation counts as its wait for the end of a step.
  difference_time_ =
      has_same_links && members == component ? kNever : std::min(difference_time_, now);
  idle_time_ = busy_time_ = kNever;
  if (has_same_links) return;
  busy_time_ = difference_time_ + kMaxEpochDelay;
  idle_time_ =
      AreLinksStillConnecting(machines)
          ? std::min(last_change_time + kMaxLinkStateWait, busy_time_)
          : std::min(last_change_time + kLinkStateDelay, difference_time_ + kMaxLinkStateWait);
}

void EpochScheduler::RequestEpoch(Time now) {
  if (loss_time_ != kNever) return;
  is_requested_ = true;
  idle_time_ = std::min(idle_time_, now);
  busy_time_ = std::min(busy_time_, now + kMaxEpochDelay);
}

}  // namespace hulmesh
