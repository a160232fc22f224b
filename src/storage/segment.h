#pragma once

#include <compare>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/outcome_archive.h"
#include "storage/disk.h"

namespace hulmesh {

// Identifies the results of one rank before their step is decided.
struct AttemptId {
  CallId key;
  MachineId rank = 0;
  std::uint32_t attempt = 0;  // Chosen by the source; differs for each of its attempts.
  HULMESH_FIELDS(key, rank, attempt)
  auto operator<=>(const AttemptId&) const = default;
};

struct SegmentHeader {
  // New for each use of the file and part of each checksum, so that stale content is rejected.
  std::uint64_t nonce = 0;
  AttemptId id;
  std::uint32_t token_count = 0;
  std::uint32_t row_bytes = 0;
  HULMESH_FIELDS(nonce, id, token_count, row_bytes)
};

// One copy of the results of one rank in one step, in one file: a header block, a commit block, and
// one checksummed record per token in arrival order.
class Segment {
 public:
  static constexpr std::string_view kFilePrefix = "segment-";
  static constexpr std::uint64_t kFirstRecordOffset = 160;

  // Starts an empty segment. The file may hold earlier content; nothing is written yet.
  Segment(Disk& disk, std::string file_name, const SegmentHeader& header, bool fsync);
  // Returns nullptr unless the file holds a complete and intact segment with rows of `row_bytes`.
  [[nodiscard]] static std::unique_ptr<Segment> Recover(Disk& disk, const std::string& file_name,
                                                        std::size_t row_bytes, bool fsync);

  // Returns false for a token that is already present. The last token writes the rest of the file
  // and, with `fsync`, syncs it. Throws CorruptData for an invalid token index or row size.
  bool AppendRecord(const TokenResult& result);
  // Visits the records from `offset` on until about `budget_bytes` are read, at least one. Returns
  // the next offset, or std::nullopt at the first corrupt record, which is not visited.
  [[nodiscard]] std::optional<std::uint64_t> ReadRecords(
      std::uint64_t offset, std::size_t budget_bytes,
      const std::function<void(const TokenResult&)>& visit);

  // True if the segment is complete and has the content that `result` describes.
  [[nodiscard]] bool Matches(const RankResult& result) const;
  // Requires Matches(commit.result). The record stays in memory until StoreCommit.
  void SetCommit(const CommitRecord& commit);
  // Writes the commit record if it is not yet in the file and, with `fsync`, syncs it.
  void StoreCommit();

  [[nodiscard]] const std::string& GetFileName() const { return file_name_; }
  [[nodiscard]] const SegmentHeader& GetHeader() const { return header_; }
  [[nodiscard]] const std::optional<CommitRecord>& GetCommit() const { return commit_; }
  [[nodiscard]] bool IsComplete() const { return record_count_ == header_.token_count; }
  [[nodiscard]] std::uint64_t GetEndOffset() const { return written_bytes_ + buffer_.size(); }
  [[nodiscard]] std::uint64_t GetDigest() const { return digest_; }
  [[nodiscard]] std::uint32_t GetRefusedCount() const { return refused_count_; }
  // Bit i % 8 of byte i / 8 is set if token i is present.
  [[nodiscard]] const Bytes& GetTokenBitmap() const { return token_bitmap_; }

 private:
  using RecordVisitor = std::function<void(const TokenResult&, std::uint64_t hash)>;

  [[nodiscard]] std::optional<std::uint64_t> ScanRecords(std::uint64_t offset,
                                                         std::size_t budget_bytes,
                                                         std::uint32_t max_record_count,
                                                         const RecordVisitor& visit) const;
  void SyncRecoveredContent();
  void CountRecord(const TokenResult& result, std::uint64_t hash);
  // Writes `buffer_`, and then `tail` without copying it.
  void WriteBuffer(ByteView tail = {});

  Disk& disk_;
  std::string file_name_;
  SegmentHeader header_;
  bool fsync_;
  std::optional<CommitRecord> commit_;
  bool is_commit_written_ = false;
  Bytes token_bitmap_;
  std::uint32_t record_count_ = 0;
  std::uint32_t refused_count_ = 0;
  std::uint64_t digest_ = 0;
  std::uint64_t written_bytes_ = 0;
  Bytes buffer_;  // The bytes that follow `written_bytes_`.
};

[[nodiscard]] inline bool ContainsToken(ByteView token_bitmap, std::uint32_t token_index) {
  return token_index / 8 < token_bitmap.size() &&
         ((token_bitmap[token_index / 8] >> (token_index % 8)) & 1U) != 0;
}

}  // namespace hulmesh
