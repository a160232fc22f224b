#pragma once

#include <deque>
#include <map>
#include <optional>

#include "control/commit/etcd_call.h"
#include "control/commit/log_writer.h"
#include "control/membership/epoch_scheduler.h"
#include "control/plane/commit_times.h"
#include "control/plane/event_descriptions.h"
#include "control/plane/log_follower.h"

namespace hulmesh {

// What Leadership needs from the control plane.
class LeadershipEnvironment {
 public:
  virtual ~LeadershipEnvironment() = default;

  // Takes an epoch that etcd has recorded, and passes it on.
  virtual void AdoptEpoch(EpochRecord record) = 0;
  // Returns the entries that are due. The registry has applied all earlier ones.
  [[nodiscard]] virtual std::vector<LogEntry> CollectEntries() = 0;
  [[nodiscard]] virtual UnixMilliseconds GetUnixTime() const = 0;
  virtual void Log(LogLevel level, std::string_view message) = 0;
};

// Decides whether this machine should be the root, and as the root extends the log in etcd. A
// candidate reads the log up to the head, and leads from its own epoch until a write fails.
class Leadership {
 public:
  // The references must outlive this object. `now` is the node's clock.
  Leadership(ClusterState& state, const LogLimits& limits, LogFollower& follower,
             EtcdCall etcd_call, LeadershipEnvironment& environment, const Time& now);

  // True if this machine has written the current epoch and still holds the head.
  [[nodiscard]] bool IsLeading() const { return scheduler_ && state_.record.epoch == own_epoch_; }
  // True while it leads, no transaction is in flight, and the rate of outcomes permits another.
  [[nodiscard]] bool CanPropose() const {
    return IsLeading() && !etcd_call_.IsBusy() && now_ >= next_batch_time_;
  }
  // True from a timeout of etcd or a fenced write, until etcd answers this machine again.
  [[nodiscard]] bool HasResigned() const { return probe_time_ != kNever; }
  [[nodiscard]] const CommitTimes& GetCommitTimes() const { return commit_times_; }

  // Logs the events, and adds them to the history in etcd if this machine leads.
  void RecordEvents(const std::vector<EventDescription>& events);
  // Makes the next epoch, which it requests, record `machines` as drained or not.
  void SetDrained(const MachineSet& machines, bool is_drained);
  void HandleLinkStatesChanged();
  void HandleEpochBegin();
  // An announced epoch contradicts this machine's checkpoint, or may be another cluster's, so etcd
  // must be checked.
  void HandleObsoleteEpoch();
  // Ignores the responses to other requests. Throws Error if etcd contradicts this machine.
  void HandleEtcdResponse(const EtcdResponse& response);
  void Poll(const LocalFacts& facts);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  [[nodiscard]] bool IsCandidate(const MachineSet& component) const;
  [[nodiscard]] bool HasQuorum(const MachineSet& component) const;
  // Returns the earliest time at which the candidate of `component` may record an epoch.
  [[nodiscard]] Time GetTakeoverTime(const MachineSet& component) const;
  // Returns when a root must write although it has no entry, to show the absent machines that it
  // is alive.
  [[nodiscard]] Time GetIdleWriteTime() const;
  void EvaluateLinkStates();
  void StartRead();
  void HandleRead(const LogReader& reader);
  // Notes the delay of steps that a failed or resigned root has recorded and not announced.
  void MeasureLateBatch();
  void HandleWrite(const Bytes& encoded_batch);
  // Omits the replaced hosts from the next epochs, or resigns if this machine's host is one.
  void HandleFailedWrite(const EtcdResponse& response);
  void ChargeOutcomes(const std::vector<LogEntry>& entries, std::int64_t bytes_per_second);
  void ProposeNextBatch(const LocalFacts& facts);
  // Returns the machines of `component` that the next epoch would have.
  [[nodiscard]] MachineSet SelectMembers(const MachineSet& component) const;
  void ProposeEpoch(const MachineSet& component);
  void StartWrite();
  // The events are logged when the entries that they describe are recorded.
  void ProposeEntries(std::vector<LogEntry> entries, std::vector<EventDescription> events);
  void StopLeading();
  void ResignLeadership();

  ClusterState& state_;
  const LogLimits& limits_;
  LogFollower& follower_;
  EtcdCall etcd_call_;
  LeadershipEnvironment& environment_;
  const Time& now_;
  std::optional<LogReader> reader_;
  std::optional<LogWriter> writer_;
  std::optional<EpochScheduler> scheduler_;  // Of `own_epoch_`.
  Epoch own_epoch_ = 0;                      // The latest that this machine has proposed.
  std::deque<LogEntry> unwritten_entries_;
  std::vector<EventDescription> proposed_events_;
  CommitTimes commit_times_;
  LogPosition read_start_position_ = 0;
  LogPosition late_batch_end_position_ = 0;
  Duration late_batch_delay_{};
  MachineSet drained_;  // For the next epoch.
  bool must_check_etcd_ = false;
  bool has_been_member_ = false;
  bool lacks_machines_ = false;      // The epoch omits an expected machine.
  bool has_step_in_flight_ = false;  // As of the latest Poll.
  Time evaluation_time_;
  Time last_change_time_;  // Of the link states.
  Time last_read_time_;
  Time last_write_time_{};
  Time call_time_{};            // The start of `etcd_call_`, plus this process's pauses since then.
  Time last_commit_time_{};     // Of a step, by this machine.
  Time last_search_time_;       // For this machine's component.
  int max_component_size_ = 0;  // Before its first epoch.
  // Since `first_read_time_`, etcd has answered each read, in one epoch and with this component.
  MachineSet read_component_;
  Time first_read_time_{};
  LogPosition head_position_ = 0;  // As of the latest read, and when a read first had it.
  Time head_change_time_{};
  Time candidacy_time_{};  // The earliest at which this machine may try to become the root.
  Time next_batch_time_ = Time::min();  // The earliest for entries other than epochs.
  Time probe_time_ = kNever;            // When a resigned machine checks whether etcd answers.
  Duration resignation_time_{};
};

}  // namespace hulmesh
