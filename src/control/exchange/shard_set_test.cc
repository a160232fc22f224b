#include "control/exchange/shard_set.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

using testing::ElementsAre;

// Returns the tokens of 16 sources that two planes and the inline shard get.
std::vector<int> CountTokens(std::uint32_t token_count, bool is_polling, bool is_shared) {
  const ShardSet shards(std::vector<ShardChannel*>(3),
                        {{.max_token_count = 4,
                          .are_planes_polling = [=] { return is_polling; },
                          .is_second_plane_shared = is_shared}});
  std::vector<int> counts(shards.GetCount());
  for (MachineId source = 0; source < 16; ++source) {
    for (std::uint32_t token_index = 0; token_index < token_count; ++token_index)
      ++counts.at(shards.SelectShard(source, token_index, token_count));
  }
  return counts;
}

TEST(ShardSetTest, DividesSmallBatchesByThePlanesStateAndLargeOnesEqually) {
  EXPECT_THAT(CountTokens(4, /*is_polling=*/false, /*is_shared=*/true), ElementsAre(0, 0, 64));
  EXPECT_THAT(CountTokens(4, /*is_polling=*/true, /*is_shared=*/false), ElementsAre(32, 32, 0));
  EXPECT_THAT(CountTokens(4, /*is_polling=*/true, /*is_shared=*/true), ElementsAre(40, 24, 0));
  EXPECT_THAT(CountTokens(1, /*is_polling=*/true, /*is_shared=*/true), ElementsAre(10, 6, 0));
  EXPECT_THAT(CountTokens(5, /*is_polling=*/false, /*is_shared=*/true), ElementsAre(40, 40, 0));
}

}  // namespace
}  // namespace hulmesh
