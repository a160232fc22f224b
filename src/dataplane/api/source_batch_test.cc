#include "dataplane/api/source_batch.h"

#include <gtest/gtest.h>

#include <random>

namespace hulmesh {
namespace {

TEST(SourceBatchTest, KeepsRowsWhoseMessagesCrossChunks) {
  const ClusterConfig config{.hidden_size = 7168};
  const std::size_t row_bytes = config.GetResultRowBytes();
  MemoryAdmission memory([] { return UINT64_MAX / 2; }, 0);
  for (const std::uint32_t token_count : {1, 100, 401}) {
    Bytes rows(token_count * row_bytes);
    std::ranges::generate(rows, std::minstd_rand(token_count));
    SourceBatch batch(
        config, memory,
        {.dtype = DispatchDtype::kBf16,
         .token_count = token_count,
         .expert_ids = std::vector<ExpertId>(std::size_t{token_count} * config.top_k)});
    ASSERT_FALSE(batch.AllocateRows());
    ByteView remaining = rows;
    for (std::size_t row_count = 1; !remaining.empty(); row_count *= 3) {
      const ByteView message = remaining.first(std::min(row_count * row_bytes, remaining.size()));
      ASSERT_FALSE(batch.AppendRows(message));
      remaining = remaining.subspan(message.size());
    }
    EXPECT_TRUE(batch.HasAllRows());
    for (std::size_t index = 0; index < token_count; ++index) {
      ASSERT_TRUE(std::ranges::equal(batch.GetRow(index),
                                     ByteView(rows).subspan(index * row_bytes, row_bytes)));
    }
  }
}

TEST(SourceBatchTest, TakesNoRowsForPadding) {
  const ClusterConfig config{.top_k = 1, .hidden_size = 7168};
  MemoryAdmission memory([] { return std::uint64_t{1} << 30U; }, 0);
  Submit submit{.token_count = kMaxBatchTokenCount};  // Rows and results of 3.5 GiB.
  submit.expert_ids.assign(submit.token_count, kNoExpert);
  submit.expert_ids[5] = submit.expert_ids[9] = 0;
  SourceBatch batch(config, memory, submit);
  ASSERT_FALSE(batch.AllocateRows());
  for (const std::uint32_t token_index : {5, 9}) {
    EXPECT_EQ(batch.GetFirstMissingToken(), token_index);
    const Bytes row(config.GetResultRowBytes(), token_index);
    ASSERT_FALSE(batch.AppendRows(row));
    EXPECT_TRUE(std::ranges::equal(batch.GetRow(token_index), row));
  }
  EXPECT_TRUE(batch.HasAllRows());
  EXPECT_THROW(std::ignore = batch.AppendRows(Bytes(config.GetResultRowBytes())), CorruptData);
}

TEST(SourceBatchTest, AdmitsTheTablesOfPadding) {
  const ClusterConfig config{.top_k = 32};
  MemoryAdmission memory([] { return std::uint64_t{32} << 20U; }, 0);
  Submit submit{.token_count = kMaxBatchTokenCount};
  submit.expert_ids.assign(std::size_t{submit.token_count} * config.top_k, kNoExpert);
  EXPECT_TRUE(SourceBatch(config, memory, submit).AllocateRows());
}

}  // namespace
}  // namespace hulmesh
