#include "storage/segment.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"
#include "storage/file_block.h"

namespace hulmesh {
namespace {

constexpr std::uint64_t kCommitOffset = 64;
// A record is the token index, the refused slots, the checksum and, unless refused, the row.
constexpr std::size_t kRecordHeaderBytes = 16;
// Writes end at multiples of this size, which lets the kernel cache each in one large folio.
// Measurements: journal/result-storage.md.
constexpr std::size_t kWriteBatchBytes = 128 << 10;
constexpr std::size_t kRecoveryBatchBytes = 256 << 10;

}  // namespace

Segment::Segment(Disk& disk, std::string file_name, const SegmentHeader& header, bool fsync)
    : disk_(disk), file_name_(std::move(file_name)), header_(header), fsync_(fsync) {
  Require<CorruptData>(header.token_count >= 1 && header.token_count <= kMaxBatchTokenCount,
                       "segment token_count={} is outside [1, {}]", header.token_count,
                       kMaxBatchTokenCount);
  token_bitmap_.resize((header.token_count + 7) / 8);
  const std::size_t record_bytes = kRecordHeaderBytes + header.row_bytes;
  buffer_ = EncodeBlock(Encode(header));
  buffer_.reserve(std::min(kFirstRecordOffset + header.token_count * record_bytes,
                           kWriteBatchBytes + kRecordHeaderBytes));
  buffer_.resize(kFirstRecordOffset);  // The zeros erase the commit block of an earlier use.
}

std::unique_ptr<Segment> Segment::Recover(Disk& disk, const std::string& file_name,
                                          std::size_t row_bytes, bool fsync) {
  const std::optional<Bytes> header_payload = ReadBlock(disk, file_name, 0);
  if (!header_payload) return nullptr;
  const auto header = Decode<SegmentHeader>(*header_payload);
  if (header.row_bytes != row_bytes) return nullptr;

  auto segment = std::make_unique<Segment>(disk, file_name, header, fsync);
  segment->buffer_ = Bytes();
  segment->written_bytes_ = kFirstRecordOffset;
  while (!segment->IsComplete()) {
    const std::optional<std::uint64_t> next_offset = segment->ScanRecords(
        segment->written_bytes_, kRecoveryBatchBytes, header.token_count - segment->record_count_,
        [&](const TokenResult& result, std::uint64_t hash) { segment->CountRecord(result, hash); });
    if (!next_offset) return nullptr;
    segment->written_bytes_ = *next_offset;
  }

  if (const std::optional<Bytes> payload = ReadBlock(disk, file_name, kCommitOffset)) {
    Reader reader(*payload);
    const auto nonce = reader.Take<std::uint64_t>();
    const auto commit = reader.Take<CommitRecord>();
    if (nonce == header.nonce && segment->Matches(commit.result)) {
      segment->commit_ = commit;
      segment->is_commit_written_ = true;
    }
  }
  if (fsync) segment->SyncRecoveredContent();
  return segment;
}

// The previous process may have ended before its sync, or because the sync failed. Linux then marks
// the pages clean but keeps them cached, so only a new write makes the next sync store them.
void Segment::SyncRecoveredContent() {
  // A commit record is written only after the records are synced.
  const std::uint64_t end_offset = commit_ ? kFirstRecordOffset : written_bytes_;
  Bytes batch;
  for (std::uint64_t offset = 0; offset < end_offset; offset += kRecoveryBatchBytes) {
    batch.resize(std::min<std::uint64_t>(kRecoveryBatchBytes, end_offset - offset));
    batch.resize(disk_.ReadFile(file_name_, offset, batch));
    disk_.WriteFile(file_name_, offset, batch);
  }
  disk_.SyncFile(file_name_);
}

bool Segment::AppendRecord(const TokenResult& result) {
  const std::size_t expected_bytes = result.refused_slots == 0 ? header_.row_bytes : 0;
  Require<CorruptData>(
      result.token_index < header_.token_count && result.row.size() == expected_bytes,
      "result token_index={} with {} row bytes does not fit token_count={} and row size {}",
      result.token_index, result.row.size(), header_.token_count, expected_bytes);
  if (ContainsToken(token_bitmap_, result.token_index)) return false;

  const std::uint64_t hash = HashTokenResult(result);
  CountRecord(result, hash);
  Writer writer(buffer_);
  writer.Write(result.token_index);
  writer.Write(result.refused_slots);
  writer.Write(hash ^ header_.nonce);

  if (IsComplete()) {
    WriteBuffer(result.row);
    buffer_ = Bytes();
    if (fsync_) disk_.SyncFile(file_name_);
    return true;
  }
  ByteView row = result.row;
  const std::uint64_t row_offset = GetEndOffset();
  const std::uint64_t batch_end_offset = (written_bytes_ / kWriteBatchBytes + 1) * kWriteBatchBytes;
  if (row_offset + row.size() >= batch_end_offset) {
    const std::size_t direct_bytes = batch_end_offset - std::min(row_offset, batch_end_offset);
    WriteBuffer(row.first(direct_bytes));
    row = row.subspan(direct_bytes);
  }
  buffer_.insert(buffer_.end(), row.begin(), row.end());
  return true;
}

std::optional<std::uint64_t> Segment::ReadRecords(
    std::uint64_t offset, std::size_t budget_bytes,
    const std::function<void(const TokenResult&)>& visit) {
  WriteBuffer();
  Require<CorruptData>(offset >= kFirstRecordOffset && offset < written_bytes_,
                       "segment offset={} is outside [{}, {})", offset, kFirstRecordOffset,
                       written_bytes_);
  return ScanRecords(offset, std::min<std::uint64_t>(budget_bytes, written_bytes_ - offset),
                     std::numeric_limits<std::uint32_t>::max(),
                     [&](const TokenResult& result, std::uint64_t) { visit(result); });
}

bool Segment::Matches(const RankResult& result) const {
  return IsComplete() && result.rank == header_.id.rank &&
         result.token_count == header_.token_count && result.digest == digest_;
}

void Segment::SetCommit(const CommitRecord& commit) {
  HULMESH_CHECK(Matches(commit.result), "file={} step={}", file_name_, commit.step);
  commit_ = commit;
  is_commit_written_ = false;
}

void Segment::StoreCommit() {
  if (!commit_ || is_commit_written_) return;
  disk_.WriteFile(file_name_, kCommitOffset, EncodeBlock(Encode(header_.nonce, *commit_)));
  is_commit_written_ = true;
  if (fsync_) disk_.SyncFile(file_name_);
}

// Visits the records that start within `budget_bytes` of `offset`.
std::optional<std::uint64_t> Segment::ScanRecords(std::uint64_t offset, std::size_t budget_bytes,
                                                  std::uint32_t max_record_count,
                                                  const RecordVisitor& visit) const {
  const std::size_t record_bytes = kRecordHeaderBytes + header_.row_bytes;
  Bytes batch(std::min(budget_bytes, header_.token_count * record_bytes) + record_bytes);
  batch.resize(disk_.ReadFile(file_name_, offset, batch));
  std::size_t position = 0;
  for (std::uint32_t count = 0; count < max_record_count && position < budget_bytes; ++count) {
    if (batch.size() - position < kRecordHeaderBytes) return std::nullopt;
    Reader reader(ByteView(batch).subspan(position));
    TokenResult result;
    reader.Read(result.token_index);
    reader.Read(result.refused_slots);
    const auto checksum = reader.Take<std::uint64_t>();
    const std::size_t row_bytes = result.refused_slots == 0 ? header_.row_bytes : 0;
    if (reader.GetRemainingBytes().size() < row_bytes) return std::nullopt;
    result.row = reader.TakeBytes(row_bytes);
    const std::uint64_t hash = HashTokenResult(result);
    if ((hash ^ header_.nonce) != checksum || result.token_index >= header_.token_count) {
      return std::nullopt;
    }
    visit(result, hash);
    position += kRecordHeaderBytes + row_bytes;
  }
  return offset + position;
}

void Segment::CountRecord(const TokenResult& result, std::uint64_t hash) {
  token_bitmap_[result.token_index / 8] |= 1U << (result.token_index % 8);
  ++record_count_;
  if (result.refused_slots != 0) ++refused_count_;
  digest_ += hash;
}

void Segment::WriteBuffer(ByteView tail) {
  if (buffer_.empty() && tail.empty()) return;
  disk_.WriteFileParts(file_name_, written_bytes_, buffer_, tail);
  written_bytes_ += buffer_.size() + tail.size();
  buffer_.clear();
}

}  // namespace hulmesh
