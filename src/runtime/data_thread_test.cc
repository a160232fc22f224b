#include "runtime/data_thread.h"

#include <gmock/gmock.h>

#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using testing::FieldsAre;

TEST(DataThreadPlanTest, GivesThreadsAndReservesOnlyForTheCpusOfANode) {
  const ClusterConfig config{.topology = MakeTorus({2, 2, 2}), .data_thread_count = 4};
  EXPECT_THAT(PlanDataThreads(config, /*local_node_count=*/1, /*cpu_count=*/1),
              FieldsAre(1, false));
  EXPECT_THAT(PlanDataThreads(config, 2, 3), FieldsAre(1, false));
  EXPECT_THAT(PlanDataThreads(config, 2, 6), FieldsAre(3, true));
  EXPECT_THAT(PlanDataThreads(config, 1, 32), FieldsAre(4, true));
  // On a single host, such a count can only be the user's.
  EXPECT_THAT(PlanDataThreads(config, 8, 8), FieldsAre(4, false));
}

}  // namespace
}  // namespace hulmesh
