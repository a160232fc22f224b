#include "storage/format/format1.h"

#include "storage/format/file_block.h"

namespace hulmesh::format1 {
namespace {

constexpr std::uint32_t kVersion = 1;
constexpr std::size_t kCommitOffset = 64;
constexpr std::size_t kFirstRecordOffset = 160;
constexpr std::size_t kRecordHeaderBytes = 16;
constexpr std::uint64_t kSummaryChunkLength = 32;

struct CopyHeader {
  std::uint64_t nonce = 0;
  StepKey key;
  MachineId rank = 0;
  std::uint32_t attempt = 0;
  std::uint32_t token_count = 0;
  std::uint32_t row_bytes = 0;
  HULMESH_FIELDS(nonce, key, rank, attempt, token_count, row_bytes)
};

struct SummaryChunk {
  std::vector<StepSummary> summaries;
  std::array<std::uint8_t, kSummaryChunkLength> summary_indexes{};
  HULMESH_FIELDS(summaries, summary_indexes)
};

// Returns the value with the higher generation, or an empty one.
ByteView SelectLatestValue(const std::array<Bytes, 2>& contents,
                           const std::array<const char*, 2>& names) {
  std::uint64_t latest_generation = 0;
  ByteView value;
  for (std::size_t index = 0; index < contents.size(); ++index) {
    const std::optional<ByteView> payload = DecodeBlock(kVersion, contents[index], names[index]);
    if (!payload) continue;
    Reader reader(*payload);
    const auto generation = reader.Take<std::uint64_t>();
    if (generation <= latest_generation) continue;
    latest_generation = generation;
    reader.Read(value);
  }
  return value;
}

}  // namespace

bool IsCopyName(const std::string& file_name) { return file_name.starts_with("segment-"); }

std::optional<Copy> DecodeCopy(ByteView content, const std::string& file_name) {
  const std::optional<ByteView> header_payload = DecodeBlock(kVersion, content, file_name);
  if (!header_payload || content.size() < kFirstRecordOffset) return std::nullopt;
  const auto header = Decode<CopyHeader>(*header_payload);
  Copy copy{header.key, header.rank, {header.token_count}};
  for (Reader reader(content.subspan(kFirstRecordOffset)); copy.rows.size() < header.token_count;) {
    if (reader.GetRemainingBytes().size() < kRecordHeaderBytes) return std::nullopt;
    TokenResult& result = copy.rows.emplace_back();
    reader.Read(result.token_index);
    reader.Read(result.refused_slots);
    const auto checksum = reader.Take<std::uint64_t>();
    const std::size_t row_bytes = result.refused_slots == 0 ? header.row_bytes : 0;
    if (reader.GetRemainingBytes().size() < row_bytes) return std::nullopt;
    result.row = reader.TakeBytes(row_bytes);
    const std::uint64_t hash = HashTokenResult(result);
    if ((hash ^ header.nonce) != checksum) return std::nullopt;
    copy.summary.refused_count += result.refused_slots == 0 ? 0 : 1;
    copy.summary.digest += hash;
  }
  if (const auto payload = DecodeBlock(kVersion, content.subspan(kCommitOffset), file_name)) {
    Reader reader(*payload);
    const auto nonce = reader.Take<std::uint64_t>();
    const auto commit = reader.Take<CommitRecord>();
    if (nonce == header.nonce && commit.result.summary == copy.summary) copy.step = commit.step;
  }
  return copy;
}

Checkpoint DecodeCheckpoint(const std::array<Bytes, 2>& contents) {
  Checkpoint checkpoint;
  if (const ByteView value = SelectLatestValue(contents, kCheckpointNames); !value.empty()) {
    Reader reader(value);
    reader.Read(checkpoint.epoch);
    reader.Read(checkpoint.decided_step_count);
    reader.Read(checkpoint.log_hash);
  }
  return checkpoint;
}

RetentionLedger DecodeRetentionLedger(const std::array<Bytes, 2>& contents) {
  RetentionLedger ledger;
  if (const ByteView value = SelectLatestValue(contents, kRetentionNames); !value.empty()) {
    Reader reader(value);
    reader.Read(ledger.first_recent_step);
    reader.Read(ledger.released_steps);
    while (!reader.GetRemainingBytes().empty()) {
      const auto rank = reader.Take<MachineId>();
      reader.Read(ledger.received_steps[rank]);
    }
  }
  return ledger;
}

// '0' follows '/' in ASCII.
KeyRange MakeOutcomeRange() { return {"outcome/", "outcome0"}; }

KeyRange MakeMissedCommitRange(MachineId holder) {
  return {fmt::format("missed/{}/", holder), fmt::format("missed/{}0", holder)};
}

std::vector<KeyRange> MakeSummaryReads(StepId step) {
  return {{fmt::format("outcome/{:020}", step)},
          {fmt::format("summary/{:020}", step - step % kSummaryChunkLength)}};
}

std::optional<StepSummary> DecodeSummary(const std::vector<KeyValue>& values, StepId step) {
  if (values.empty()) return std::nullopt;
  if (values.front().key.starts_with(MakeOutcomeRange().begin)) {
    const auto outcome = Decode<StepOutcome>(values.front().value);
    StepSummary summary{outcome.is_committed};
    for (const RankResult& result : outcome.results) {
      summary.ranks.Insert(result.rank);
      if (result.summary.token_count == 0) summary.empty_ranks.Insert(result.rank);
    }
    return summary;
  }
  auto chunk = Decode<SummaryChunk>(values.front().value);
  const std::size_t index = chunk.summary_indexes[step % kSummaryChunkLength];
  Require<CorruptData>(index < chunk.summaries.size(),
                       "the summary of step={} has index={}, outside [0, {})", step, index,
                       chunk.summaries.size());
  return std::move(chunk.summaries[index]);
}

}  // namespace hulmesh::format1
