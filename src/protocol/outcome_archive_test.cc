#include "protocol/outcome_archive.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;

// Even steps fail. In odd ones, rank 0 has no tokens, and rank 1 has a copy on machine 10.
StoreRequest ArchiveChunk(StepId first_step, const MachineSet& informed_machines) {
  Outcome outcome;
  const auto get_outcome = [&](StepId step) -> const Outcome& {
    outcome = {.step = step, .is_committed = step % 2 == 1};
    if (outcome.is_committed) {
      outcome.results = {
          {.rank = 0},
          {.rank = 1, .token_count = 3, .backup_holders = {10, kNoMachine, kNoMachine}}};
    }
    return outcome;
  };
  StoreRequest request;
  AppendArchiveWrites(first_step, get_outcome, informed_machines, request);
  return request;
}

TEST(OutcomeArchiveTest, WritesOnlySummaryIfAllHoldersAreInformed) {
  const StoreRequest request = ArchiveChunk(64, MachineSet::MakeFull(11));
  ASSERT_THAT(request.puts, ElementsAre(Field(&KeyValue::key, MakeSummaryKey(95))));
  EXPECT_THAT(request.deletions, IsEmpty());
  EXPECT_EQ(DecodeSummary(request.puts[0].value, 94), StepSummary());
  EXPECT_EQ(DecodeSummary(request.puts[0].value, 95),
            (StepSummary{true, MachineSet::MakeFull(2), MachineSet::MakeFull(1)}));
}

TEST(OutcomeArchiveTest, WritesCommitRecordsInRangeOfAbsentHolderOnly) {
  const StoreRequest request = ArchiveChunk(0, MachineSet::MakeFull(10));
  ASSERT_EQ(request.puts.size(), 2);
  const auto is_in_range = [&](MachineId holder) {
    const KeyRange range = MakeMissedCommitRange(holder);
    return request.puts[1].key >= range.begin && request.puts[1].key < range.end;
  };
  EXPECT_TRUE(is_in_range(10));
  EXPECT_FALSE(is_in_range(1) || is_in_range(100));
  EXPECT_EQ(Decode<std::vector<CommitRecord>>(request.puts[1].value).size(), 16);
}

TEST(OutcomeArchiveTest, DeletesOldestSummary) {
  EXPECT_THAT(ArchiveChunk(kSummarizedStepCount + 32, {}).deletions,
              ElementsAre(Field(&KeyRange::begin, MakeSummaryKey(32))));
}

}  // namespace
}  // namespace hulmesh
