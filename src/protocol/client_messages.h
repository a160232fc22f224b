#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/machine_set.h"
#include "base/serialization.h"
#include "protocol/cluster_status.h"
#include "protocol/outcome.h"
#include "topology/placement.h"

// The protocol between a client and one node. A message is a uint32 size of what follows, one
// ClientMessageType byte, and the fields. One connection serves one rank of one client group.
namespace hulmesh {

inline constexpr std::size_t kMaxClientMessageBytes = 32 << 20;

// The group of a connection that submits no step. Any other group has one connection per node.
inline constexpr std::uint64_t kNoGroup = 0;

enum class ClientMessageType : std::uint8_t {
  // From the client.
  kHello = 1,
  kSubmit,
  kTokenRows,
  kResultsReceived,
  kExpertReply,
  kOutcomeQuery,
  kFetchRequest,
  kReleaseRequest,
  kStatusRequest,
  kPlacementRequest,
  kApplyPlacementRequest,
  kPlacementPrepared,
  // From the node.
  kWelcome = 64,
  kResultRow,
  kOutcomeNotice,
  kOutcomeExpired,
  kExpertRequest,
  kDispatchComplete,
  kFetchRow,
  kFetchReply,
  kStatusReply,
  kPlacementReply,
  kRequestReply,
  kPreparePlacement,
  kFatalError,
};

// The first message. The node answers with Welcome once it is a member and has caught up, or with
// FatalError. The client sends nothing else before the Welcome.
struct Hello {
  static constexpr auto kType = ClientMessageType::kHello;
  std::uint32_t protocol_version = 0;
  std::uint64_t group = 0;
  bool serves_experts = false;  // The latest such connection receives the ExpertRequests.
  HULMESH_FIELDS(protocol_version, group, serves_experts)
};

struct Welcome {
  static constexpr auto kType = ClientMessageType::kWelcome;
  std::uint32_t next_sequence = 0;  // After the group's latest step that this node knows.
  std::uint64_t decided_step_count = 0;
  HULMESH_FIELDS(next_sequence, decided_step_count)
};

// Opens this rank's part of a step; TokenRows follow. Sequences must ascend on a connection. The
// node answers with a ResultRow per token, in any order, and then with the OutcomeNotice, which may
// also come early if the step failed or this rank was lost. If the step is already decided, only
// the notice is sent. After a reconnection the client submits its undecided steps again.
struct Submit {
  static constexpr auto kType = ClientMessageType::kSubmit;
  std::uint32_t sequence = 0;
  std::uint16_t layer = 0;
  // Two-call mode: ExpertRequests go to the submitting connection, and DispatchComplete ends them.
  bool is_two_call = false;
  MachineSet world;                        // The ranks of the group.
  std::uint32_t timeout_milliseconds = 0;  // After it, the root fails the step and names the cause.
  std::string rejection;                   // If not empty, the step fails with this reason.
  std::uint32_t token_count = 0;
  std::vector<ExpertId> expert_ids;  // [token_count, top_k]
  std::vector<float> weights;        // [token_count, top_k]
  HULMESH_FIELDS(sequence, layer, is_two_call, world, timeout_milliseconds, rejection, token_count,
                 expert_ids, weights)
};

// The next whole dispatch rows of a submission, in token order.
struct TokenRows {
  static constexpr auto kType = ClientMessageType::kTokenRows;
  std::uint32_t sequence = 0;
  ByteView rows;
  HULMESH_FIELDS(sequence, rows)
};

// Provisional until a committed outcome has the digest of all of the rank's rows.
struct ResultRow {
  static constexpr auto kType = ClientMessageType::kResultRow;
  std::uint32_t sequence = 0;
  TokenResult result;
  HULMESH_FIELDS(sequence, result)
};

struct OutcomeNotice {
  static constexpr auto kType = ClientMessageType::kOutcomeNotice;
  Outcome outcome;
  HULMESH_FIELDS(outcome)
};

// The client holds this rank's results of `step`, so they may expire.
struct ResultsReceived {
  static constexpr auto kType = ClientMessageType::kResultsReceived;
  StepId step = 0;
  HULMESH_FIELDS(step)
};

// Asks for the OutcomeNotice of a step. A step that no machine has in flight is recorded as failed.
struct OutcomeQuery {
  static constexpr auto kType = ClientMessageType::kOutcomeQuery;
  StepKey key;
  StepId earliest_step = 0;  // A decided_step_count that the client knew before it submitted.
  HULMESH_FIELDS(key, earliest_step)
};

// The outcome, if there was one, is older than the history that the cluster keeps. This is final,
// and also answers a Submit.
struct OutcomeExpired {
  static constexpr auto kType = ClientMessageType::kOutcomeExpired;
  StepKey key;
  HULMESH_FIELDS(key)
};

struct SlotAssignment {
  std::uint8_t slot = 0;
  ExpertId expert = 0;
  float weight = 0;
  HULMESH_FIELDS(slot, expert, weight)
};

// One token for the experts on this machine. Needs exactly one ExpertReply.
struct ExpertRequest {
  static constexpr auto kType = ClientMessageType::kExpertRequest;
  std::uint64_t request_id = 0;
  StepKey key;
  std::uint16_t layer = 0;
  bool is_two_call = false;  // If set, the request belongs to this connection's two-call Submit.
  MachineId source = 0;
  std::uint32_t token_index = 0;
  std::vector<SlotAssignment> slots;
  ByteView row;
  HULMESH_FIELDS(request_id, key, layer, is_two_call, source, token_index, slots, row)
};

struct ExpertReply {
  static constexpr auto kType = ClientMessageType::kExpertReply;
  std::uint64_t request_id = 0;
  // BF16 rows, already weighted, whose sum stands for all slots of the request: one per slot, or
  // one for all. Empty refuses the slots.
  ByteView terms;
  HULMESH_FIELDS(request_id, terms)
};

// Two-call mode: all ExpertRequests of the step have been sent on this connection.
struct DispatchComplete {
  static constexpr auto kType = ClientMessageType::kDispatchComplete;
  std::uint32_t sequence = 0;
  HULMESH_FIELDS(sequence)
};

// Answered with FetchRows in any order, possibly repeated, and then one FetchReply.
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
  kUndecided,    // The step has no outcome yet.
  kStepFailed,   // The step has no results.
  kRankMissing,  // The outcome does not include the rank.
  kExpired,      // Past the retention period, or released.
  kLost,         // No member has a copy.
};

struct FetchReply {
  static constexpr auto kType = ClientMessageType::kFetchReply;
  std::uint64_t request_id = 0;
  FetchStatus status = FetchStatus::kOk;
  std::uint32_t token_count = 0;
  std::uint64_t digest = 0;  // As in RankResult.
  HULMESH_FIELDS(request_id, status, token_count, digest)
};

// Frees the retained results of all ranks of `step`. Answered with a RequestReply.
struct ReleaseRequest {
  static constexpr auto kType = ClientMessageType::kReleaseRequest;
  std::uint64_t request_id = 0;
  StepId step = 0;
  HULMESH_FIELDS(request_id, step)
};

struct StatusRequest {
  static constexpr auto kType = ClientMessageType::kStatusRequest;
  std::uint64_t request_id = 0;
  HULMESH_FIELDS(request_id)
};

struct StatusReply {
  static constexpr auto kType = ClientMessageType::kStatusReply;
  std::uint64_t request_id = 0;
  ClusterStatus status;
  HULMESH_FIELDS(request_id, status)
};

// Asks for the placement in use.
struct PlacementRequest {
  static constexpr auto kType = ClientMessageType::kPlacementRequest;
  std::uint64_t request_id = 0;
  HULMESH_FIELDS(request_id)
};

struct PlacementReply {
  static constexpr auto kType = ClientMessageType::kPlacementReply;
  std::uint64_t request_id = 0;
  PlacementRows rows;
  HULMESH_FIELDS(request_id, rows)
};

// Installs a placement between two steps. Answered with a RequestReply once it is in use.
struct ApplyPlacementRequest {
  static constexpr auto kType = ClientMessageType::kApplyPlacementRequest;
  std::uint64_t request_id = 0;
  PlacementRows rows;
  HULMESH_FIELDS(request_id, rows)
};

// Tells the connection that serves experts what its machine will host. Needs a PlacementPrepared.
struct PreparePlacement {
  static constexpr auto kType = ClientMessageType::kPreparePlacement;
  std::uint64_t request_id = 0;
  std::vector<std::vector<ExpertId>> hosted_experts;  // One row, or one per layer.
  HULMESH_FIELDS(request_id, hosted_experts)
};

struct PlacementPrepared {
  static constexpr auto kType = ClientMessageType::kPlacementPrepared;
  std::uint64_t request_id = 0;
  std::string error;  // If not empty, the placement is not installed.
  HULMESH_FIELDS(request_id, error)
};

struct RequestReply {
  static constexpr auto kType = ClientMessageType::kRequestReply;
  std::uint64_t request_id = 0;
  std::string error;  // Empty on success.
  HULMESH_FIELDS(request_id, error)
};

// The node closes the connection after this message.
struct FatalError {
  static constexpr auto kType = ClientMessageType::kFatalError;
  std::string reason;
  HULMESH_FIELDS(reason)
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

// Equals EncodeClientMessage of an OutcomeNotice, without encoding each rank's result again.
[[nodiscard]] inline Bytes EncodeOutcomeNotice(ByteView encoded_outcome) {
  Bytes output =
      Encode(static_cast<std::uint32_t>(1 + encoded_outcome.size()), OutcomeNotice::kType);
  output.insert(output.end(), encoded_outcome.begin(), encoded_outcome.end());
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
  Require<CorruptData>(size >= 1 && size <= kMaxClientMessageBytes,
                       "client message size={} is outside [1, {}]", size, kMaxClientMessageBytes);
  if (input.size() < 4 + size) return std::nullopt;
  const ClientMessageView message{ClientMessageType{input[4]}, input.subspan(5, size - 1)};
  input = input.subspan(4 + size);
  return message;
}

}  // namespace hulmesh
