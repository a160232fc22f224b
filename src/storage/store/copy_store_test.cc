#include "storage/store/copy_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>

#include "storage/format/file_block.h"
#include "storage/store/memory_disk.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;

constexpr std::size_t kRowBytes = 256;

class CopyStoreTest : public testing::Test {
 protected:
  CopyStoreTest() { Reopen(); }

  void Reopen() {
    disk_.EndProcess();
    store_ = std::make_unique<CopyStore>(disk_, kRowBytes, random_());
    store_->GetLog().Open(1, 0);
  }
  CopyNumber WriteCopy(StepId step, std::uint32_t row_count) {
    const CopyNumber number = store_->BeginCopy(row_count).value();
    Seal seal{.row_count = row_count};
    Bytes bytes(kRowBytes);
    Bytes buffer;
    for (std::uint32_t index = 0; index < row_count; ++index) {
      std::ranges::generate(bytes, std::ref(random_));
      const StoredRow row = EncodeStoredRow({index, 0, bytes}, /*compresses=*/false, buffer);
      seal.summary.digest += row.hash;
      EXPECT_TRUE(store_->AppendRow(number, row));
    }
    EXPECT_TRUE(store_->SealCopy(number, seal, step));
    return number;
  }
  void Sync() {
    ResultLog& log = store_->GetLog();
    now_ += std::chrono::milliseconds(100);
    log.RequestSync();
    store_->Poll(now_);
    log.StartRequestedSync(now_);
    log.CompleteSyncs(now_);
  }
  std::vector<StepId> ListSteps() const {
    std::vector<StepId> steps;
    for (const SealRecord& record : store_->ListSealedCopies())
      steps.push_back(record.step.value());
    return steps;
  }

  MemoryDisk disk_;
  std::mt19937_64 random_{1};
  Time now_ = std::chrono::hours(1);
  std::unique_ptr<CopyStore> store_;
};

TEST_F(CopyStoreTest, ReadOfInterleavedRowsSpansFewTimesItsBudget) {
  constexpr std::uint32_t kRowCount = 64;
  constexpr std::size_t kCopyCount = 32;
  std::vector<CopyNumber> numbers(kCopyCount);
  for (CopyNumber& number : numbers) number = store_->BeginCopy(kRowCount).value();
  const Bytes bytes(kRowBytes);
  Bytes buffer;
  for (std::uint32_t index = 0; index < kRowCount; ++index) {
    const StoredRow row = EncodeStoredRow({index, 0, bytes}, /*compresses=*/false, buffer);
    for (const CopyNumber number : numbers) ASSERT_TRUE(store_->AppendRow(number, row));
  }
  std::size_t row_count = 0;
  store_->StartRead(numbers[0], 0, kRowCount * kRowBytes,
                    [&](const auto& rows) { row_count = rows.value().size(); });
  store_->Poll(now_);
  EXPECT_THAT(row_count, testing::AllOf(testing::Gt(1), testing::Le(4 * kRowCount / kCopyCount)));
}

TEST_F(CopyStoreTest, CorruptByteCostsAtMostOneCopyOfItsSegment) {
  for (StepId step = 0; step < 3; ++step) WriteCopy(step, 2);
  Sync();
  const FileDescription file = disk_.ListFiles().back();
  const Bytes content = ReadFileContent(disk_, file);
  for (std::size_t offset = 46; offset < 2100; ++offset) {
    Bytes damaged = content;
    damaged[offset] ^= 0x10U;
    disk_.SetFile(file.name, damaged);
    ASSERT_GE(ListStoredCopies(disk_, kRowBytes).size(), 2U) << offset;
    ASSERT_TRUE(offset > 1900 || ListStoredCopies(disk_, kRowBytes).size() == 2) << offset;
  }
}

TEST_F(CopyStoreTest, DroppedCopyDoesNotReturnAfterARestart) {
  WriteCopy(0, 2);
  store_->DropCopy(WriteCopy(1, 2));
  Sync();
  Reopen();
  WriteCopy(2, 2);
  Sync();
  Reopen();
  EXPECT_THAT(ListSteps(), ElementsAre(0, 2));
}

TEST_F(CopyStoreTest, SteadyStepsReuseTheirFilesAndStaleRecordsAreIgnored) {
  std::deque<CopyNumber> numbers;
  std::set<std::string> names;
  for (StepId step = 0; step < 300; ++step) {
    numbers.push_back(WriteCopy(step, 1000));
    if (numbers.size() > 2) {
      store_->DropCopy(numbers.front());
      numbers.pop_front();
    }
    Sync();
    for (const FileDescription& file : disk_.ListFiles()) names.insert(file.name);
  }
  EXPECT_LT(names.size(), 15U);
  Reopen();
  EXPECT_THAT(ListSteps(), ElementsAre(298, 299));
}

TEST_F(CopyStoreTest, PowerLossDuringCompactionLosesNoCopy) {
  for (int round = 0; round < 30; ++round) {
    const CopyNumber dropped = WriteCopy(1000, 500);
    WriteCopy(round, 20);
    store_->DropCopy(dropped);
    Sync();
    for (int poll = 0; poll < round; ++poll) Sync();
    disk_.SetSyncDelay(std::chrono::hours(1));
    now_ += std::chrono::seconds(10);
    Sync();
    disk_.LoseUnsyncedData(random_);
    disk_.SetSyncDelay({});
    Reopen();
    ASSERT_EQ(std::ssize(ListSteps()), round + 1);
  }
}

TEST_F(CopyStoreTest, NextStepFindsItsSpaceAllocated) {
  Sync();
  WriteCopy(0, 4000);
  for (StepId step = 1; step < 20; ++step) {
    Sync();
    const std::size_t used_bytes = disk_.GetUsedBytes();
    WriteCopy(step, 4000);
    EXPECT_EQ(disk_.GetUsedBytes(), used_bytes) << step;
  }
}

TEST_F(CopyStoreTest, PausesBetweenStepsMoveNoRows) {
  std::deque<CopyNumber> numbers;
  for (StepId step = 0; step < 40; ++step) {
    numbers.push_back(WriteCopy(step, 4000));
    if (numbers.size() > 8) {
      store_->DropCopy(numbers.front());
      numbers.pop_front();
    }
    for (int poll = 0; poll < 20; ++poll) {
      Sync();
      ASSERT_FALSE(store_->GetLog().HasCompleteRead()) << step;
    }
  }
}

TEST_F(CopyStoreTest, ReadOfACopyThatIsDroppedMeanwhileKeepsItsSegments) {
  const CopyNumber number = WriteCopy(0, 4000);
  std::size_t row_count = 0;
  store_->StartRead(number, 0, SIZE_MAX, [&](std::optional<std::span<const StoredRow>> rows) {
    row_count = rows.value().size();
  });
  store_->DropCopy(number);
  ResultLog& log = store_->GetLog();
  for (StepId step = 1; step < 5; ++step) {
    store_->DropCopy(WriteCopy(step, 4000));
    log.RequestSync();
    log.StartRequestedSync(now_);
    log.CompleteSyncs(now_);
  }
  Sync();
  EXPECT_EQ(row_count, 4000U);
  for (int poll = 0; poll < 30; ++poll) Sync();
  EXPECT_LT(disk_.GetUsedBytes(), 100000U);
}

TEST_F(CopyStoreTest, CopyThatIsDroppedWhileItsRowsAreMovedStaysDropped) {
  const CopyNumber large_number = WriteCopy(0, 500);
  const CopyNumber number = WriteCopy(1, 20);
  WriteCopy(2, 20);
  store_->DropCopy(large_number);
  for (int poll = 0; poll < 100 && !store_->GetLog().HasCompleteRead(); ++poll) Sync();
  ASSERT_TRUE(store_->GetLog().HasCompleteRead());
  store_->DropCopy(number);
  for (int poll = 0; poll < 30; ++poll) Sync();
  Reopen();
  EXPECT_THAT(ListSteps(), ElementsAre(2));
}

TEST_F(CopyStoreTest, ChangingCheckpointStaysRecentWithFewSyncs) {
  ResultLog& log = store_->GetLog();
  for (std::uint64_t round = 1; round <= 1000; ++round) {
    now_ += std::chrono::milliseconds(10);
    store_->SetCheckpoint({.log_hash = round});
    store_->Poll(now_);
    log.StartRequestedSync(now_);
    log.CompleteSyncs(now_);
  }
  EXPECT_LT(disk_.GetSyncCount(), 30U);
  disk_.LoseAllUnsyncedData();
  Reopen();
  EXPECT_GT(store_->GetCheckpoint().value().log_hash, 920U);
}

TEST_F(CopyStoreTest, RefusesANewerFormatVersion) {
  disk_.SetFile("log-9", EncodeBlock(kStorageFormatVersion + 1, Bytes(26)));
  EXPECT_THAT([&] { Reopen(); }, testing::ThrowsMessage<IoError>(testing::HasSubstr(
                                     "file log-9 has storage format version=3")));
}

TEST_F(CopyStoreTest, CompactionReportsACopyWithACorruptRow) {
  const CopyNumber large_number = WriteCopy(0, 500);
  const CopyNumber number = WriteCopy(1, 20);
  WriteCopy(2, 20);
  Bytes row;
  store_->StartRead(number, 0, 1, [&](std::optional<std::span<const StoredRow>> rows) {
    row.assign(rows.value().front().bytes.begin(), rows.value().front().bytes.end());
  });
  Sync();
  for (const FileDescription& file : disk_.ListFiles()) {
    Bytes content = ReadFileContent(disk_, file);
    const auto found = std::search(content.begin(), content.end(), row.begin(), row.end());
    if (found != content.end()) *found ^= 1U;
    disk_.SetFile(file.name, content);
  }
  store_->DropCopy(large_number);
  for (int poll = 0; poll < 30; ++poll) Sync();
  EXPECT_THAT(store_->TakeCorruptCopies(), ElementsAre(number));
}

}  // namespace
}  // namespace hulmesh
