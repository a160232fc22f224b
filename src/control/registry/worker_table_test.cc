#include "control/registry/worker_table.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class WorkerTableTest : public testing::Test {
 protected:
  using Machines = std::vector<MachineId>;

  static ClientDescription MakeWorker(ClientId id, std::string model_id) {
    return {.id = id, .model_id = std::move(model_id), .serves_experts = true};
  }

  void AttachWorker(ClientId id, const Machines& machines, std::string model_id = "") {
    table_.AttachWorker(MakeWorker(id, std::move(model_id)), MachineSet(machines), ++position_);
  }

  void DetachWorkers(const Machines& machines) {
    table_.DetachWorkers(MachineSet(machines), ++position_);
  }

  [[nodiscard]] Machines FindConflicts(ClientId id, const Machines& machines,
                                       std::string model_id = "") const {
    return table_.FindConflictingWorkers(MakeWorker(id, std::move(model_id)), MachineSet(machines))
        .ToVector();
  }

  WorkerTable table_;
  LogPosition position_ = 0;
};

TEST_F(WorkerTableTest, DatesAChangeOfWeightsToThePredecessorsDeparture) {
  AttachWorker(1, {0}, "v1");
  AttachWorker(2, {0}, "v1");
  EXPECT_EQ(table_.GetWorker(0).change_position, 0);
  DetachWorkers({0});
  const LogPosition departure_position = position_;
  AttachWorker(3, {0}, "v2");
  EXPECT_EQ(table_.GetWorker(0).change_position, departure_position);
}

TEST_F(WorkerTableTest, AppliesANewModelIdToAbsentRanksAndChangesNoOwner) {
  AttachWorker(1, {0, 1}, "v1");
  DetachWorkers({1});
  AttachWorker(1, {0}, "v2");
  for (const MachineId machine : {0, 1}) {
    EXPECT_EQ(table_.GetWorker(machine).client.model_id, "v2");
    EXPECT_EQ(table_.GetWorker(machine).change_position, 0);
  }
  EXPECT_THAT(table_.GetAttachedMachines().ToVector(), ElementsAre(0));
}

TEST_F(WorkerTableTest, FindsConflictsOnlyAmongWorkersWithoutModelId) {
  AttachWorker(1, {0});
  AttachWorker(2, {1});
  AttachWorker(3, {2}, "v1");
  EXPECT_THAT(FindConflicts(4, {0}), ElementsAre(1));
  EXPECT_THAT(FindConflicts(4, {0}, "v1"), IsEmpty());
  EXPECT_THAT(FindConflicts(4, {0, 1}), IsEmpty());
  EXPECT_THAT(FindConflicts(4, {3}), IsEmpty());
}

TEST_F(WorkerTableTest, FindsNoConflictAfterAllWorkersHaveLeft) {
  AttachWorker(1, {0});
  AttachWorker(2, {1});
  DetachWorkers({0});
  EXPECT_THAT(FindConflicts(1, {0}), IsEmpty());
  DetachWorkers({1});
  AttachWorker(3, {0});
  EXPECT_THAT(FindConflicts(4, {1}), IsEmpty());
  EXPECT_THAT(FindConflicts(2, {1}), ElementsAre(0));
}

TEST_F(WorkerTableTest, DatesAPredecessorByItsLastRank) {
  AttachWorker(1, {0, 1});
  DetachWorkers({0});
  AttachWorker(2, {2});
  DetachWorkers({1});
  EXPECT_THAT(FindConflicts(3, {0}), ElementsAre(2));
  DetachWorkers({2});
  AttachWorker(3, {0});
  EXPECT_THAT(FindConflicts(2, {2}), ElementsAre(0));
}

TEST_F(WorkerTableTest, DatesAPredecessorByARankThatAnotherWorkerHasTaken) {
  AttachWorker(1, {0, 1});
  DetachWorkers({0});
  AttachWorker(2, {2});
  DetachWorkers({1, 2});
  const LogPosition departure_position = position_;
  AttachWorker(3, {1});
  DetachWorkers({1});
  AttachWorker(4, {0});
  EXPECT_EQ(table_.GetWorker(0).change_position, departure_position);
  EXPECT_THAT(FindConflicts(2, {2}), ElementsAre(0));
}

TEST_F(WorkerTableTest, DatesAPeerByItsFirstRank) {
  AttachWorker(1, {0});
  AttachWorker(2, {1});
  DetachWorkers({0, 1});
  AttachWorker(2, {2});
  EXPECT_THAT(FindConflicts(3, {0}), ElementsAre(2));
}

}  // namespace
}  // namespace hulmesh
