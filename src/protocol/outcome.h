#pragma once

#include <compare>
#include <functional>
#include <optional>
#include <string>

#include "base/hash.h"
#include "base/machine_ranges.h"
#include "base/serialization.h"
#include "base/types.h"
#include "protocol/step_timing.h"

namespace hulmesh {

// Identifies a step until it is decided; the StepId is assigned with the outcome.
struct CallId {
  JobId job = 0;
  CallIndex index = 0;
  HULMESH_FIELDS(job, index)
  auto operator<=>(const CallId&) const = default;
};

// The values are stored in etcd.
enum class FailureCode : std::uint8_t {
  kRejected = 1,        // A rank's call was invalid or was cancelled.
  kMismatch = 2,        // The ranks disagree on the layer, the mode or the label.
  kTimeout = 3,         // The message names the late ranks, workers or holders.
  kJoin = 4,            // A process has joined the job.
  kOwnerChange = 5,     // A worker was replaced by one that may have other weights.
  kModelMismatch = 6,   // A worker that the step needs has another model id.
  kNoCapacity = 7,      // The step does not fit a node's memory or the disks.
  kTooFewMachines = 8,  // No second machine is left to store a copy.
  kAbandoned = 9,       // No live machine has the call.
  // A rank's iteration is below another rank's, or has committed. Clients report it as kMismatch.
  kOutdatedIteration = 10,
};

struct Failure {
  FailureCode code = FailureCode::kRejected;
  std::string message;
  // For kMismatch: the lowest Submit::label that the root saw. For kTimeout and kRejected: that of
  // one of the step's calls, or 0 if unknown. For kOutdatedIteration: the lowest iteration that
  // the job can still run.
  std::uint64_t minimum_label = 0;
  HULMESH_FIELDS(code, message, minimum_label)
  bool operator==(const Failure&) const = default;
};

// Describes the complete results of one rank in one call, or adds up those of several ranks.
struct ResultSummary {
  std::uint32_t token_count = 0;  // With padding.
  std::uint32_t refused_count = 0;
  // The sum of HashTokenResult, modulo 2^64. A token whose slots are all kNoExpert is padding: its
  // result is a row of zeros that is neither sent, stored nor hashed.
  std::uint64_t digest = 0;
  HULMESH_FIELDS(token_count, refused_count, digest)
  bool operator==(const ResultSummary&) const = default;
};

// The final decision on a call, as recorded in etcd.
struct Outcome {
  StepId step = 0;
  CallId call;
  Epoch epoch = 0;
  std::uint16_t layer = 0;
  std::optional<Failure> failure;
  MachineRanges ranks;   // Those with results. Any other rank of the job was lost in this step.
  ResultSummary totals;  // Of a failed step, only the tokens of one that has timed out.
  StepTiming timing;
  HULMESH_FIELDS(step, call, epoch, layer, failure, ranks, totals, timing)
  bool operator==(const Outcome&) const = default;

  [[nodiscard]] bool IsCommitted() const { return !failure; }
  // Returns whether the results that `rank` sealed in `seal_epoch` are the committed ones. A rank
  // has one node process in an epoch, and that process accepts one input for a call.
  [[nodiscard]] bool Includes(MachineId rank, Epoch seal_epoch) const {
    return IsCommitted() && seal_epoch == epoch && ranks.Contains(rank);
  }
};

// Finds the outcomes of decided calls and steps, in memory or in etcd.
class OutcomeFinder {
 public:
  // Gets nullptr if the outcome is past its retention, or if the job ended without that call. It is
  // called once: before FindOutcome returns, or when etcd has answered.
  using Handler = std::function<void(const Outcome* outcome)>;

  virtual ~OutcomeFinder() = default;
  virtual void FindOutcome(const CallId& call, Handler handler) = 0;
  virtual void FindOutcome(StepId step, Handler handler) = 0;
};

// The result of one token. `row` is BF16 [hidden_size], and empty if `refused_slots` is nonzero.
struct TokenResult {
  std::uint32_t token_index = 0;
  SlotMask refused_slots = 0;
  ByteView row;
  HULMESH_FIELDS(token_index, refused_slots, row)
};

[[nodiscard]] inline std::uint64_t HashTokenResult(const TokenResult& result) {
  const std::uint64_t position = (std::uint64_t{result.token_index} << 32U) | result.refused_slots;
  return MixBits(HashBytes(result.row) + MixBits(position));
}

}  // namespace hulmesh
