#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/machine_set.h"
#include "base/range_set.h"
#include "protocol/checkpoint.h"
#include "protocol/etcd_messages.h"
#include "protocol/outcome.h"

// Reads the files and etcd values of format version 1. Decoding throws CorruptData.
namespace hulmesh::format1 {

struct StepKey {
  std::uint64_t group = 0;
  std::uint32_t sequence = 0;
  HULMESH_FIELDS(group, sequence)
  bool operator==(const StepKey&) const = default;
};

struct RankResult {
  MachineId rank = 0;
  ResultSummary summary;
  std::array<MachineId, 3> backup_holders{};
  HULMESH_FIELDS(rank, summary, backup_holders)
};

struct CommitRecord {
  StepId step = 0;
  StepKey key;
  RankResult result;
  HULMESH_FIELDS(step, key, result)
};

struct StepOutcome {
  StepId step = 0;
  StepKey key;
  Epoch epoch = 0;
  std::uint16_t layer = 0;
  bool is_committed = false;
  std::string failure_reason;
  std::vector<RankResult> results;
  HULMESH_FIELDS(step, key, epoch, layer, is_committed, failure_reason, results)
};

struct StepSummary {
  bool is_committed = false;
  MachineSet ranks;
  MachineSet empty_ranks;  // The subset of `ranks` without tokens.
  HULMESH_FIELDS(is_committed, ranks, empty_ranks)
};

// The content of a `segment-N` file.
struct Copy {
  StepKey key;
  MachineId rank = 0;
  ResultSummary summary;
  std::optional<StepId> step;     // From its commit record.
  std::vector<TokenResult> rows;  // Point into the file's content.
};

// The content of the `retention` files.
struct RetentionLedger {
  StepId first_recent_step = 0;
  RangeSet released_steps;
  std::map<MachineId, RangeSet> received_steps;
};

inline constexpr std::array<const char*, 2> kCheckpointNames{"checkpoint-0", "checkpoint-1"};
inline constexpr std::array<const char*, 2> kRetentionNames{"retention-0", "retention-1"};
[[nodiscard]] bool IsCopyName(const std::string& file_name);

// Returns std::nullopt unless `content` is a complete and intact copy.
[[nodiscard]] std::optional<Copy> DecodeCopy(ByteView content, const std::string& file_name);
// Both take the contents of a pair of files, and return zeros if neither is intact. The
// checkpoint's `log_hash` is the hash of the last outcome's value in etcd.
[[nodiscard]] Checkpoint DecodeCheckpoint(const std::array<Bytes, 2>& contents);
[[nodiscard]] RetentionLedger DecodeRetentionLedger(const std::array<Bytes, 2>& contents);

// Each value is a StepOutcome; etcd has the last 128.
[[nodiscard]] KeyRange MakeOutcomeRange();
// Each value is a std::vector<CommitRecord> of older steps, during which `holder` was absent.
[[nodiscard]] KeyRange MakeMissedCommitRange(MachineId holder);
[[nodiscard]] std::vector<KeyRange> MakeSummaryReads(StepId step);
// Takes the result of MakeSummaryReads(step). Returns std::nullopt if the step is too old.
[[nodiscard]] std::optional<StepSummary> DecodeSummary(const std::vector<KeyValue>& values,
                                                       StepId step);

}  // namespace hulmesh::format1
