#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/client_messages.h"
#include "protocol/limits.h"
#include "protocol/step_summary.h"

// The messages between the job layers of machines. Each is valid in one epoch, and one that names a
// Job::version is valid for that version. When either changes, its sender sends it again.
namespace hulmesh {

// Of a step in which ranks wait for the others to finish their work, so that it is never stuck.
inline constexpr std::uint64_t kOpenEndedLabel = std::uint64_t{1} << 63;

// What all ranks of a call must agree on.
struct CallShape {
  std::uint16_t layer = 0;
  bool is_two_call = false;
  std::uint64_t label = 0;
  MachineId rank = 0;  // One rank that has this shape, for messages.
  // Two-call mode: that of the tokens, if there are any, since a rank receives one array.
  std::optional<DispatchDtype> dtype;
  CallRole role = CallRole::kOrdinary;
  std::uint16_t min_rank_count = 0;  // The highest of the ranks' Submits; they need not agree.
  HULMESH_FIELDS(layer, is_two_call, label, rank, dtype, role, min_rank_count)

  // Different model ids must not fail an entry, since its kOutdatedIteration tells a rank that is
  // behind which state to load.
  [[nodiscard]] bool IsIterationEntry() const { return role == CallRole::kIterationEntry; }
  [[nodiscard]] bool IsOpenEnded() const {
    return role == CallRole::kOrdinary ? label == kOpenEndedLabel
                                       : role == CallRole::kIterationCommit;
  }
};

// Returns a failure that names both shapes, unless they agree.
[[nodiscard]] std::optional<Failure> FindMismatch(const CallShape& left, const CallShape& right);

enum class ReportKind : std::uint8_t {
  kSubmitted,  // For the next call of a suspended job: the rank has noticed the failure.
  kDelivered,  // Two-call mode: all tokens of the rank have reached their experts.
  kFinished,   // The rank's results are sealed, and all holders have confirmed them.
};
inline constexpr std::size_t kReportKindCount = 3;

// The merged contributions of `ranks`, sent to the parent once a subtree is complete.
struct CallReport {
  CallId call;
  std::uint32_t version = 0;
  ReportKind kind = ReportKind::kSubmitted;
  MachineSet ranks;
  std::optional<CallShape> shape;  // Empty if all ranks skip the call.
  ResultSummary totals;
  StepTiming timing;
  bool allows_delay = false;  // No caller of `ranks` waits for the outcome yet.
  HULMESH_FIELDS(call, version, kind, ranks, shape, totals, timing, allows_delay)
};

// Up the commit tree: a caller now waits for the outcomes of this call and all earlier ones.
struct CommitRequest {
  CallId call;
  std::uint32_t version = 0;
  HULMESH_FIELDS(call, version)
};

// From the root to all members: sync the copies of this call and of all earlier ones now.
struct SyncRequest {
  CallId call;
  HULMESH_FIELDS(call)
};

// To the root: the call must fail.
struct FailureRequest {
  CallId call;
  std::uint32_t version = 0;
  std::uint16_t layer = 0;
  Failure failure;
  // Other ranks may wait for this call before they combine an earlier one.
  bool follows_open_dispatch = false;
  HULMESH_FIELDS(call, version, layer, failure, follows_open_dispatch)
};

// To the root: a rank made this call, and so all earlier ones, before it noticed the job's failure.
struct UnnoticedCall {
  CallId call;
  std::uint32_t version = 0;
  std::uint64_t label = 0;
  HULMESH_FIELDS(call, version, label)
};

// The longest time for which the root waits for the answers to an inquiry about a known call.
inline constexpr Duration kInquiryTimeout = std::chrono::seconds(1);
// The longest inquiry about a call with `timeout`.
[[nodiscard]] constexpr Duration GetInquiryTimeout(Duration timeout) {
  return std::min(timeout / 10, kInquiryTimeout);
}
// The same as kInquiryTimeout, for a call that may be on no machine. A live client may be about to
// submit it, for example from behind its window.
inline constexpr Duration kSubmissionGracePeriod = std::chrono::seconds(2);
// The least time between two inquiries about a slow call.
inline constexpr Duration kSlowCallInterval = std::chrono::seconds(3);
// The time until a node reports a call of this `age` as slow again. All jobs do so with priority
// over the calls' tokens, so a fixed interval would starve a slow link.
[[nodiscard]] constexpr Duration GetSlowReportInterval(Duration age) {
  return std::max(age, kSlowCallInterval);
}
// The age at which it first does so. Distant machines may answer only that inquiry in time.
[[nodiscard]] constexpr Duration GetSlowCallAge(Duration timeout) {
  return std::clamp(timeout / 2, kInquiryTimeout, kSlowCallInterval);
}

enum class InquiryReason : std::uint8_t {
  kSlow,         // The status should say what the call waits for.
  kPolled,       // A caller or a Retire waits for a dispatch, which fails if a client is paused.
  kJoinExpired,  // A joiner's call has timed out. The call fails if all of its clients are paused.
  kQueried,      // The call fails if no machine has it.
  kExpired,      // The call fails.
};

// To the root: find out what the job's next call waits for. Those with kSlow go up the commit tree.
struct InquiryRequest {
  CallId call;
  std::uint32_t version = 0;
  InquiryReason reason = InquiryReason::kSlow;
  std::uint32_t wait_microseconds = 0;  // For the machines' answers.
  std::uint32_t age_milliseconds = 0;
  HULMESH_FIELDS(call, version, reason, wait_microseconds, age_milliseconds)
};

// From the root to all members, which each send a CallProgress.
struct Inquiry {
  CallId call;
  std::uint32_t version = 0;
  HULMESH_FIELDS(call, version)
};

enum class CallPhase : std::uint8_t {
  kNotSubmitted,
  kUploading,
  kRunning,
  kNotCombined,  // Two-call mode: the caller has its tokens.
  kFinished,
};

struct CallProgress {
  CallId call;
  std::uint32_t version = 0;
  CallPhase phase = CallPhase::kNotSubmitted;
  std::optional<CallShape> shape;
  bool has_open_requests = false;  // This machine's worker has not replied.
  MachineSet awaited_holders;
  MachineSet loading_hosts;  // This rank's tokens wait for their workers to connect or to load.
  bool is_client_paused = false;  // That of this rank.
  bool needs_join = false;        // The call fails with kJoin, whatever its `shape`.
  std::uint32_t token_count = 0;
  MachineSet machines_without_memory;  // As in CallWait.
  HULMESH_FIELDS(call, version, phase, shape, has_open_requests, awaited_holders, loading_hosts,
                 is_client_paused, needs_join, token_count, machines_without_memory)
};

// From the root to all members.
struct DispatchBarrier {
  CallId call;
  std::uint32_t version = 0;
  HULMESH_FIELDS(call, version)
};

// Goes down the commit tree. The root numbers those of an epoch from 1.
struct Broadcast {
  using Content = std::variant<Inquiry, DispatchBarrier, SyncRequest>;
  std::uint64_t number = 0;
  Content content;
  HULMESH_FIELDS(number, content)
};

// To the root: record a start of this non-durable job.
struct StartRequest {
  JobId job = 0;
  std::uint32_t version = 0;
  std::string model_id;
  HULMESH_FIELDS(job, version, model_id)
};

// To the root, which sends the merged summaries of all machines to all members.
struct SummaryReport {
  StepSummary summary;
  HULMESH_FIELDS(summary)
};

// To the root, once in each epoch: the latest StepSummary::totals that the sender has seen.
struct TotalsReport {
  NonDurableTotals totals;
  HULMESH_FIELDS(totals)
};

// To the root, after each change and in each epoch: what is wrong with a non-durable job's rank.
struct RankReport {
  CallId call;          // Its index is that of the stuck call.
  std::string awaited;  // Empty unless a call is stuck.
  std::uint32_t age_milliseconds = 0;
  MachineSet late_workers;
  bool has_model_mismatch = false;  // The rank's latest call has failed with kModelMismatch.
  HULMESH_FIELDS(call, awaited, age_milliseconds, late_workers, has_model_mismatch)
};

// From a rank to the hosts of its unfinished tokens in a non-durable call. Each sends a HostAnswer.
struct HostInquiry {
  CallId call;
  bool is_expired = false;  // The call has timed out.
  HULMESH_FIELDS(call, is_expired)
};

struct HostAnswer {
  HostInquiry inquiry;
  bool has_open_requests = false;  // As in CallProgress.
  HULMESH_FIELDS(inquiry, has_open_requests)
};

// Up the commit tree: `resource` was busy for most of the `interval` that has just ended.
struct UsageReport {
  BusyResource resource;
  Microseconds interval = 0;
  HULMESH_FIELDS(resource, interval)
};

struct AttachRequest {
  ConnectionId connection = 0;
  Attach attach;
  HULMESH_FIELDS(connection, attach)
};

struct AttachResponse {
  ConnectionId connection = 0;
  AttachReply reply;
  HULMESH_FIELDS(connection, reply)
};

// To the root: the sender's rank has lost this attachment of its client. The other fields are
// those of RanksLost.
struct RankDetachment {
  JobId job = 0;
  ClientId client = 0;
  std::uint32_t attach_number = 0;
  CallIndex end_index = 0;
  CallIndex used_end_index = 0;
  bool has_client_left = false;
  HULMESH_FIELDS(job, client, attach_number, end_index, used_end_index, has_client_left)
  bool operator==(const RankDetachment&) const = default;
};

// To the root: the sender's worker has disconnected.
struct WorkerDetachment {
  std::uint32_t attach_count = 0;  // Of its WorkerRecord.
  HULMESH_FIELDS(attach_count)
  bool operator==(const WorkerDetachment&) const = default;
};

using JobMessage =
    std::variant<CallReport, FailureRequest, UnnoticedCall, InquiryRequest, CallProgress,
                 AttachRequest, AttachResponse, RankDetachment, WorkerDetachment, CommitRequest,
                 Broadcast, StartRequest, SummaryReport, StepSummary, UsageReport, TotalsReport,
                 RankReport, HostInquiry, HostAnswer>;

// What the components of the job layer have to send. Each destination gets one batch per poll.
struct JobOutbox {
  std::vector<CallReport> own_reports;
  std::vector<CommitRequest> commit_requests;
  std::vector<InquiryRequest> slow_call_reports;
  std::vector<JobMessage> to_root;
  std::vector<Broadcast::Content> to_members;
  std::optional<StepSummary> summary;  // From the root to all members, down the epoch's tree.
  std::vector<std::pair<MachineId, JobMessage>> to_machines;
};

}  // namespace hulmesh
