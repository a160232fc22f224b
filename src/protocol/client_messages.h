#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/machine_set.h"
#include "base/range_set.h"
#include "base/serialization.h"
#include "protocol/cluster_status.h"
#include "protocol/job_entries.h"
#include "protocol/outcome.h"
#include "topology/host_group.h"
#include "topology/placement.h"

// The protocol between a client and one node. A message is a uint32 size of what follows, one
// ClientMessageType byte, and the fields. One connection serves one rank of one client group.
namespace hulmesh {

inline constexpr std::size_t kMaxClientMessageBytes = 32 << 20;
// Of all rows of a placement that is read from a running cluster, or applied to it.
inline constexpr std::size_t kMaxPlacementSlotCount = 1 << 26;
inline constexpr std::size_t kMaxPlacementMessageBytes =
    kMaxClientMessageBytes + kMaxPlacementSlotCount * sizeof(ExpertId);

// The group of a connection that submits no step. Any other group has one connection per node.
inline constexpr std::uint64_t kNoGroup = 0;

enum class ClientMessageType : std::uint8_t {
  // From the client.
  kHello = 1,
  kAttach,
  kLeave,
  kHeartbeat,
  kSubmit,
  kTokenRows,
  kCombine,
  kCancel,
  kSkip,
  kResultsReceived,
  kExpertReply,
  kExpertsLoaded,
  kOutcomeQuery,
  kFetchRequest,
  kReleaseRequest,
  kStatusRequest,
  kPlacementRequest,
  kApplyPlacementRequest,
  kListResultsRequest,
  kDemandRequest,
  kDrainRequest,
  kAwaitOutcomes,
  kExpertCallsEnded,
  kCallsRetired,
  kSettingsRequest,
  kModelState,
  kExpertState,
  kStoppableRequest,
  // From the node.
  kWelcome = 64,
  kAttachReply,
  kRankState,
  kResultRow,
  kSealed,
  kOutcomeNotice,
  kOutcomeExpired,
  kRejectionNotice,
  kExpertRequest,
  kLoadExperts,
  kDispatchComplete,
  kFetchRow,
  kFetchReply,
  kStatusReply,
  kPlacementReply,
  kRequestReply,
  kFatalError,
  kListResultsReply,
  kDemandReply,
  kExpertBatchEnd,
  kRequestsCancelled,
  kCallAbandoned,
  kCallEnded,
};

// The first message. The node answers with Welcome once it is a member and has caught up, or with
// FatalError: for another cluster or expert mode, or if another connected client has this rank in
// `group` or serves its experts. The client sends only Heartbeats before the Welcome.
struct Hello {
  static constexpr auto kType = ClientMessageType::kHello;
  std::uint32_t protocol_version = 0;
  ClusterId cluster = 0;  // From the client's first Welcome.
  std::uint64_t group = 0;
  ClientDescription client;
  // The expert mode that the client read when it connected. Empty if it does not depend on it.
  std::optional<bool> has_client_experts;
  HULMESH_FIELDS(protocol_version, cluster, group, client, has_client_experts)
};

struct Welcome {
  static constexpr auto kType = ClientMessageType::kWelcome;
  ClusterId cluster = 0;
  LogPosition position = 0;
  // In the group's current job, no client has submitted this call or a later one to the node.
  CallId first_unused_call;
  HULMESH_FIELDS(cluster, position, first_unused_call)
};

// Asks the root, through any welcomed connection, to make `connected_ranks` part of the group's job
// and the workers of their machines. A client sends it when it connects, and again for ranks that
// have reconnected or are lost, and for all ranks when it changes its model id. One is outstanding
// at a time, and is repeated unchanged on another connection if needed. Until the AttachReply, the
// client sends no call from `next_index` on.
struct Attach {
  static constexpr auto kType = ClientMessageType::kAttach;
  std::uint32_t attach_number = 0;  // Counts the client's requests from 1.
  ClientDescription client;
  LogPosition connect_position = 0;  // The highest of the Welcomes before the first request.
  std::uint64_t group = 0;
  MachineRanges world;
  JobId job = 0;  // 0 if the client has none, or has made no call in it because it joins.
  MachineRanges owned_ranks;
  MachineRanges connected_ranks;
  CallIndex next_index = 0;  // The first call that the client has sent to no node.
  // The first call that has no ticket. If the client joins, the job starts here or later.
  CallIndex used_end_index = 0;
  CallId first_unused_call;  // The highest of all Welcomes.
  HULMESH_FIELDS(attach_number, client, connect_position, group, world, job, owned_ranks,
                 connected_ranks, next_index, used_end_index, first_unused_call)
};

enum class AttachStatus : std::uint8_t {
  kActive,    // `connected_ranks` take part in the calls from `next_index` on, unless lost again.
  kJoining,   // All open calls are lost. RankStates tell the failure and the next index.
  kJobEnded,  // No other client has its ranks, so it attaches again, with job=0.
  kRejected,  // Final: the client was replaced, or contradicts the job or the cluster.
};

struct AttachReply {
  static constexpr auto kType = ClientMessageType::kAttachReply;
  std::uint32_t attach_number = 0;
  AttachStatus status = AttachStatus::kRejected;
  JobId job = 0;
  std::string error;
  Epoch epoch = 0;  // In which the root has answered.
  HULMESH_FIELDS(attach_number, status, job, error, epoch)
};

enum class RankStatus : std::uint8_t { kAwaited, kActive, kJoining, kLost };

// The failed step that told a job's ranks about a joining client.
struct JoinFailure {
  StepId step = 0;
  std::string message;
  HULMESH_FIELDS(step, message)
  bool operator==(const JoinFailure&) const = default;
};

// What the log says about this connection's rank; sent whenever it changes. The client submits on a
// connection once the rank is active there with the `attach_number` that covered that connection.
// A client that is replaced gets a FatalError instead. With `attach_number` 0, it says only that no
// job of the group before `job` takes calls.
struct RankState {
  static constexpr auto kType = ClientMessageType::kRankState;
  JobId job = 0;  // Changes if a new job takes over a joiner that has made no call.
  std::uint32_t attach_number = 0;
  RankStatus status = RankStatus::kLost;
  // The rank's first call. A former joiner continues here, and counts earlier calls as noticed.
  CallIndex begin_index = 0;
  std::optional<CallIndex> start_index;     // Of the job's latest start.
  std::optional<JoinFailure> join_failure;  // The client's next call raises it, once.
  HULMESH_FIELDS(job, attach_number, status, begin_index, start_index, join_failure)
  bool operator==(const RankState&) const = default;
};

// Has the effect of closing the connection. The node closes it once the log has recorded that, so
// that the group's next client does not join the job that is ending.
struct Leave {
  static constexpr auto kType = ClientMessageType::kLeave;
  HULMESH_FIELDS()
};

// Any other message counts as one too. See kClientHeartbeatInterval. A node sends it during a
// fetch, while the holder answers.
struct Heartbeat {
  static constexpr auto kType = ClientMessageType::kHeartbeat;
  HULMESH_FIELDS()
};

// Follows each update of the client's weights, and the Hello of a client that has no model. It is
// valid before the Welcome.
struct ModelState {
  static constexpr auto kType = ClientMessageType::kModelState;
  bool has_model = true;  // False while the latest update has thrown.
  HULMESH_FIELDS(has_model)
};

// Follows each change of its values and each batch of a failing worker. It precedes the first
// ExpertsLoaded of a connection, unless it is empty.
struct ExpertState {
  static constexpr auto kType = ClientMessageType::kExpertState;
  // Bounds a link state. A worker with more failing replicas is failing as a whole.
  static constexpr std::size_t kMaxFailingExpertCount = 4096;

  bool is_failing = false;  // Every expert call of this rank's latest few batches has thrown.
  // Ascending. An expert stays after it has moved away, until the probe that follows its next load.
  std::vector<LayerExpert> failing_experts;
  HULMESH_FIELDS(is_failing, failing_experts)
};

// The label of an iteration's entry and commit is its index. Calls of different roles never pair.
enum class CallRole : std::uint8_t { kOrdinary, kIterationEntry, kIterationCommit };

// Opens this rank's part of a call; TokenRows follow. Indexes ascend on a connection, and a call is
// never sent twice to a rank, not even after a reconnection. The node answers with a ResultRow per
// token that is not padding, in any order, a Sealed per epoch, and at last the OutcomeNotice, which
// comes early if the call is decided or the rank is lost in it.
struct Submit {
  static constexpr auto kType = ClientMessageType::kSubmit;
  CallIndex index = 0;
  std::uint16_t layer = 0;
  // Two-call mode: ExpertRequests go to the submitting connection, and DispatchComplete ends them.
  bool is_two_call = false;
  DispatchDtype dtype = DispatchDtype::kBf16;
  std::uint64_t label = 0;  // Chosen by the caller. All ranks must agree on it, as on the layer.
  // One more than the latest call for which the caller had got any exception, and StepFailed, when
  // it made this call; or 0. A call fails if its caller has not noticed the job's latest failure.
  CallIndex error_end_index = 0;
  CallIndex failed_end_index = 0;
  std::uint32_t timeout_milliseconds = 0;  // After it, the root fails the step and names the cause.
  std::string rejection;                   // If not empty, the step fails with this reason.
  std::uint32_t token_count = 0;
  std::vector<ExpertId> expert_ids;  // [token_count, top_k]
  std::vector<float> weights;        // [token_count, top_k]
  // Nobody waits for the outcome yet, so the node may delay it to share a commit with later calls.
  bool allows_delay = false;
  // One more than the latest call that the caller had rejected, or whose OutcomeUnknown it had not
  // resolved, or 0. The caller may have restarted alone, so this call fails unless the job has
  // started again after that one.
  CallIndex unresolved_end_index = 0;
  // The call fails with kJoin, since the peers have not seen the caller's earlier attempts.
  bool needs_join = false;
  // 0 in a durable job. Otherwise the client needs no call up to `index` - `open_call_count` any
  // more, and a CallEnded replaces the Sealed and the OutcomeNotice.
  std::uint16_t open_call_count = 0;
  // A non-durable call waits until its job has a start at this position or a later one.
  LogPosition min_start_position = 0;
  bool has_high_priority = false;
  CallRole role = CallRole::kOrdinary;
  std::uint16_t min_rank_count = 0;  // An iteration's commit fails with fewer ranks.
  FailureCode rejection_code = FailureCode::kRejected;  // Not sent: only the node sets another.
  // The fields of variable size are last, so that a node can refuse a message by its head.
  HULMESH_FIELDS(index, layer, is_two_call, dtype, label, error_end_index, failed_end_index,
                 timeout_milliseconds, token_count, allows_delay, unresolved_end_index, needs_join,
                 open_call_count, min_start_position, has_high_priority, role, min_rank_count,
                 rejection, expert_ids, weights)
};

// The next whole dispatch rows of a submission, in token order. Padding has none.
struct TokenRows {
  static constexpr auto kType = ClientMessageType::kTokenRows;
  CallIndex index = 0;
  ByteView rows;
  HULMESH_FIELDS(index, rows)
};

// Two-call mode: the caller now waits for the results. The timeout of the Submit ends with the
// DispatchComplete, so a call that no rank combines never times out.
struct Combine {
  static constexpr auto kType = ClientMessageType::kCombine;
  CallIndex index = 0;
  std::uint32_t timeout_milliseconds = 0;
  HULMESH_FIELDS(index, timeout_milliseconds)
};

// Withdraws Submit::allows_delay from all earlier calls.
struct AwaitOutcomes {
  static constexpr auto kType = ClientMessageType::kAwaitOutcomes;
  HULMESH_FIELDS()
};

// Stops a submitted call and fails it, unless all of this rank's tokens are finished.
struct Cancel {
  static constexpr auto kType = ClientMessageType::kCancel;
  CallIndex index = 0;
  std::string reason;
  HULMESH_FIELDS(index, reason)
};

// The caller has noticed the failure of its latest call, `next_index` - 1, and has no open call.
// The rank skips the calls up to the job's next start: the first RankState with a `start_index` of
// at least `next_index` gives the index of its next call. Repeated after a reconnection, and when a
// field changes.
struct Skip {
  static constexpr auto kType = ClientMessageType::kSkip;
  CallIndex next_index = 0;
  bool has_call = false;  // The caller has made its next call. The job does not start before that.
  // Unless 0: after it, the root fails the job's next call, as for Submit::timeout_milliseconds.
  std::uint32_t timeout_milliseconds = 0;
  HULMESH_FIELDS(next_index, has_call, timeout_milliseconds)
};

// Final, and sent once. It is durable only after the outcome.
struct ResultRow {
  static constexpr auto kType = ClientMessageType::kResultRow;
  CallIndex index = 0;
  TokenResult result;
  HULMESH_FIELDS(index, result)
};

// Follows the call's last ResultRow. The rows are the committed ones if Outcome::Includes holds for
// `epoch`; otherwise the client fetches the committed ones, and checks that they are its own.
struct Sealed {
  static constexpr auto kType = ClientMessageType::kSealed;
  CallIndex index = 0;
  Epoch epoch = 0;
  std::uint64_t digest = 0;
  HULMESH_FIELDS(index, epoch, digest)
};

struct OutcomeNotice {
  static constexpr auto kType = ClientMessageType::kOutcomeNotice;
  Outcome outcome;
  HULMESH_FIELDS(outcome)
};

// The node's last message about a non-durable call. With kAbandoned, only its rank is lost.
struct CallEnded {
  static constexpr auto kType = ClientMessageType::kCallEnded;
  CallId call;
  std::optional<Failure> failure;
  // For the calls after the caller has noticed the failure, if they must accept other workers.
  LogPosition min_start_position = 0;
  NonDurableTotals totals;   // Without a failure: this rank's tokens and time, and no step count.
  std::uint64_t digest = 0;  // Without a failure: as in ResultSummary.
  HULMESH_FIELDS(call, failure, min_start_position, totals, digest)
};

// To any node: the client needs no call of its non-durable job before this one any more.
struct CallsRetired {
  static constexpr auto kType = ClientMessageType::kCallsRetired;
  CallId first_open_call;
  NonDurableTotals outcomes;  // Of the calls that no earlier message has counted.
  HULMESH_FIELDS(first_open_call, outcomes)
};

// The call is certain to fail, but gets its step number only after the job's earlier calls.
struct RejectionNotice {
  static constexpr auto kType = ClientMessageType::kRejectionNotice;
  CallId call;
  Failure failure;
  HULMESH_FIELDS(call, failure)
};

// The caller has this rank's results of `step` and their acknowledgement, so they may expire.
struct ResultsReceived {
  static constexpr auto kType = ClientMessageType::kResultsReceived;
  StepId step = 0;
  HULMESH_FIELDS(step)
};

// Asks any node for the OutcomeNotice of a call, which is sent when the call is decided.
struct OutcomeQuery {
  static constexpr auto kType = ClientMessageType::kOutcomeQuery;
  CallId call;
  bool forces_outcome = false;  // If no live machine has the call, it is recorded as failed.
  ClientId client = 0;  // That has made the call. With 0, the index may be that of its successor.
  HULMESH_FIELDS(call, forces_outcome, client)
};

// The call gets no step, since its job has ended or its client was replaced first. This is final,
// and also answers a Submit.
struct CallAbandoned {
  static constexpr auto kType = ClientMessageType::kCallAbandoned;
  CallId call;
  HULMESH_FIELDS(call)
};

// The call's outcome is past its retention, or its job has long ended without it. This is final,
// and also answers a Submit.
struct OutcomeExpired {
  static constexpr auto kType = ClientMessageType::kOutcomeExpired;
  CallId call;
  bool is_unreachable = false;  // See Registry::MayLackOutcomes. A later query may then succeed.
  HULMESH_FIELDS(call, is_unreachable)
};

struct SlotAssignment {
  // A source that has this many slots for a host in each call rarely has none in the next.
  static constexpr std::uint32_t kMinAnnouncedCount = 8;

  std::uint8_t slot = 0;
  ExpertId expert = 0;
  float weight = 0;
  // How many slots the token's source sends to this host in the call, or 0 if it does not say.
  std::uint16_t announced_slot_count = 0;
  HULMESH_FIELDS(slot, expert, weight, announced_slot_count)
};

// One token for the experts on this machine. Needs one ExpertReply, which is ignored if it is late.
struct ExpertRequest {
  static constexpr auto kType = ClientMessageType::kExpertRequest;
  std::uint64_t request_id = 0;
  CallId call;
  std::uint16_t layer = 0;
  bool is_two_call = false;  // If set, the request belongs to this connection's two-call Submit.
  DispatchDtype dtype = DispatchDtype::kBf16;
  MachineId source = 0;
  std::uint32_t token_index = 0;
  std::vector<SlotAssignment> slots;
  ByteView row;
  std::uint64_t model_hash = 0;  // Of the step. The worker may have changed its model since.
  bool has_high_priority = false;
  HULMESH_FIELDS(request_id, call, model_hash, has_high_priority, layer, is_two_call, dtype, source,
                 token_index, slots, row)
};

// The worker may run the one-call requests so far. A LoadExperts has that effect too.
struct ExpertBatchEnd {
  static constexpr auto kType = ClientMessageType::kExpertBatchEnd;
  HULMESH_FIELDS()
};

// The node no longer needs replies to these one-call requests, so the worker may skip them.
struct RequestsCancelled {
  static constexpr auto kType = ClientMessageType::kRequestsCancelled;
  RangeSet request_ids;
  bool needs_reply = false;  // The worker may be blocked. Answered with an ExpertCallsEnded.
  HULMESH_FIELDS(request_ids, needs_reply)
};

// The expert calls that ran when a RequestsCancelled arrived, on any rank, have returned.
struct ExpertCallsEnded {
  static constexpr auto kType = ClientMessageType::kExpertCallsEnded;
  HULMESH_FIELDS()
};

struct ExpertReply {
  static constexpr auto kType = ClientMessageType::kExpertReply;
  std::uint64_t request_id = 0;
  SlotMask failed_slots = 0;  // Those whose expert raised, or whose handle was discarded.
  // BF16 rows, already weighted, whose sum stands for all slots of the request: one per slot, or
  // in a two-call step one for all. Empty if `failed_slots` is nonzero.
  ByteView terms;
  std::uint32_t row_nanoseconds = 0;  // In the expert function, per row of the request's batch.
  // The slots have failed only because the worker changes its model id, which the log will record.
  bool is_model_changing = false;
  // The worker gains nothing from batches that exceed its cache.
  bool are_calls_cheap = false;
  // One-call steps: the slots have failed only because the worker has no memory for them now.
  bool lacks_memory = false;
  HULMESH_FIELDS(request_id, failed_slots, is_model_changing, are_calls_cheap, lacks_memory,
                 row_nanoseconds, terms)
};

// Names all experts that the worker must hold from now on; it may drop any other. Sent whenever the
// worker attaches and whenever they change, and answered with ExpertsLoaded. The node sends
// requests only for experts that the worker has confirmed and that no later LoadExperts has
// omitted.
struct LoadExperts {
  static constexpr auto kType = ClientMessageType::kLoadExperts;
  std::uint64_t request_id = 0;
  bool is_initial_placement = false;           // No other placement was ever prepared.
  std::vector<std::vector<ExpertId>> experts;  // One row, or one per layer; each ascending.
  // Those of them that are in the prepared placement. No row if none is prepared.
  std::vector<std::vector<ExpertId>> prepared_experts;
  // Those of them that the placement in use lacks. If their load fails,
  // another request follows without them.
  std::vector<std::vector<ExpertId>> transient_experts;
  // Failing replicas whose experts lose another host in the prepared placement.
  std::vector<LayerExpert> probed_experts;
  HULMESH_FIELDS(request_id, is_initial_placement, experts, prepared_experts, transient_experts,
                 probed_experts)
};

struct ExpertsLoaded {
  static constexpr auto kType = ClientMessageType::kExpertsLoaded;
  std::uint64_t request_id = 0;
  std::string error;  // If not empty, no additional expert is confirmed.
  HULMESH_FIELDS(request_id, error)
};

// Two-call mode: all ExpertRequests of the call have been sent on this connection.
struct DispatchComplete {
  static constexpr auto kType = ClientMessageType::kDispatchComplete;
  CallIndex index = 0;
  // Nobody has compared their calls with the others', so the client refuses their requests.
  MachineRanges lost_ranks;
  HULMESH_FIELDS(index, lost_ranks)
};

// Answered with FetchRows in any order, possibly repeated, and then one FetchReply. Padding has
// none.
struct FetchRequest {
  static constexpr auto kType = ClientMessageType::kFetchRequest;
  std::uint64_t request_id = 0;
  StepId step = 0;
  MachineId rank = 0;
  HULMESH_FIELDS(request_id, step, rank)
};

struct FetchRow {
  static constexpr auto kType = ClientMessageType::kFetchRow;
  std::uint64_t request_id = 0;
  std::uint32_t token_count = 0;
  TokenResult result;
  HULMESH_FIELDS(request_id, token_count, result)
};

enum class FetchStatus : std::uint8_t {
  kOk,
  kUndecided,      // The step has no outcome yet.
  kStepFailed,     // The step has no results.
  kRankMissing,    // The outcome does not include the rank.
  kExpired,        // Past the retention period, or released.
  kLost,           // No machine has a copy.
  kUnreachable,    // No member has a copy, but one of `absent_machines` may.
  kOutcomeMissed,  // By a recovery of the log. Sealed copies may wait for its import.
};

struct FetchReply {
  static constexpr auto kType = ClientMessageType::kFetchReply;
  std::uint64_t request_id = 0;
  FetchStatus status = FetchStatus::kOk;
  std::uint32_t token_count = 0;
  std::uint64_t digest = 0;  // As in ResultSummary.
  ClientId client = 0;       // That submitted the tokens; 0 for a result of format version 1.
  MachineSet absent_machines;
  HULMESH_FIELDS(request_id, status, token_count, digest, client, absent_machines)
};

// Frees the retained results of all ranks of `step_count` steps from `step` on. Answered with a
// RequestReply.
struct ReleaseRequest {
  static constexpr auto kType = ClientMessageType::kReleaseRequest;
  std::uint64_t request_id = 0;
  StepId step = 0;
  std::uint64_t step_count = 1;
  HULMESH_FIELDS(request_id, step, step_count)
};

// Asks for the steps from `first_step` on that have retained results.
struct ListResultsRequest {
  static constexpr auto kType = ClientMessageType::kListResultsRequest;
  std::uint64_t request_id = 0;
  StepId first_step = 0;
  HULMESH_FIELDS(request_id, first_step)
};

struct StoredStep {
  StepId step = 0;
  JobId job = 0;  // 0 for a step of format version 1.
  MachineSet ranks;
  MachineSet unclaimed_ranks;  // No client has received their results.
  MachineSet lost_ranks;       // No member has a copy.
  std::uint64_t token_count = 0;
  HULMESH_FIELDS(step, job, ranks, unclaimed_ranks, lost_ranks, token_count)
};

struct ListResultsReply {
  static constexpr auto kType = ClientMessageType::kListResultsReply;
  std::uint64_t request_id = 0;
  std::vector<StoredStep> steps;  // The lowest ones, ascending. Empty only if there is none.
  HULMESH_FIELDS(request_id, steps)
};

struct StatusRequest {
  static constexpr auto kType = ClientMessageType::kStatusRequest;
  std::uint64_t request_id = 0;
  // After this time without the root's status, the machine answers from its own replica.
  std::uint16_t root_timeout_milliseconds = 0;
  HULMESH_FIELDS(request_id, root_timeout_milliseconds)
};

struct StatusReply {
  static constexpr auto kType = ClientMessageType::kStatusReply;
  std::uint64_t request_id = 0;
  ClusterStatus status;
  HULMESH_FIELDS(request_id, status)
};

// Asks for the placement in use. The node answers from its replica, which is current if it has just
// answered a StatusRequest.
struct PlacementRequest {
  static constexpr auto kType = ClientMessageType::kPlacementRequest;
  std::uint64_t request_id = 0;
  bool is_before_drain = false;  // Instead, PlacementTable::GetRowsBeforeDrain.
  HULMESH_FIELDS(request_id, is_before_drain)
};

// The state from which a placement is computed.
struct PlacementBasis {
  std::uint32_t version = 0;  // Of the placement in use.
  MachineSet drained;
  HULMESH_FIELDS(version, drained)
  bool operator==(const PlacementBasis&) const = default;
};

inline constexpr int kUnlimitedSlotCount = INT32_MAX;

struct PlacementReply {
  static constexpr auto kType = ClientMessageType::kPlacementReply;
  std::uint64_t request_id = 0;
  PlacementRows rows;
  PlacementBasis basis;
  // Per machine: the experts that its worker can hold in one layer. 0 if it has no worker, or one
  // that cannot take other experts than those that it has.
  std::vector<int> slot_limits;
  std::vector<HostGroup> model_groups;  // Empty if all workers have one model.
  MachineSet assigned_machines;         // Those that have, or have had, a worker.
  MachineSet absent_machines;           // Both as in ClusterStatus.
  SettingOverrides setting_overrides;
  ReplicaSet unloadable_replicas;  // With `is_before_drain`; see StaticExpertTable.
  HULMESH_FIELDS(request_id, rows, basis, unloadable_replicas, slot_limits, model_groups,
                 assigned_machines, absent_machines, setting_overrides)
};

// Answered with a RequestReply once the placement is in use, or is certain not to be installed.
struct ApplyPlacementRequest {
  static constexpr auto kType = ClientMessageType::kApplyPlacementRequest;
  std::uint64_t request_id = 0;  // Random, so that the root recognizes a repeated request.
  std::uint32_t timeout_milliseconds = 0;  // After it, the root abandons the change.
  PlacementRows rows;
  // Set if `rows` are computed from the cluster's state. The request then fails with
  // kOutdatedBasisError if that state has changed, and takes no expert's last serving host.
  std::optional<PlacementBasis> basis;
  bool is_for_drain = false;  // Computed by `drain` or `undrain`.
  // It ends refusals, so it does not wait for a retirement if the workers have the slots.
  bool is_repair = false;
  // If this request's placement is being prepared, it fails with kOutdatedBasisError.
  std::optional<std::uint64_t> preempted_request_id;
  // Set by a node instead of `rows`. The request fails with it, unless its change has begun.
  std::string refusal;
  HULMESH_FIELDS(request_id, timeout_milliseconds, rows, basis, is_for_drain, is_repair,
                 preempted_request_id, refusal)
};

inline constexpr const char* kOutdatedBasisError =
    "the placement or the drained machines have changed since this placement was computed";

// Takes machines out of service, or back. Answered with a RequestReply once an epoch records that.
// Stoppable machines stay drained.
struct DrainRequest {
  static constexpr auto kType = ClientMessageType::kDrainRequest;
  std::uint64_t request_id = 0;  // Random, so that the root recognizes a repeated request.
  MachineSet machines;
  bool is_drained = false;
  HULMESH_FIELDS(request_id, machines, is_drained)
};

// Answered with a RequestReply once the log has its StoppableChanged entry.
struct StoppableRequest {
  static constexpr auto kType = ClientMessageType::kStoppableRequest;
  std::uint64_t request_id = 0;  // Random, so that the root recognizes a repeated request.
  MachineSet machines;
  bool is_stoppable = false;
  HULMESH_FIELDS(request_id, machines, is_stoppable)
};

// Answered with a RequestReply once the log has the changes, or has their refusal.
struct SettingsRequest {
  static constexpr auto kType = ClientMessageType::kSettingsRequest;
  std::uint64_t request_id = 0;  // Random, so that the root recognizes a repetition.
  SettingOverrides changes;
  HULMESH_FIELDS(request_id, changes)
};

struct RequestReply {
  static constexpr auto kType = ClientMessageType::kRequestReply;
  std::uint64_t request_id = 0;
  std::string error;        // Empty on success.
  MachineSet failed_hosts;  // Of an ApplyPlacementRequest: their workers have not loaded it.
  HULMESH_FIELDS(request_id, error, failed_hosts)
};

// The node closes the connection after this message.
struct FatalError {
  static constexpr auto kType = ClientMessageType::kFatalError;
  std::string reason;
  bool is_permanent = false;  // The client must not reconnect, and fails all its calls.
  HULMESH_FIELDS(reason, is_permanent)
};

template <typename Message>
void AppendClientMessage(const Message& message, Bytes& output) {
  const std::size_t start = output.size();
  Writer writer(output);
  writer.Write(std::uint32_t{0});
  writer.Write(Message::kType);
  writer.Write(message);
  StoreUnaligned(&output[start], static_cast<std::uint32_t>(output.size() - start - 4));
}

template <typename Message>
[[nodiscard]] Bytes EncodeClientMessage(const Message& message) {
  Bytes output;
  AppendClientMessage(message, output);
  return output;
}

struct ClientMessageView {
  ClientMessageType type{};
  ByteView body;  // For Decode<Message>.
};

// Removes the first message from `input`, or returns std::nullopt if it is incomplete. Throws
// CorruptData if its size is invalid.
[[nodiscard]] inline std::optional<ClientMessageView> TakeClientMessage(ByteView& input) {
  if (input.size() < 4) return std::nullopt;
  const std::size_t size = LoadUnaligned<std::uint32_t>(input.data());
  const bool may_have_placement = input.size() == 4 ||
                                  ClientMessageType{input[4]} == PlacementReply::kType ||
                                  ClientMessageType{input[4]} == ApplyPlacementRequest::kType ||
                                  ClientMessageType{input[4]} == LoadExperts::kType;
  const std::size_t limit = may_have_placement ? kMaxPlacementMessageBytes : kMaxClientMessageBytes;
  Require<CorruptData>(size >= 1 && size <= limit, "client message size={} is outside [1, {}]",
                       size, limit);
  if (input.size() < 4 + size) return std::nullopt;
  const ClientMessageView message{ClientMessageType{input[4]}, input.subspan(5, size - 1)};
  input = input.subspan(4 + size);
  return message;
}

}  // namespace hulmesh
