#include "operations/etcd/leader_monitor.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

static_assert(kEtcdMemberCount == 3);

// By then a follower has started an election itself: twice etcd's default --election-timeout.
constexpr Duration kMaxElectionTimeout = std::chrono::seconds(2);
constexpr int kProbesPerTimeout = 8;

}  // namespace

void EtcdLeaderMonitor::RecordWrite(Time now) {
  if (!outage_ && raft_term_ != 0) outage_ = {.start_time = now, .probe_time = now + GetTimeout()};
}

void EtcdLeaderMonitor::RecordWriteResult(std::uint64_t raft_term, Duration latency) {
  const bool is_same_term = std::exchange(raft_term_, raft_term) == raft_term;
  latency_ = std::max(latency, is_same_term ? latency_ - latency_ / 16 : Duration{});
  outage_.reset();
}

void EtcdLeaderMonitor::RecordStatus(int member, const EtcdMemberStatus& status, Time now) {
  if (!outage_ || outage_->members[member].unanswered_probe_time == kNever) return;
  Member& state = outage_->members[member];
  state = {.answered_probe_time = state.unanswered_probe_time,
           .response_time = now - state.unanswered_probe_time,
           .status = status};
}

void EtcdLeaderMonitor::RecordConnectionFailure(int member, bool had_open_probe, Time now) {
  if (!outage_) return;
  if (!outage_->is_probing) {
    outage_->probe_time = std::min(outage_->probe_time, now);
  } else if (had_open_probe) {
    outage_->members[member].has_failed = true;
  }
}

std::optional<EtcdLeaderMonitor::Election> EtcdLeaderMonitor::SelectFirstElection(
    Outage& outage) const {
  for (int leader = 0; leader < kEtcdMemberCount; ++leader) {
    Member& state = outage.members[leader];
    if (state.unanswered_probe_time == kNever) continue;
    int candidate = (leader + 1) % kEtcdMemberCount;
    int voter = (leader + 2) % kEtcdMemberCount;
    // The silence is measured in answered probes, so a stall of this process does not count.
    const Duration timeout = std::max({GetTimeout(), outage.members[candidate].response_time,
                                       outage.members[voter].response_time});
    const Time silence_end =
        state.unanswered_probe_time + (state.has_failed ? Duration{} : timeout);
    const auto get_status = [&](int member) -> const EtcdMemberStatus& {
      return outage.members[member].status;
    };
    // etcd 3.4 would campaign without having applied a committed change of its members.
    const auto is_ready_follower = [&](int member) {
      const EtcdMemberStatus& status = get_status(member);
      return outage.members[member].answered_probe_time >= silence_end &&
             status.raft_term == raft_term_ && status.leader_id != 0 && !status.IsLeader() &&
             status.applied_index >= status.committed_index;
    };
    if (!is_ready_follower(candidate) || !is_ready_follower(voter)) continue;
    if (!state.has_failed && is_runnable_(leader)) {
      state.unanswered_probe_time = kNever;
      continue;
    }
    if (get_status(voter).committed_index > get_status(candidate).committed_index)
      std::swap(candidate, voter);
    return Election{candidate, get_status(candidate), get_status(candidate).leader_id};
  }
  return std::nullopt;
}

// A candidate whose log is shorter than the voter's loses, and the status does not show the length.
// Its term is that of the last applied entry, so the lost election shows only as an absent leader.
std::optional<EtcdLeaderMonitor::Election> EtcdLeaderMonitor::SelectSecondElection(
    const Outage& outage) const {
  const Election& first = outage.first_election.value();
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    const Member& state = outage.members[member];
    if (member != first.candidate && state.status.member_id != first.failed_leader_id &&
        state.answered_probe_time >= outage.election_time + GetTimeout() &&
        state.status.raft_term == raft_term_ && state.status.leader_id == 0 &&
        state.status.applied_index >= state.status.committed_index) {
      Election election{member, state.status, first.failed_leader_id};
      ++election.status.raft_term;
      return election;
    }
  }
  return std::nullopt;
}

EtcdLeaderMonitor::Actions EtcdLeaderMonitor::Poll(Time now) {
  Actions actions;
  if (!outage_) return actions;
  Outage& outage = *outage_;
  actions.has_new_leader = std::ranges::any_of(outage.members, [&](const Member& member) {
    return member.status.raft_term > raft_term_ && member.status.IsLeader();
  });
  if (actions.has_new_leader || now >= outage.start_time + kMaxElectionTimeout) {
    raft_term_ = 0;
    outage_.reset();
    return actions;
  }
  if (!outage.first_election) {
    actions.election = outage.first_election = SelectFirstElection(outage);
    outage.election_time = now;
  } else if (!outage.has_second_election) {
    actions.election = SelectSecondElection(outage);
    outage.has_second_election = actions.election.has_value();
  }
  if (now >= outage.probe_time) {
    actions.must_probe = outage.is_probing = true;
    outage.probe_time = now + GetTimeout() / kProbesPerTimeout;
    for (Member& member : outage.members)
      member.unanswered_probe_time = std::min(member.unanswered_probe_time, now);
  }
  return actions;
}

}  // namespace hulmesh
