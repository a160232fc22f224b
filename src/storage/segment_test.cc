#include "storage/segment.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "storage/memory_disk.h"

namespace hulmesh {
namespace {

constexpr std::uint32_t kRowBytes = 2048;

Segment WriteSegment(Disk& disk, std::uint64_t nonce, std::uint32_t token_count,
                     std::uint32_t written_count, bool fsync = false) {
  Segment segment(disk, "segment-0", {nonce, {}, token_count, kRowBytes}, fsync);
  for (std::uint32_t token = 0; token < written_count; ++token) {
    segment.AppendRecord({token, 0, Bytes(kRowBytes, token)});
  }
  return segment;
}

TEST(SegmentTest, CoalescesWrites) {
  MemoryDisk disk;
  WriteSegment(disk, 1, 293, 293);
  EXPECT_EQ(disk.GetWriteCount(), 5);
  WriteSegment(disk, 2, 4, 4);
  EXPECT_EQ(disk.GetWriteCount(), 6);
}

// With these sizes, the end of a write falls into a row, into a record header and between records.
TEST(SegmentTest, StoresRecordsThatSpanTwoWrites) {
  for (const std::uint32_t row_bytes : {2, 6, 16, 2048, 14336, 2 * kMaxHiddenSize}) {
    const std::uint32_t token_count = 600'000 / (row_bytes + 16);
    MemoryDisk disk;
    Segment segment(disk, "segment-0", {1, {}, token_count, row_bytes}, false);
    std::mt19937 random(row_bytes);
    for (std::uint32_t token = 0; token < token_count; ++token) {
      const bool is_refused = token % 7 == 3;
      Bytes row(is_refused ? 0 : row_bytes);
      std::ranges::generate(row, std::ref(random));
      segment.AppendRecord({token, is_refused ? 1U : 0U, row});
      // A read writes the buffer at an unaligned offset.
      if (token == token_count / 2) {
        EXPECT_TRUE(segment.ReadRecords(Segment::kFirstRecordOffset, 1, [](const TokenResult&) {}));
      }
    }
    const auto recovered = Segment::Recover(disk, "segment-0", row_bytes, false);
    ASSERT_NE(recovered, nullptr) << "row_bytes=" << row_bytes;
    EXPECT_EQ(recovered->GetDigest(), segment.GetDigest());
    EXPECT_EQ(disk.GetUsedBytes(), segment.GetEndOffset());
  }
}

TEST(SegmentTest, DoesNotCompleteReusedFileWithRecordsOfEarlierUse) {
  MemoryDisk disk;
  WriteSegment(disk, 1, 100, 100);
  EXPECT_NE(Segment::Recover(disk, "segment-0", kRowBytes, false), nullptr);
  WriteSegment(disk, 2, 100, 70);
  EXPECT_EQ(Segment::Recover(disk, "segment-0", kRowBytes, false), nullptr);
}

TEST(SegmentTest, NoCorruptByteChangesRecoveredContent) {
  MemoryDisk disk;
  Segment segment = WriteSegment(disk, 1, 2, 2);
  const CommitRecord commit{.step = 7, .result = {.token_count = 2, .digest = segment.GetDigest()}};
  segment.SetCommit(commit);
  segment.StoreCommit();
  int intact_count = 0;
  for (std::uint64_t offset = 0; offset < segment.GetEndOffset(); ++offset) {
    MemoryDisk corrupt_disk = disk;
    std::array<std::uint8_t, 1> byte{};
    ASSERT_EQ(disk.ReadFile("segment-0", offset, byte), 1);
    byte[0] ^= 1U;
    corrupt_disk.WriteFile("segment-0", offset, byte);
    const auto recovered = Segment::Recover(corrupt_disk, "segment-0", kRowBytes, false);
    if (!recovered) continue;
    EXPECT_LT(offset, Segment::kFirstRecordOffset);
    EXPECT_TRUE(recovered->Matches(commit.result));
    EXPECT_EQ(recovered->GetCommit().value_or(commit), commit);
    if (recovered->GetCommit()) ++intact_count;
  }
  EXPECT_EQ(intact_count, 34);  // The padding after the two blocks.
}

// Restarts the process after a failed sync, and then expects the same segment after a power loss.
void ExpectRecoveredContentIsDurable(MemoryDisk& disk) {
  disk.SetSyncFailure(false);
  const auto segment = Segment::Recover(disk, "segment-0", kRowBytes, true);
  ASSERT_NE(segment, nullptr);
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 20; ++trial) {
    MemoryDisk snapshot = disk;
    snapshot.LoseUnsyncedData(random);
    const auto survivor = Segment::Recover(snapshot, "segment-0", kRowBytes, true);
    ASSERT_NE(survivor, nullptr);
    EXPECT_EQ(survivor->GetCommit(), segment->GetCommit());
  }
}

TEST(SegmentTest, RecoveryStoresRecordsWhoseSyncFailed) {
  MemoryDisk disk;
  disk.SetSyncFailure(true);
  EXPECT_THROW(WriteSegment(disk, 1, 200, 200, /*fsync=*/true), IoError);
  ExpectRecoveredContentIsDurable(disk);
}

TEST(SegmentTest, RecoveryStoresCommitRecordWhoseSyncFailed) {
  MemoryDisk disk;
  Segment segment = WriteSegment(disk, 1, 2, 2, /*fsync=*/true);
  segment.SetCommit({.result = {.token_count = 2, .digest = segment.GetDigest()}});
  disk.SetSyncFailure(true);
  EXPECT_THROW(segment.StoreCommit(), IoError);
  ExpectRecoveredContentIsDurable(disk);
}

TEST(SegmentTest, RejectsTokenOutsideCountAndIgnoresDuplicate) {
  MemoryDisk disk;
  Segment segment = WriteSegment(disk, 1, 3, 1);
  EXPECT_THROW(segment.AppendRecord({3, 0, Bytes(kRowBytes)}), CorruptData);
  EXPECT_THROW(segment.AppendRecord({1, 0, Bytes(2)}), CorruptData);
  EXPECT_FALSE(segment.AppendRecord({0, 0, Bytes(kRowBytes)}));
}

}  // namespace
}  // namespace hulmesh
