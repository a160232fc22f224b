#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/shared_vector.h"
#include "protocol/client_messages.h"
#include "protocol/job_entries.h"

namespace hulmesh {

// Starts the message of a timeout, which may be recorded with another FailureCode.
inline constexpr std::string_view kTimeoutPrefix = "timeout: ";

// One client of a job.
struct JobClient {
  ClientDescription description;
  std::uint32_t attach_number = 0;      // Of its latest recorded request.
  std::uint32_t placement_version = 0;  // At its first one.
  bool is_newcomer = false;             // It joins, and has made no call in this job.
  bool was_admitted_as_joiner = false;  // By that request.
  bool has_left = false;
  std::optional<JoinFailure> join_failure;  // Set once the other ranks have been told of its join.
  HULMESH_FIELDS(description, attach_number, placement_version, is_newcomer, was_admitted_as_joiner,
                 has_left, join_failure)
};

// One rank of a job's world. It takes part in the calls [begin_index, end_index).
struct JobRank {
  static constexpr CallIndex kNoEnd = UINT64_MAX;

  MachineId rank = 0;
  RankStatus status = RankStatus::kAwaited;
  ClientId client = 0;  // The latest owner.
  std::uint32_t attach_number = 0;
  CallIndex begin_index = 0;
  CallIndex end_index = kNoEnd;
  // While it is lost: the call with which its client could continue as if nothing had happened.
  CallIndex resume_index = kNoEnd;
  HULMESH_FIELDS(rank, status, client, attach_number, begin_index, end_index, resume_index)

  [[nodiscard]] bool IsInCall(CallIndex index) const {
    return index >= begin_index && index < end_index;
  }
  bool operator==(const JobRank&) const = default;
};

struct JobStart {
  CallIndex index = 0;  // A start that follows only a change of the model id keeps it.
  LogPosition position = 0;
  std::string model_id;
  HULMESH_FIELDS(index, position, model_id)
};

struct JobFailure {
  CallIndex index = 0;
  Failure failure;
  HULMESH_FIELDS(index, failure)
};

// One run of a group's clients, as a function of the log. A job begins suspended, and each failure
// suspends it again: no call runs until all ranks have submitted the same one and noticed the
// failure. A client's change of its model id suspends it without a failure. The reasons are in
// journal/jobs-and-pairing.md and journal/model-identity.md.
struct Job {
  JobId id = 0;
  std::uint64_t group = 0;
  bool is_superseded = false;  // The group has a newer job.
  bool is_running = false;
  // Changes whenever a report on an undecided call may have become false.
  std::uint32_t version = 0;
  CallIndex next_index = 0;      // The first undecided call.
  CallIndex used_end_index = 0;  // No lost or joining rank has used a call from this one on.
  std::optional<JobStart> start;
  std::optional<JobFailure> failure;   // The latest that the callers must notice.
  std::vector<JobFailure> rejections;  // Undecided calls that are certain to fail.
  SharedVector<JobRank> ranks;         // Ascending.
  std::vector<JobClient> clients;      // The latest owners of `ranks`.
  HULMESH_FIELDS(id, group, is_superseded, is_running, version, next_index, used_end_index, start,
                 failure, rejections, ranks, clients)

  // Both return nullptr if there is none.
  [[nodiscard]] const JobRank* FindRank(MachineId rank) const;
  [[nodiscard]] const JobClient* FindClient(ClientId client) const;

  [[nodiscard]] MachineSet GetWorld() const;
  [[nodiscard]] MachineSet GetRanks(RankStatus status) const;
  // Returns the ranks that take part in an undecided call, awaited ones included.
  [[nodiscard]] MachineSet GetCallRanks(CallIndex index) const;
  [[nodiscard]] bool IsInCall(MachineId rank, CallIndex index) const;

  // True if the rank's client has been part of the job, and is active or returning.
  [[nodiscard]] bool IsLive(const JobRank& rank) const;
  [[nodiscard]] bool HasLiveClient() const;
  // True if all ranks are lost, and all calls that they have made are decided.
  [[nodiscard]] bool IsIdle() const;
  [[nodiscard]] bool HasNewcomer() const;
  // A join is announced by a failure that tells the other ranks.
  [[nodiscard]] bool HasAnnouncedJoin() const;
  [[nodiscard]] bool HasUnannouncedJoin() const;
  [[nodiscard]] Failure MakeJoinFailure() const;
  [[nodiscard]] const Failure* FindRejection(CallIndex index) const;
  // True if it is suspended, and its latest failure was a timeout.
  [[nodiscard]] bool HasTimedOut() const;
  // True if it is suspended by a failure that every caller must get as StepFailed.
  [[nodiscard]] bool NeedsStepFailed() const;
  // Returns whether the caller of a Submit with these fields had noticed the latest failure.
  [[nodiscard]] bool IsNoticed(CallIndex error_end_index, CallIndex failed_end_index) const;

  void ApplyEntry(const ClientAttached& entry);
  void ApplyEntry(const RanksLost& entry);
  void ApplyEntry(const JobStarted& entry, LogPosition position);
  void ApplyEntry(const CallDecided& entry);
  void ApplyEntry(const CallRejected& entry);
  // Makes the ranks outside `members` lost from the first undecided call.
  void EvictRanks(const MachineSet& members);
};

}  // namespace hulmesh
