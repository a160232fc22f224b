#include "control/plane/leadership.h"

#include <set>
#include <utility>

#include "control/membership/root_election.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Collects the link states that the neighbors of a dead machine send at about the same time.
constexpr Duration kEvaluationDelay = 10ms;
// What a side without a quorum waits, in epoch delays, if it has no members; less if it has more.
constexpr int kMinorityDelayFactor = 4;
// A root whose epoch omits machines writes at least this often. They cannot reach it, and take over
// once the log has not grown for the timeout.
constexpr Duration kIdleWriteInterval = 5s;
constexpr Duration kIdleLogTimeout = 3 * kIdleWriteInterval;
// Once another machine has resigned, etcd is probably slow for all. At a long round trip, a
// candidate needs longer than EtcdCall::kTimeout to connect to its members and read.
constexpr int kEtcdTimeoutFactor = 3;
// A resigned machine reads etcd after this time, which doubles with each further timeout.
constexpr Duration kMinResignationTime = 5s;
constexpr Duration kMaxResignationTime = 40s;

bool HasOtherResignedMachine(const ClusterState& state) {
  MachineSet others = state.link_states.FindComponent();
  others.Erase(state.machine);
  return !state.link_states.FindResignedMachines(others).IsEmpty();
}

}  // namespace

Leadership::Leadership(ClusterState& state, const LogLimits& limits, LogFollower& follower,
                       EtcdCall etcd_call, LeadershipEnvironment& environment, const Time& now)
    : state_(state),
      limits_(limits),
      follower_(follower),
      etcd_call_(std::move(etcd_call)),
      environment_(environment),
      now_(now),
      evaluation_time_(now),
      last_change_time_(now),
      last_read_time_(now),
      last_search_time_(now) {}

void Leadership::HandleLinkStatesChanged() {
  last_change_time_ = now_;
  evaluation_time_ = std::min(evaluation_time_, now_ + kEvaluationDelay);
}

void Leadership::SetDrained(const MachineSet& machines, bool is_drained) {
  // A request is repeated in each epoch, also in the one that is being written.
  if (own_epoch_ > state_.record.epoch) return;
  drained_ = is_drained ? drained_ | machines : drained_ - machines;
  if (scheduler_) scheduler_->RequestEpoch(now_);
}

void Leadership::HandleEpochBegin() {
  drained_ = state_.record.drained;
  read_component_ = {};
  must_check_etcd_ = false;
  has_been_member_ |= state_.is_member;
  lacks_machines_ = !state_.GetExpectedMachines().IsSubsetOf(state_.view.members);
  evaluation_time_ = std::min(evaluation_time_, now_ + kEvaluationDelay);
  // Another root may have recorded an epoch with the number of this machine's proposal.
  const EpochRecord& record = state_.record;
  if (record.epoch >= own_epoch_ && !state_.IsRoot()) scheduler_.reset();
}

void Leadership::HandleObsoleteEpoch() {
  must_check_etcd_ = true;
  evaluation_time_ = std::min(evaluation_time_, now_ + kEvaluationDelay);
}

bool Leadership::IsCandidate(const MachineSet& component) const {
  return SelectCandidate(state_.config, state_.link_states, state_.record, component) ==
         state_.machine;
}

bool Leadership::HasQuorum(const MachineSet& component) const {
  // Directly after an upgrade from format version 1, the registry has members but no record.
  MachineSet members = state_.record.epoch != 0 ? state_.view.members : state_.registry.members;
  if (members.IsEmpty()) members = state_.config.GetInitialMachines();
  // With the machines that its epoch would omit, a majority could replace a larger epoch, whose
  // side would then take over again.
  return hulmesh::HasQuorum(component & (members | SelectMembers(component)), members,
                            state_.GetExpectedMachines(), state_.record.drained);
}

Time Leadership::GetTakeoverTime(const MachineSet& component) const {
  // A restarted bridge connects to one half before the other, and that gives neither a quorum.
  MachineSet survivors;
  for (const MachineId machine : component.ToVector()) {
    if (state_.link_states.IsMember(state_.record, machine)) survivors.Insert(machine);
  }
  const auto link = FindBridgeLink(state_.config.topology, state_.record, survivors);
  const bool lacks_member = !(state_.view.members - component).IsEmpty();
  if (HasQuorum(link && lacks_member ? survivors : component)) return candidacy_time_;
  if (link) {
    // A bridge that keeps failing would renew the wait for ever. Its probation has already moved
    // the root to the larger side, if there is one.
    const bool is_wait_renewed = state_.IsRoot() && state_.link_states.IsOnProbation(*link);
    return std::max(candidacy_time_,
                    (is_wait_renewed ? last_commit_time_ : last_change_time_) + kMaxEpochDelay);
  }
  if (component != read_component_) return kNever;
  // A larger live side records its epoch sooner, and this one then starts its wait again.
  const int member_count = state_.view.members.GetCount();
  const auto compute_delay = [&](int machine_count) {
    const int deficit = std::max(0, member_count - 2 * machine_count);
    return kMaxEpochDelay +
           kMinorityDelayFactor * kMaxEpochDelay * deficit / std::max(1, member_count);
  };
  if (state_.is_member)
    return first_read_time_ + compute_delay((component & state_.view.members).GetCount());
  // New processes may not have linked to the members yet, and the hosts of a starting cluster wait
  // for each other. A majority lacks its quorum only because it is drained.
  if (!has_been_member_ && !HasMajority(component, state_.GetExpectedMachines())) return kNever;
  // Each such takeover raises the number of members, which HasQuorum counts too, so two sides
  // cannot alternate. Drained machines alone are no reason for one.
  const MachineSet machines = SelectMembers(component) & state_.GetExpectedMachines();
  const MachineSet& drained = state_.record.drained;
  const int machine_count = machines.GetCount();
  if (machine_count > member_count &&
      (machines - drained).GetCount() >= (state_.view.members - drained).GetCount()) {
    return first_read_time_ + compute_delay(machine_count);
  }
  return std::max(first_read_time_, head_change_time_) + kIdleLogTimeout +
         compute_delay(machine_count);
}

Time Leadership::GetIdleWriteTime() const {
  return std::min(writer_.value().GetFlushTime(),
                  lacks_machines_ ? last_write_time_ + kIdleWriteInterval : kNever);
}

void Leadership::EvaluateLinkStates() {
  // The states of a starting cluster change all the time, and each search visits all machines.
  const bool is_starting = state_.record.epoch == 0;
  if (is_starting && now_ < last_search_time_ + kMaxLinkStateWait &&
      !state_.link_states.HasAllLinks()) {
    evaluation_time_ = last_search_time_ + kMaxLinkStateWait;
    return;
  }
  last_search_time_ = now_;
  evaluation_time_ = kNever;
  const MachineSet component = state_.link_states.FindComponent();
  // A machine that is still finding others needs no check of etcd, and an epoch would omit them.
  if (is_starting && component.GetCount() > max_component_size_) {
    max_component_size_ = component.GetCount();
    last_read_time_ = now_;
  }
  const bool is_candidate = IsCandidate(component);
  // The successor's compare-and-swap could lose against this root's commits indefinitely.
  if (IsLeading() && !is_candidate) StopLeading();
  if (IsLeading()) {
    return scheduler_->EvaluateLinkStates(component, SelectMembers(component), last_change_time_,
                                          now_);
  }
  if (!is_candidate && !must_check_etcd_) return;
  Time read_time = is_candidate ? GetTakeoverTime(component) : kNever;
  if (!state_.is_member && !state_.link_states.HasAllLinks()) {
    read_time = std::max(read_time, last_change_time_ + kMaxLinkStateWait);
  }
  // A candidate without a quorum checks whether the membership has changed. Starting machines are
  // mostly admitted before their check, and thousands of them would overload etcd.
  const bool is_urgent = must_check_etcd_ && !is_starting;
  read_time = std::min(
      read_time, last_read_time_ + (is_urgent ? EtcdCall::kRetryInterval : EtcdCall::kTimeout));
  if (now_ >= read_time) {
    StartRead();
  } else {
    evaluation_time_ = read_time;
  }
}

void Leadership::StartRead() {
  StopLeading();
  last_read_time_ = now_;
  read_start_position_ = state_.registry.position;
  Checkpoint seen = follower_.GetCheckpoint();
  seen.epoch = std::max(seen.epoch, state_.record.epoch);
  const LogReader& reader =
      reader_.emplace(state_.config, limits_, follower_.GetReplica(), follower_, seen);
  etcd_call_.Start(reader.MakeRequest(), now_);
}

void Leadership::HandleEtcdResponse(const EtcdResponse& response) {
  if (!etcd_call_.AcceptResponse(response)) return;
  if (writer_) {
    const std::optional<Bytes> encoded_batch =
        writer_->HandleResponse(response, etcd_call_.GetStartTime(), now_);
    return encoded_batch ? HandleWrite(*encoded_batch) : HandleFailedWrite(response);
  }
  if (!reader_) return;
  if (!reader_->HandleResponse(response))
    return etcd_call_.Start(reader_->MakeRequest(), now_, reader_->GetMaxResponseBytes());
  HandleRead(*reader_);
  reader_.reset();
}

void Leadership::MeasureLateBatch() {
  const auto& tail = follower_.GetReplica().GetTail();
  if (read_start_position_ == 0 || read_start_position_ == state_.registry.position ||
      tail.empty()) {
    return;
  }
  const auto batch = Decode<LogBatch>(tail.back().encoded_batch);
  const auto& outcomes = follower_.GetReplica().GetRecentOutcomes();
  if (batch.base.decided_step_count == state_.registry.decided_step_count) return;
  // The decision's time is from the clock of the earlier root.
  const UnixMilliseconds decision_time = outcomes.back().timing.decision_time;
  late_batch_delay_ = std::chrono::milliseconds(
      std::max(environment_.GetUnixTime(), decision_time) - decision_time);
  late_batch_end_position_ = state_.registry.position;
  commit_times_.RecordSteps(batch.base.decided_step_count, state_.registry.decided_step_count,
                            late_batch_delay_);
}

void Leadership::HandleRead(const LogReader& reader) {
  MeasureLateBatch();
  // Until then, a machine whose reads succeed and whose writes do not gives way to others.
  if (now_ >= probe_time_) probe_time_ = kNever;
  must_check_etcd_ = false;
  evaluation_time_ = now_ + kEvaluationDelay;
  const LogReplica& replica = follower_.GetReplica();
  const Epoch known_epoch = state_.record.epoch;
  environment_.AdoptEpoch(state_.registry.epochs.GetLatestRecord());
  if (state_.record.epoch != known_epoch && state_.is_member) {
    candidacy_time_ = now_ + kLinkStateDelay;  // The states that led to it may still be in flight.
  }
  const LogHead& head = reader.GetHead();
  if (head.cursor != replica.GetCursor() || head.epoch < state_.record.epoch) return;
  const MachineSet component = state_.link_states.FindComponent();
  if (std::exchange(read_component_, component) != component) first_read_time_ = now_;
  if (std::exchange(head_position_, head.cursor.position) != head.cursor.position)
    head_change_time_ = now_;
  std::optional<FormatUpgraded> upgrade = reader.GetUpgrade();
  if (!upgrade && (!IsCandidate(component) || now_ < GetTakeoverTime(component))) return;
  LogWriter& writer =
      writer_.emplace(limits_, replica, state_.incarnation, head, reader.GetEncodedHead());
  if (late_batch_end_position_ != 0 && late_batch_end_position_ == head.cursor.position) {
    writer.RecordLateBatch(late_batch_delay_, now_);
  }
  if (!upgrade) return ProposeEpoch(component);
  upgrade->cluster_id = writer.GetClusterId();
  const std::vector<LogEntry> entries{std::move(*upgrade)};
  ProposeEntries(entries, DescribeEntries(state_.registry, entries));
}

void Leadership::HandleWrite(const Bytes& encoded_batch) {
  for (const EventDescription& event : std::exchange(proposed_events_, {}))
    environment_.Log(event.level, event.message);
  probe_time_ = kNever;
  last_write_time_ = now_;
  const auto batch = Decode<LogBatch>(encoded_batch);
  if (const auto* record = std::get_if<EpochRecord>(&batch.entries.front())) {
    environment_.AdoptEpoch(*record);
    evaluation_time_ = now_;
    return;
  }
  follower_.AdoptBatch(encoded_batch);

  if (std::holds_alternative<FormatUpgraded>(batch.entries.front())) {
    StartRead();
  } else if (scheduler_ && state_.registry.decided_step_count > batch.base.decided_step_count) {
    scheduler_->HandleCommit(now_);
    last_commit_time_ = now_;
    commit_times_.RecordSteps(batch.base.decided_step_count, state_.registry.decided_step_count,
                              now_ - etcd_call_.GetStartTime());
  }
}

void Leadership::HandleFailedWrite(const EtcdResponse& response) {
  const HostAddress local_host = state_.link_states.GetState(state_.machine).host;
  bool is_local_host_fenced = false;
  for (const HostAddress& host : response.replaced_hosts) {
    is_local_host_fenced |= host.host_index == local_host.host_index && host.ip == local_host.ip;
    state_.link_states.FenceHost(host);
  }
  return is_local_host_fenced ? ResignLeadership() : StartRead();
}

void Leadership::ChargeOutcomes(const std::vector<LogEntry>& entries,
                                std::int64_t bytes_per_second) {
  std::int64_t byte_count = 0;
  for (const LogEntry& entry : entries) {
    if (const auto* decision = std::get_if<CallDecided>(&entry)) {
      byte_count += std::ssize(Encode(decision->outcome));
    }
  }
  next_batch_time_ = std::max(next_batch_time_, now_ - limits_.outcome_burst_time) +
                     Duration(1s) * byte_count / bytes_per_second;
}

void Leadership::ProposeNextBatch(const LocalFacts& facts) {
  if (scheduler_->IsEpochDue(facts.has_step_in_flight, now_)) {
    const MachineSet component = state_.link_states.FindComponent();
    if (now_ >= GetTakeoverTime(component)) return ProposeEpoch(component);
    environment_.Log(LogLevel::kWarning,
                     fmt::format("the root reaches only {} of {} members and stops",
                                 component.GetCount(), state_.view.members.GetCount()));
    StopLeading();
    evaluation_time_ = now_;
    return;
  }
  if (!unwritten_entries_.empty()) return StartWrite();
  if (!CanPropose()) return;
  std::vector<LogEntry> entries = environment_.CollectEntries();
  // Every transaction needs an entry.
  if (entries.empty() && now_ >= GetIdleWriteTime()) entries.emplace_back(ServingTimeAdvanced{});
  if (entries.empty()) return;
  ChargeOutcomes(entries, facts.is_etcd_short_of_space ? limits_.reduced_outcome_bytes_per_second
                                                       : limits_.outcome_bytes_per_second);
  std::vector<EventDescription> events = DescribeEntries(state_.registry, entries);
  ProposeEntries(std::move(entries), std::move(events));
}

MachineSet Leadership::SelectMembers(const MachineSet& component) const {
  // Probation protects steps, and the root knows only of those that pass through its own machine.
  if (!has_step_in_flight_ &&
      std::ranges::none_of(state_.registry.jobs.GetJobs(), &Job::HasLiveClient)) {
    return component;
  }
  const MachineSet members = state_.link_states.FindAdmissibleComponent(state_.record);
  // It keeps new processes out, but never at the price of a member. And a step needs two.
  const bool omits_member = std::ranges::any_of(
      (component - members).ToVector(),
      [&](MachineId id) { return state_.link_states.IsMember(state_.record, id); });
  return omits_member || members.GetCount() == 1 ? component : members;
}

void Leadership::ProposeEpoch(const MachineSet& component) {
  EpochRecord record{state_.registry.epoch + 1,
                     state_.machine,
                     writer_->GetClusterId(),
                     follower_.GetReplica().GetCursor(),
                     state_.link_states.MakeMemberRecords(SelectMembers(component)),
                     drained_ | state_.registry.placements.stoppable_machines};
  own_epoch_ = record.epoch;
  scheduler_.emplace(state_.config.topology, state_.link_states, record.machines);
  ProposeEntries({record}, {DescribeEpoch(state_, record)});
}

void Leadership::ProposeEntries(std::vector<LogEntry> entries,
                                std::vector<EventDescription> events) {
  for (const auto& [kind, level, message] : events) {
    writer_->AddEvent({environment_.GetUnixTime(), kind, message}, now_);
  }
  proposed_events_ = std::move(events);
  unwritten_entries_.assign(std::move_iterator(entries.begin()), std::move_iterator(entries.end()));
  StartWrite();
}

void Leadership::StartWrite() {
  std::vector<HostAddress> member_hosts;
  if (const auto* record = std::get_if<EpochRecord>(&unwritten_entries_.front())) {
    for (const MachineId member : record->GetMembers().ToVector()) {
      const HostAddress& address = state_.link_states.GetState(member).host;
      if (!address.ip.empty()) member_hosts.push_back(address);
    }
  }
  EtcdRequest request = writer_->MakeTransaction(unwritten_entries_);
  // This machine may not have learned of a replacement yet, so etcd checks the members' hosts.
  request.member_hosts = std::move(member_hosts);
  etcd_call_.Start(std::move(request), now_);
}

void Leadership::RecordEvents(const std::vector<EventDescription>& events) {
  for (const auto& [kind, level, message] : events) {
    environment_.Log(level, message);
    if (writer_) writer_->AddEvent({environment_.GetUnixTime(), kind, message}, now_);
  }
}

void Leadership::StopLeading() {
  etcd_call_.Abandon();
  reader_.reset();
  writer_.reset();
  scheduler_.reset();
  unwritten_entries_.clear();
  proposed_events_.clear();
}

void Leadership::ResignLeadership() {
  StopLeading();
  read_component_ = {};
  resignation_time_ =
      HasResigned() ? std::min(2 * resignation_time_, kMaxResignationTime) : kMinResignationTime;
  probe_time_ = now_ + resignation_time_;
  evaluation_time_ = now_ + kEvaluationDelay;
}

void Leadership::Poll(const LocalFacts& facts) {
  has_step_in_flight_ = facts.has_step_in_flight;
  if (etcd_call_.IsBusy()) {
    // A pause of this process delays its request or the reading of the answer, and not etcd.
    call_time_ =
        std::min(now_, std::max(call_time_, etcd_call_.GetStartTime()) + state_.pause_duration);
    const Duration elapsed_time = now_ - call_time_;
    if (elapsed_time < EtcdCall::kTimeout ||
        (elapsed_time < kEtcdTimeoutFactor * EtcdCall::kTimeout &&
         HasOtherResignedMachine(state_))) {
      return etcd_call_.Poll(now_);
    }
    environment_.Log(state_.IsRoot() && writer_ ? LogLevel::kWarning : LogLevel::kDebug,
                     fmt::format("etcd has not answered for {} s; machine {} resigns as the root",
                                 elapsed_time / 1s, state_.machine));
    ResignLeadership();
  }
  if (now_ >= evaluation_time_) EvaluateLinkStates();
  if (now_ >= probe_time_ && !etcd_call_.IsBusy()) StartRead();
  if (IsLeading() && !etcd_call_.IsBusy()) ProposeNextBatch(facts);
}

Time Leadership::GetNextDeadline() const {
  if (etcd_call_.IsBusy()) return etcd_call_.GetNextDeadline();
  const Time deadline = std::min(probe_time_, evaluation_time_);
  if (!IsLeading()) return deadline;
  return std::min({deadline, scheduler_->GetNextDeadline(now_),
                   CanPropose() ? GetIdleWriteTime() : next_batch_time_});
}

}  // namespace hulmesh
