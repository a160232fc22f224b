#include "control/leadership.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Collects the link states that the neighbors of a dead machine send at about the same time.
constexpr Duration kEvaluationDelay = 10ms;
// A joining machine connects its links one by one. It is admitted once they are stable.
constexpr Duration kJoinStableTime = 100ms;
constexpr Duration kMaxJoinDelay = 1s;
// A starting cluster with missing links forms its first epoch once they are stable.
constexpr Duration kStartStableTime = 1s;
// A candidate without a quorum checks this often whether the membership has changed.
constexpr Duration kReadInterval = 3s;
constexpr Duration kStoreTimeout = 3s;
constexpr Duration kResignationTime = 5s;

}  // namespace

Leadership::Leadership(const ClusterState& state, RootHost& host, Time now)
    : state_(state),
      host_(host),
      log_(host, state.incarnation),
      evaluation_time_(now),
      last_change_time_(now),
      last_read_time_(now) {}

void Leadership::HandleLinkStatesChanged(Time now) {
  last_change_time_ = now;
  evaluation_time_ = std::min(evaluation_time_, now + kEvaluationDelay);
}

void Leadership::HandleEpochEnd(Time now) {
  service_.reset();
  epoch_need_ = EpochNeed::kNone;
  first_difference_time_ = kNever;
  must_check_store_ = false;
  evaluation_time_ = std::min(evaluation_time_, now + kEvaluationDelay);
}

void Leadership::HandleViewChanged() {
  if (service_) weights_->SetView(state_.view);
}

MachineId Leadership::SelectCandidate(const MachineSet& component) const {
  const EpochRecord& record = state_.record;
  const auto get_rank = [&](MachineId machine) {
    const LinkState& link_state = state_.link_states.GetState(machine);
    const bool is_member =
        record.epoch != 0 && record.machines[machine].incarnation == link_state.incarnation;
    return std::tuple(link_state.has_resigned, !is_member, machine != record.root, machine);
  };
  const std::vector<MachineId> machines = component.ToVector();
  return *std::min_element(machines.begin(), machines.end(), [&](MachineId left, MachineId right) {
    return get_rank(left) < get_rank(right);
  });
}

// Half of the members suffice, since the side that loses the compare-and-swap has none of the new
// members. A majority of all machines suffices too, in case the last members never return.
bool Leadership::HasQuorum(const MachineSet& component) const {
  const int machine_count = state_.config.GetMachineCount();
  const MachineSet members =
      state_.record.epoch == 0 ? MachineSet::MakeFull(machine_count) : state_.view.members;
  return 2 * (component & members).GetCount() >= members.GetCount() ||
         2 * component.GetCount() > machine_count;
}

bool Leadership::HasLostLink() const {
  for (LinkId link = 0; link < epoch_sessions_.size(); ++link) {
    if (state_.record.IsLive(link) &&
        state_.link_states.GetLiveSession(link) != epoch_sessions_[link]) {
      return true;
    }
  }
  return false;
}

void Leadership::EvaluateLinkStates(Time now) {
  evaluation_time_ = kNever;
  if (!service_) {
    EvaluateCandidacy(state_.link_states.FindComponent(), now);
  } else if (HasLostLink()) {
    epoch_need_ = EpochNeed::kImmediate;
  } else if (!state_.IsEpochOutdated()) {
    epoch_need_ = EpochNeed::kNone;
    first_difference_time_ = kNever;
  } else {
    first_difference_time_ = std::min(first_difference_time_, now);
    const Time ready_time =
        std::min(last_change_time_ + kJoinStableTime, first_difference_time_ + kMaxJoinDelay);
    if (now >= ready_time) {
      epoch_need_ = EpochNeed::kBetweenSteps;
    } else {
      evaluation_time_ = ready_time;
    }
  }
}

void Leadership::EvaluateCandidacy(const MachineSet& component, Time now) {
  const bool is_candidate = SelectCandidate(component) == state_.machine;
  if (!is_candidate && !must_check_store_) return;
  Time read_time = last_read_time_ + kReadInterval;
  if (is_candidate && HasQuorum(component)) {
    bool has_all_links = true;
    const Topology& topology = state_.config.topology;
    for (int link = 0; link < topology.GetLinkIdCount(); ++link) {
      has_all_links &= !topology.HasLink(link) || state_.link_states.GetLiveSession(link) != 0;
    }
    read_time = state_.is_member || has_all_links
                    ? candidacy_time_
                    : std::min(read_time, last_change_time_ + kStartStableTime);
  }
  if (now >= read_time) {
    StartRead(now);
  } else {
    evaluation_time_ = read_time;
  }
}

void Leadership::StartRead(Time now) {
  last_read_time_ = now;
  checkpoint_before_read_ = state_.checkpoint;
  log_.StartRead(state_.history.GetDecidedStepCount(), now);
}

void Leadership::HandleStoreResponse(const StoreResponse& response, Time now) {
  const std::optional<DecisionLog::Decisions> decisions = log_.HandleResponse(response);
  if (!decisions) return;
  if (decisions->is_conflict) {
    service_.reset();
    StartRead(now);
  } else if (decisions->is_write) {
    HandleWrite(*decisions, now);
  } else {
    HandleRead(*decisions, now);
  }
}

void Leadership::HandleRead(const DecisionLog::Decisions& decisions, Time now) {
  const DecisionLog::Head& head = log_.GetHead();
  const Checkpoint& seen = checkpoint_before_read_;
  Require<Error>(
      head.epoch >= seen.epoch && head.decided_step_count >= seen.decided_step_count,
      "etcd has epoch={} with {} decided steps, but this machine has seen epoch={} with {}: "
      "etcd was restored from an old disk",
      head.epoch, head.decided_step_count, seen.epoch, seen.decided_step_count);
  must_check_store_ = false;
  for (const Bytes& outcome : decisions.outcomes) {
    host_.AdoptOutcome({outcome, decisions.expired_calls});
  }
  const Epoch known_epoch = state_.record.epoch;
  if (decisions.epoch) host_.AdoptEpoch(*decisions.epoch);
  evaluation_time_ = now + kEvaluationDelay;
  // The link states that led to an epoch may take longer to arrive than its record in etcd.
  if (state_.record.epoch != known_epoch && state_.is_member) {
    candidacy_time_ = now + kJoinStableTime;
    return;
  }
  const MachineSet component = state_.link_states.FindComponent();
  if (head.epoch == state_.record.epoch && SelectCandidate(component) == state_.machine &&
      HasQuorum(component)) {
    ProposeEpoch(component, nullptr, now);
  }
}

void Leadership::HandleWrite(const DecisionLog::Decisions& decisions, Time now) {
  if (!decisions.epoch) {
    host_.AdoptOutcome({decisions.outcomes.front()});
    return;
  }
  const EpochRecord& record = decisions.epoch->record;
  LogEpoch(record);
  evaluation_time_ = now;
  // A machine that read the epoch from etcd may have spread it before this response arrived. The
  // reports that followed it found no service, so only another epoch makes the members repeat them.
  if (state_.record.epoch >= record.epoch) return;
  host_.AdoptEpoch(*decisions.epoch);
  if (!weights_) weights_ = MakeWeightController(state_.config);
  weights_->SetPlacement(state_.placement);
  weights_->SetView(state_.view);
  service_.emplace(state_, host_, *weights_, status_);
}

void Leadership::ProposeNextDecision(Time now) {
  StepCoordinator& steps = service_->GetSteps();
  const PlacementRows* placement = service_->GetPreparedPlacement();
  const bool needs_epoch = epoch_need_ != EpochNeed::kNone || placement != nullptr;
  steps.SetHoldsNewSteps(needs_epoch, now);
  if (epoch_need_ == EpochNeed::kImmediate || (needs_epoch && !steps.HasStartedSteps())) {
    const MachineSet component = state_.link_states.FindComponent();
    if (HasQuorum(component)) {
      if (steps.HasStartedSteps()) placement = nullptr;
      if (placement != nullptr) steps.HoldAllNewSteps();
      ProposeEpoch(component, placement, now);
    } else {
      host_.Log(LogLevel::kWarning,
                fmt::format("the root reaches only {} of {} members and stops",
                            component.GetCount(), state_.view.members.GetCount()));
      service_.reset();
      evaluation_time_ = now;
    }
  } else if (const std::optional<Outcome> outcome = steps.FindNextOutcome(now)) {
    log_.StartOutcomeWrite(*outcome, state_.history.GetNextExpiredCalls(),
                           state_.history.MakeArchiveWrites(outcome->step, state_.view.members),
                           now);
  }
}

void Leadership::ProposeEpoch(const MachineSet& component, const PlacementRows* placement,
                              Time now) {
  const DecisionLog::Head& head = log_.GetHead();
  EpochAnnouncement announcement{{head.epoch + 1, state_.machine, head.decided_step_count,
                                  state_.record.placement_version,
                                  state_.link_states.MakeMemberRecords(component)}};
  if (placement != nullptr) {
    announcement.record.placement_version = announcement.record.epoch;
    announcement.placement = *placement;
  }
  epoch_sessions_.resize(state_.config.topology.GetLinkIdCount());
  for (LinkId link = 0; link < epoch_sessions_.size(); ++link) {
    epoch_sessions_[link] = state_.link_states.GetLiveSession(link);
  }
  log_.StartEpochWrite(announcement, now);
}

void Leadership::LogEpoch(const EpochRecord& record) {
  const MachineSet members = record.GetMembers();
  std::string message =
      fmt::format("epoch {}: {} members, root {}", record.epoch, members.GetCount(), record.root);
  const MachineSet evicted = state_.view.members - members;
  const MachineSet joined = members - state_.view.members;
  if (!evicted.IsEmpty()) message += ", evicted " + evicted.ToString();
  if (!joined.IsEmpty() && state_.record.epoch != 0) message += ", joined " + joined.ToString();
  if (record.placement_version == record.epoch) message += ", new placement";
  host_.Log(evicted.IsEmpty() ? LogLevel::kInfo : LogLevel::kWarning, message);
}

void Leadership::Resign(Time now) {
  host_.Log(service_ ? LogLevel::kWarning : LogLevel::kDebug,
            fmt::format("etcd has not answered for {} s; machine {} resigns as the root",
                        kStoreTimeout / 1s, state_.machine));
  log_.Abandon();
  service_.reset();
  resignation_end_ = now + kResignationTime;
  evaluation_time_ = now + kEvaluationDelay;
}

void Leadership::Poll(Time now) {
  if (now >= resignation_end_) resignation_end_ = kNever;
  if (service_) service_->Poll(now);
  if (log_.IsBusy()) {
    if (now >= log_.GetStartTime() + kStoreTimeout) Resign(now);
    log_.Poll(now);
    return;
  }
  if (now >= evaluation_time_) EvaluateLinkStates(now);
  if (service_) ProposeNextDecision(now);
}

Time Leadership::GetNextDeadline() const {
  Time deadline =
      std::min(resignation_end_, log_.IsBusy() ? log_.GetNextDeadline() : evaluation_time_);
  if (service_) {
    deadline = std::min(deadline, service_->GetNextDeadline());
    if (!log_.IsBusy()) deadline = std::min(deadline, service_->GetSteps().GetNextDeadline());
  }
  return deadline;
}

}  // namespace hulmesh
