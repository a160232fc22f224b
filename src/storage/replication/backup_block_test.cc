// Backups whose rows come from data threads, in blocks.
#include <gmock/gmock.h>

#include "storage/replication/test_store_cluster.h"
#include "storage/store/copy_store.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t kBlockRowCount = 1500;  // Nearly fills a RowBlock.

class BackupBlockTest : public testing::Test {
 protected:
  [[nodiscard]] std::shared_ptr<RowBlock> MakeBlock(std::uint32_t begin, std::uint32_t end) const {
    auto block = std::make_shared<RowBlock>();
    Bytes buffer;
    for (std::uint32_t index = begin; index < end; ++index) {
      const Bytes row = MakeTestRow(call_, 0, index);
      block->AppendRow(EncodeStoredRow({index, row.empty() ? 1U : 0U, row}, true, buffer));
    }
    block->Finish();
    return block;
  }
  void AppendBlock(std::uint32_t begin, std::uint32_t end) {
    cluster_.machines[0].store->AppendResultBlock(call_, {0, MakeBlock(begin, end)});
  }
  // Commits the call, after a check that two live holders would have its rows after a power loss.
  void ExpectDurableCopies(std::uint32_t row_count) {
    cluster_.Run();
    ASSERT_TRUE(cluster_.GetState(call_, 0).is_confirmed);
    int copy_count = 0;
    for (const TestStoreCluster::Machine& machine : cluster_.machines) {
      MemoryDisk disk = machine.disk;
      disk.LoseAllUnsyncedData();
      for (const SealRecord& record : ListStoredCopies(disk, 2 * kTestHiddenSize))
        copy_count += record.seal.row_count == row_count && machine.store != nullptr ? 1 : 0;
    }
    EXPECT_EQ(copy_count, 2);
    const StepId step = cluster_.Decide(call_, {0});
    cluster_.machines[0].store->HandleFetch(1, {1, step, 0});
    cluster_.Run();
    const TestStoreCluster::Fetched fetched = cluster_.TakeFetched(0).value();
    ASSERT_EQ(fetched.rows.size(), row_count);
    for (const auto& [index, row] : fetched.rows) ASSERT_EQ(row, MakeTestRow(call_, 0, index));
  }

  TestStoreCluster cluster_;
  const CallId call_ = cluster_.GetNextCall(cluster_.CreateJob());
};

TEST_F(BackupBlockTest, StoresLargeAndSmallBlocksBesideSingleRows) {
  constexpr std::uint32_t kRoundRowCount = kBlockRowCount + 10;
  cluster_.BeginResults(call_, 0, 4 * kRoundRowCount);
  for (std::uint32_t begin = 0; begin < 4 * kRoundRowCount; begin += kRoundRowCount) {
    cluster_.AppendRows(call_, 0, begin, begin + 3);
    AppendBlock(begin + 3, begin + 10);
    AppendBlock(begin + 10, begin + kRoundRowCount);
  }
  ExpectDurableCopies(4 * kRoundRowCount);
}

TEST_F(BackupBlockTest, SendsRetainedBlocksToTheHolderOfANewEpoch) {
  cluster_.BeginResults(call_, 0, 3 * kBlockRowCount);
  AppendBlock(0, kBlockRowCount);
  AppendBlock(kBlockRowCount, 2 * kBlockRowCount);
  cluster_.Kill(1);
  cluster_.BeginEpoch();
  AppendBlock(2 * kBlockRowCount, 3 * kBlockRowCount);
  ExpectDurableCopies(3 * kBlockRowCount);
}

TEST_F(BackupBlockTest, BlockTakesItsPathOnlyInTheEpochOfThatPath) {
  const Epoch epoch = cluster_.registry.epoch;
  cluster_.BeginResults(call_, 0, 2);
  ResultStore& store = *cluster_.machines[0].store;
  ASSERT_THAT(store.GetBackupHolders(call_), ElementsAre(1));
  store.AppendResultBlock(call_, {0, MakeBlock(0, 1), epoch, {std::vector<Port>{0}}});
  cluster_.Kill(3);
  cluster_.BeginEpoch();
  cluster_.Run();
  store.AppendResultBlock(call_, {0, MakeBlock(1, 2), epoch, {std::vector<Port>{0}}});
  EXPECT_THAT(cluster_.block_paths, ElementsAre(ElementsAre(0), IsEmpty()));
}

TEST_F(BackupBlockTest, RejectsMalformedBlocks) {
  const std::shared_ptr<RowBlock> block = MakeBlock(0, 2);
  EXPECT_THROW(RowBlock(block->GetRecords().first(100)), CorruptData);
  EXPECT_THROW(RowBlock(Bytes(RowBlock::kCapacityBytes + 1)), CorruptData);
  EXPECT_THROW(cluster_.machines[1].store->HandleBackupBlock(cluster_.registry.epoch, 0,
                                                             {{call_}, 1, block}),
               CorruptData);
}

}  // namespace
}  // namespace hulmesh
