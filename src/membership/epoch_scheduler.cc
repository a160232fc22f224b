#include "membership/epoch_scheduler.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A joining machine connects its links one by one. It is admitted once they are stable.
constexpr Duration kJoinStableTime = 100ms;
constexpr Duration kMaxUnstableTime = 1s;
// An epoch makes sources send their unfinished tokens again, so one that only adds machines or
// links waits for the end of a step, but at most this long after the first difference.
constexpr Duration kMaxJoinDelay = 2s;

}  // namespace

EpochScheduler::EpochScheduler(const Topology& topology, const LinkStateDatabase& link_states,
                               std::vector<MemberRecord> machines)
    : link_states_(link_states),
      machines_(std::move(machines)),
      sessions_(topology.GetLinkIdCount()) {
  for (LinkId link = 0; link < sessions_.size(); ++link) {
    if (machines_[GetSender(link)].incarnation != 0) {
      sessions_[link] = link_states.GetLiveSession(link);
    }
  }
}

bool EpochScheduler::HasLostLink() const {
  for (LinkId link = 0; link < sessions_.size(); ++link) {
    if (sessions_[link] != 0 && link_states_.GetLiveSession(link) != sessions_[link]) return true;
  }
  return false;
}

void EpochScheduler::EvaluateLinkStates(Time last_change_time, Time now) {
  if (HasLostLink()) {
    idle_time_ = busy_time_ = now;
  } else if (link_states_.MakeMemberRecords(link_states_.FindComponent()) == machines_) {
    first_difference_time_ = idle_time_ = busy_time_ = kNever;
  } else {
    first_difference_time_ = std::min(first_difference_time_, now);
    idle_time_ =
        std::min(last_change_time + kJoinStableTime, first_difference_time_ + kMaxUnstableTime);
    busy_time_ = first_difference_time_ + kMaxJoinDelay;
  }
}

void EpochScheduler::HandleCommit(Time now) {
  if (now >= idle_time_) busy_time_ = now;
}

}  // namespace hulmesh
