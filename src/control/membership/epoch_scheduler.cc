#include "control/membership/epoch_scheduler.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A joining machine connects its links one by one. It is admitted once they are stable.
constexpr Duration kJoinStableTime = 100ms;
constexpr Duration kMaxUnstableTime = 1s;
constexpr Duration kIncompleteStableTime = 700ms;  // While further links are expected.
// A live machine confirms the loss of its link within one flood. One that does not is probably
// behind a silent failure whose other links have yet to time out, and an epoch with it would be
// void at once. So would one with a suspected link, on which no step can finish meanwhile. See
// journal/decision-log.md.
constexpr Duration kMaxConfirmationTime = 1s;
// An epoch makes two-call sources send their unfinished tokens again, so one that only adds
// machines or links waits for the end of a step, but at most this long after the first difference.
constexpr Duration kMaxJoinDelay = 2s;
// A link that slows down and recovers needs two rate epochs. From the next one on, the minimum
// duration of an epoch with a slow step doubles, from 8 s up to 64 s.
constexpr int kImmediateRateEpochCount = 2;
constexpr int kMaxBackoffExponent = 4;
constexpr Duration kStableEpochTime = 1min;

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
                               const RestartHistory& restart_history,
                               std::vector<MemberRecord> machines, int rate_epoch_count, Time now)
    : topology_(topology),
      link_states_(link_states),
      restart_history_(restart_history),
      machines_(std::move(machines)),
      sessions_(topology.GetLinkIdCount()),
      rate_epoch_count_(rate_epoch_count),
      begin_time_(now) {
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

Time EpochScheduler::GetStableJoinTime(const std::vector<MemberRecord>& machines) const {
  Time time = kNever;
  for (std::size_t id = 0; id < machines.size(); ++id) {
    if (machines[id].incarnation != machines_[id].incarnation)
      time = std::min(time, restart_history_.GetStableTime(id));
  }
  return time == kNever ? Time{} : time;
}

void EpochScheduler::EvaluateLinkStates(Time last_change_time, Time now) {
  has_only_rate_changes_ = false;
  const MachineSet component = link_states_.FindComponent();
  if (const LinkLoss loss = FindLinkLoss(component); loss != LinkLoss::kNone) {
    first_loss_time_ = std::min(first_loss_time_, now);
    idle_time_ = busy_time_ =
        loss == LinkLoss::kConfirmed ? now : first_loss_time_ + kMaxConfirmationTime;
    return;
  }
  if (is_requested_) return;
  const std::vector<MemberRecord> machines = link_states_.MakeMemberRecords(component);
  if (machines == machines_) {
    first_difference_time_ = idle_time_ = busy_time_ = kNever;
    return;
  }
  first_difference_time_ = std::min(first_difference_time_, now);
  has_only_rate_changes_ = HasSameMembersAndLinks(machines, machines_);
  const Time latest_time = first_difference_time_ + kMaxJoinDelay;
  stable_join_time_ = GetStableJoinTime(machines);
  busy_time_ = std::max(latest_time, stable_join_time_);
  idle_time_ =
      AreLinksStillConnecting(machines)
          ? std::min(last_change_time + kIncompleteStableTime, latest_time)
          : std::min(last_change_time + kJoinStableTime, first_difference_time_ + kMaxUnstableTime);
}

void EpochScheduler::RequestEpoch(Time now) {
  if (first_loss_time_ != kNever) return;
  is_requested_ = true;
  has_only_rate_changes_ = false;
  stable_join_time_ = {};
  idle_time_ = std::min(idle_time_, now);
  busy_time_ = std::min(busy_time_, now + kMaxJoinDelay);
}

int EpochScheduler::CountRateEpochs(Time now) const {
  const bool was_stable = std::min(first_difference_time_, now) >= begin_time_ + kStableEpochTime;
  return (was_stable ? 0 : rate_epoch_count_) + (has_only_rate_changes_ ? 1 : 0);
}

void EpochScheduler::UpdateBackoff(bool has_live_client, bool has_slow_call,
                                   bool has_step_in_flight) {
  backoff_end_time_ = {};
  const int exponent = std::min(rate_epoch_count_ - kImmediateRateEpochCount, kMaxBackoffExponent);
  if (!has_only_rate_changes_ || !has_live_client || exponent <= 0) return;
  // Under overload, the report of a slow call can take longer than kSlowCallDelay.
  const bool has_slow_step = has_slow_call || (has_step_in_flight && !has_commit_);
  backoff_end_time_ =
      begin_time_ + kSlowCallDelay * (has_slow_step ? 1U << static_cast<unsigned>(exponent) : 1U);
}

void EpochScheduler::HandleCommit(Time now) {
  has_commit_ = true;
  if (now >= std::max(idle_time_, stable_join_time_)) busy_time_ = now;
}

}  // namespace hulmesh
