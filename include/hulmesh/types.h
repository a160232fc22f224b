#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "hulmesh/error.h"

// The arguments, results and exceptions of hulmesh::Client. Matrices are row-major, a BF16 value is
// its uint16 bit pattern, and a rank is a machine index.
namespace hulmesh {

using Timeout = std::chrono::duration<double>;
// One row for all layers, or one per layer. Slot i of a row is on machine
// i / (row length / machine_count) and holds an expert id, or -1.
using PlacementMap = std::vector<std::vector<std::int16_t>>;

// The step number of a call that has none yet, or never gets one.
inline constexpr std::uint64_t kNoStep = UINT64_MAX;

// The element type of dispatch rows. A row is `hidden_size` values, followed by one scale for each
// block of them. Rows need no alignment. With scales of one byte, `hidden_size` must be a multiple
// of the block size. Of two 4-bit values, the first is in the lower half of their byte.
enum class Dtype : std::uint8_t {
  kBf16,   // Has no scales.
  kFp8,    // E4M3 (e4m3fn) values, and a float32 scale per 128.
  kMxfp8,  // E4M3 values, and an E8M0 scale per 32.
  kMxfp4,  // E2M1 values, and an E8M0 scale per 32.
  kNvfp4,  // E2M1 values, and an E4M3 scale per 16. The tensor's global scale is not in the row.
};

// The settings with which the cluster was started.
struct ClusterSettings {
  int machine_count = 0;
  int expert_count = 0;
  int top_k = 0;
  int hidden_size = 0;
  int layer_count = 0;
  int window = 0;       // Steps of one client group that may be in flight.
  bool is_fp8 = false;  // Whether `default_dtype` is Dtype::kFp8.
  bool has_client_experts = false;
  std::size_t row_bytes = 0;           // Of a dispatch row of the default dtype.
  int scale_count = 0;                 // In such a row; 0 for BF16.
  std::size_t max_token_count = 0;     // For one rank in one step.
  Dtype default_dtype = Dtype::kBf16;  // Of StepOptions::dtype.

  [[nodiscard]] Dtype GetDefaultDtype() const { return default_dtype; }
  [[nodiscard]] std::size_t GetRowBytes(Dtype dtype) const;
  [[nodiscard]] int GetScaleCount(Dtype dtype) const;
};

using ExpertIdSpan = std::variant<std::span<const std::int16_t>, std::span<const std::int32_t>,
                                  std::span<const std::int64_t>>;

// The tokens of one rank in one step. The memory that it refers to must stay valid and unchanged
// until the step has its outputs or an error, or has been cancelled or discarded.
struct TokenBatch {
  int rank = 0;
  std::size_t token_count = 0;
  // `token_count` dispatch rows; or only their values, if `scales` or `scale_codes` is given.
  std::span<const std::byte> rows;
  std::span<const float> scales;   // Empty, or [token_count, scale_count] for kFp8.
  ExpertIdSpan expert_ids;         // [token_count, top_k]. -1 skips the slot.
  std::span<const float> weights;  // [token_count, top_k]
  // Receives the BF16 [token_count, hidden_size] result. If empty, the client provides the memory.
  // Its content is unspecified unless the step returns a result for this rank. It must not overlap
  // the rows, scales or `output` of any batch of the call.
  std::span<std::uint16_t> output;
  // Replaces `scales` for the dtypes whose scale is one byte.
  std::span<const std::uint8_t> scale_codes;
};

// The combined results of one rank. Copies share the rows.
struct RankOutput {
  int rank = 0;
  std::size_t token_count = 0;
  std::span<std::uint16_t> output;  // BF16 [token_count, hidden_size]. Refused rows are NaN.
  // Per token: bit i is set if its i-th expert was unavailable. Zero means a complete result.
  std::vector<std::uint32_t> refused_slots;
  std::size_t refused_count = 0;
  std::shared_ptr<void> storage;  // Owns `output`, unless the caller provided it.
};

// Events at the client. An event that did not occur has the time of the event before it.
struct StepTimes {
  using TimePoint = std::chrono::steady_clock::time_point;
  TimePoint submitted;   // The call began or, if it waited for the window, its turn came.
  TimePoint upload_end;  // The last token row was written to a socket.
  TimePoint first_result_row;
  TimePoint last_result_row;
  TimePoint first_notice;  // The first node announced the outcome.
  TimePoint last_notice;
  TimePoint acknowledged;  // All results were verified against the outcome.
};

// An acknowledged step, whose results are complete and stored on several machines; or the early
// outputs of PendingStep::GetOutputs, whose `lost_ranks` are only those of this client; or a step
// of a client that is not durable.
struct StepResult {
  std::uint64_t step = 0;           // Unique in the cluster. kNoStep unless it is acknowledged.
  std::vector<RankOutput> outputs;  // For the client's ranks that were not lost; ascending.
  std::vector<int> lost_ranks;      // The ranks of the group that the step excludes; ascending.
  StepTimes times;

  // Throws RankLost if `rank` was lost, and InvalidArgument if the client does not own it.
  [[nodiscard]] const RankOutput& operator[](int rank) const;
};

// Identifies one client's call before its step has a number. Valid in any client of the same
// cluster, unless the call still waited for its index: only its own client knows that ticket.
struct StepTicket {
  std::uint64_t job = 0;  // 0 for a call without an index in its job.
  std::uint64_t index = 0;
  std::uint64_t client = 0;
  std::uint64_t cluster = 0;
};

// Of a non-durable step, a placement or a model id, whose outcome the cluster does not record.
inline constexpr StepTicket kNoTicket{0, kNoStep};

// Why a step failed.
enum class FailureKind : std::uint8_t {
  kUnknown,         // Only for Client::Fetch, and for a call that was never sent.
  kRejected,        // A rank's call was invalid or was cancelled.
  kMismatch,        // The ranks disagree on the layer, the mode or the label.
  kTimeout,         // The message names the late ranks, workers or holders.
  kJoin,            // A process has joined the job. All ranks restart at a common point.
  kOwnerChange,     // A worker was replaced by one that may have other weights.
  kModelMismatch,   // A worker that the step needs has another model id.
  kNoCapacity,      // The step does not fit a node's memory or the disks.
  kTooFewMachines,  // No second machine is left to store a copy.
  kAbandoned,       // No live machine has the call.
};

// The final, recorded decision on a step.
struct StepOutcome {
  std::uint64_t step = 0;  // kNoStep for a call that has ended without a step.
  bool is_committed = false;
  std::string failure_reason;
  std::vector<int> ranks;  // The ranks whose results can be fetched; ascending.
  FailureKind failure_kind = FailureKind::kUnknown;
};

// Rows for one expert. The views are valid during the call of the ExpertFunction.
struct ExpertBatch {
  int rank = 0;  // The machine that hosts the expert.
  int layer = 0;
  int expert = 0;
  std::size_t row_count = 0;
  std::span<const std::byte> rows;  // `row_count` dispatch rows.
  std::span<std::uint16_t> output;  // To be filled: unweighted BF16 [row_count, hidden_size].
  std::shared_ptr<void> storage;    // A copy keeps `rows` valid after the call.
  Dtype dtype = Dtype::kBf16;
  int hidden_size = 0;
};

// The rows that wait for the experts of one rank in one layer, grouped by expert. The views are
// valid during the call of the GroupedExpertFunction.
struct GroupedExpertBatch {
  int rank = 0;
  int layer = 0;
  std::span<const std::int32_t> experts;     // Ascending; only those that have rows.
  std::span<const std::int32_t> row_counts;  // Per entry of `experts`.
  std::size_t row_count = 0;                 // Their sum.
  std::span<const std::byte> rows;           // `row_count` dispatch rows.
  std::span<std::uint16_t> output;  // To be filled: unweighted BF16 [row_count, hidden_size].
  std::shared_ptr<void> storage;    // A copy keeps `rows` valid after the call.
  Dtype dtype = Dtype::kBf16;
  int hidden_size = 0;
  // For a function that has the outputs in memory of its own: one call of this replaces filling
  // `output`, and saves a copy. It does not block, and no longer reads its argument when it
  // returns.
  std::function<void(std::span<const std::uint16_t> output)> send_output;
};

// If one throws, the tokens of the batch go to other replicas or are refused, and the hosting
// client reports ExpertFailed.
using ExpertFunction = std::function<void(const ExpertBatch& batch)>;
using GroupedExpertFunction = std::function<void(const GroupedExpertBatch& batch)>;
// Prepares `rank` to host `experts` (one row, or one per layer) in addition to its current ones.
// If it throws, the placement is not installed.
using PlacementCallback = std::function<void(int rank, const PlacementMap& experts)>;
// Loads or drops the weights of `experts` on `rank`: one ascending row per layer, possibly empty.
using WeightCallback = std::function<void(int rank, const PlacementMap& experts)>;

// What one rank received in Client::Dispatch: one row per token that has experts on this rank,
// sorted by source rank and token index.
struct ReceivedTokens {
  int rank = 0;
  std::size_t row_count = 0;
  std::span<const std::byte> rows;          // `row_count` dispatch rows.
  std::vector<std::int32_t> source_ranks;   // [row_count]
  std::vector<std::int32_t> token_indexes;  // [row_count]: the index in the source's batch.
  std::vector<std::int32_t> expert_ids;     // [row_count, top_k]; -1 in slots of other ranks.
  std::vector<float> weights;               // [row_count, top_k]; 0 in slots of other ranks.
  std::shared_ptr<void> storage;            // Owns `rows`.
  Dtype dtype = Dtype::kBf16;               // That of the call.
};

// The expert results of one rank for Client::Combine.
struct ExpertTerms {
  int rank = 0;
  // Weighted BF16 rows of `hidden_size`: one per received row, which stands for all of its slots,
  // or one per entry of ReceivedTokens::expert_ids that is not -1, in that order.
  std::span<const std::uint16_t> terms;
};

// The step has failed: no rank has a result. So do the group's later calls that were made before
// this exception was thrown. Calls after it may succeed.
class StepFailed : public Error {
 public:
  StepFailed(const std::string& message, std::uint64_t step,
             FailureKind kind = FailureKind::kUnknown, std::uint64_t minimum_label = 0,
             std::uint64_t next_iteration = 0)
      : Error(message),
        step_(step),
        kind_(kind),
        minimum_label_(minimum_label),
        next_iteration_(next_iteration) {}
  // Returns kNoStep if the step gets its number only after an earlier dispatch is combined.
  [[nodiscard]] std::uint64_t GetStep() const { return step_; }
  [[nodiscard]] FailureKind GetKind() const { return kind_; }
  // For kMismatch: the lowest StepOptions::label among the calls that were compared. For kTimeout
  // and kRejected: that of one of the step's calls, or 0 if unknown.
  [[nodiscard]] std::uint64_t GetMinimumLabel() const { return minimum_label_; }
  // The job runs no iteration with a lower index. It is 0 unless such an index has failed the step.
  [[nodiscard]] std::uint64_t GetNextIteration() const { return next_iteration_; }

 private:
  std::uint64_t step_;
  FailureKind kind_;
  std::uint64_t minimum_label_;
  std::uint64_t next_iteration_;
};

// The timeout expired before the step was acknowledged. It may still commit, or may have committed;
// Client::GetOutcome tells. If it has committed and this client has not asked, the group's next
// step fails, since the caller may have restarted alone. After Client::ApplyPlacement,
// Client::GetPlacement tells.
class OutcomeUnknown : public Error {
 public:
  OutcomeUnknown(const std::string& message, StepTicket ticket) : Error(message), ticket_(ticket) {}
  [[nodiscard]] const StepTicket& GetTicket() const { return ticket_; }

 private:
  StepTicket ticket_;
};

// Some tokens of the client needed an expert that has no available host. The others have results.
class TokensRefused : public Error {
 public:
  TokensRefused(const std::string& message, StepResult result)
      : Error(message), result_(std::make_shared<StepResult>(std::move(result))) {}
  [[nodiscard]] const StepResult& GetResult() const { return *result_; }

 private:
  std::shared_ptr<const StepResult> result_;
};

// The rank's machine or client was absent from the step, so the rank has no result.
class RankLost : public Error {
 public:
  using Error::Error;
};

// The results or the outcome are past the retention period, or were released.
class ResultExpired : public Error {
 public:
  using Error::Error;
};

// No machine has a copy of the results.
class ResultLost : public Error {
 public:
  using Error::Error;
};

// No live machine has a copy of the results, but one of the absent machines in the message may.
class ResultUnreachable : public ResultLost {
 public:
  using ResultLost::ResultLost;
};

// No node answered within the timeout.
class Unavailable : public Error {
 public:
  using Error::Error;
};

// The cluster refuses this client permanently: another process owns its ranks or their experts, it
// was replaced, or the state directory now holds another cluster. All its calls throw this.
class ClientRejected : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

// The client's ExpertFunction threw. The message names rank, layer, expert and the exception.
class ExpertFailed : public Error {
 public:
  using Error::Error;
};

}  // namespace hulmesh
