#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/machine_set.h"
#include "protocol/outcome.h"
#include "protocol/store_messages.h"

// What etcd keeps of the outcomes that leave the history: a summary of each step, and the commit
// records of the copies whose holders were absent.
namespace hulmesh {

// Outcomes are archived in aligned chunks of this many steps.
inline constexpr std::uint64_t kArchiveChunkLength = 32;
// A summary is deleted after this many steps. Commit records stay until their holder returns.
inline constexpr std::uint64_t kSummarizedStepCount = 1 << 20;

// Identifies the committed results of one rank.
struct ResultId {
  StepId step = 0;
  MachineId rank = 0;
  HULMESH_FIELDS(step, rank)
  auto operator<=>(const ResultId&) const = default;
};

// The part of a committed outcome that concerns one rank.
struct CommitRecord {
  StepId step = 0;
  CallId key;
  RankResult result;
  HULMESH_FIELDS(step, key, result)
  bool operator==(const CommitRecord&) const = default;

  [[nodiscard]] ResultId GetResultId() const { return {step, result.rank}; }
};

// The part of an outcome that decides the status of a fetch for which no copy exists.
struct StepSummary {
  bool is_committed = false;
  MachineSet ranks;
  MachineSet empty_ranks;  // The subset of `ranks` without tokens.
  HULMESH_FIELDS(is_committed, ranks, empty_ranks)
  bool operator==(const StepSummary&) const = default;
};

[[nodiscard]] StepSummary SummarizeOutcome(const Outcome& outcome);

// Adds the writes that archive the chunk from `first_step` to `request`. Each machine in
// `informed_machines` must have stored its commit records of these steps.
void AppendArchiveWrites(StepId first_step,
                         const std::function<const Outcome&(StepId)>& get_outcome,
                         const MachineSet& informed_machines, StoreRequest& request);

[[nodiscard]] std::string MakeSummaryKey(StepId step);
// `value` is that of MakeSummaryKey(step). Throws CorruptData.
[[nodiscard]] StepSummary DecodeSummary(ByteView value, StepId step);
// Each value in the range is a std::vector<CommitRecord>.
[[nodiscard]] KeyRange MakeMissedCommitRange(MachineId holder);

}  // namespace hulmesh
