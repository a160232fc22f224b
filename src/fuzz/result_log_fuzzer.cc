// The result log: a damaged segment is rejected, or else yields exactly the records written.
#include "fuzz/fuzz_input.h"
#include "storage/file_block.h"
#include "storage/memory_disk.h"
#include "storage/segment.h"

namespace hulmesh {
namespace {

constexpr char kFileName[] = "segment";
constexpr std::uint32_t kTokenCount = 4;
constexpr std::uint32_t kRowBytes = 8;
constexpr std::size_t kMaxFileBytes = 1024;

// Returns the encoded records. The last token is refused.
Bytes WriteSegment(Disk& disk) {
  const AttemptId id{.key = {1, 2}, .rank = 3, .attempt = 4};
  Segment segment(disk, kFileName, {5, id, kTokenCount, kRowBytes}, /*fsync=*/false);
  Bytes records;
  for (std::uint32_t index = 0; index < kTokenCount; ++index) {
    const bool is_refused = index + 1 == kTokenCount;
    const Bytes row(is_refused ? 0 : kRowBytes, index);
    const TokenResult result{.token_index = index, .refused_slots = is_refused, .row = row};
    segment.AppendRecord(result);
    Writer(records).Write(result);
  }
  segment.SetCommit({.step = 6,
                     .key = id.key,
                     .result = {.rank = id.rank,
                                .token_count = kTokenCount,
                                .refused_count = segment.GetRefusedCount(),
                                .digest = segment.GetDigest()}});
  segment.StoreCommit();
  return records;
}

// Edits the payload of the first block at or after `offset`, and gives it a valid checksum.
void ForgeBlock(FuzzedDataProvider& input, Disk& disk, std::uint64_t offset) {
  for (; offset < Segment::kFirstRecordOffset; ++offset) {
    if (std::optional<Bytes> payload = ReadBlock(disk, kFileName, offset)) {
      ApplyEdit(input, *payload);
      return disk.WriteFile(kFileName, offset, EncodeBlock(*payload));
    }
  }
}

void FuzzResultLog(FuzzedDataProvider& input) {
  MemoryDisk disk;
  const Bytes expected_records = WriteSegment(disk);
  const bool is_forged = input.ConsumeBool();
  if (is_forged) ForgeBlock(input, disk, input.ConsumeBool());
  Bytes content(kMaxFileBytes);
  content.resize(disk.ReadFile(kFileName, 0, content));
  disk.RemoveFile(kFileName);
  disk.WriteFile(kFileName, 0, ApplyRemainingEdits(input, content));

  std::unique_ptr<Segment> segment;
  try {
    segment = Segment::Recover(disk, kFileName, kRowBytes, /*fsync=*/false);
  } catch (const CorruptData& error) {
    HULMESH_CHECK(is_forged, "damage must not stop the node: {}", error.what());
  }
  if (segment == nullptr) return;
  Bytes records;
  std::ignore =
      segment->ReadRecords(Segment::kFirstRecordOffset, kMaxFileBytes,
                           [&](const TokenResult& result) { Writer(records).Write(result); });
  // A forged header can claim fewer tokens; the commit record's digest then does not match.
  const bool is_trusted = !is_forged || segment->GetCommit().has_value();
  HULMESH_CHECK(!is_trusted || records == expected_records, "a damaged segment was accepted");
}

}  // namespace
}  // namespace hulmesh

HULMESH_DEFINE_FUZZER(hulmesh::FuzzResultLog)
