#include "control/registry/worker_table.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

using ::testing::ElementsAre;

class WorkerTableTest : public testing::Test {
 protected:
  using Machines = std::vector<MachineId>;

  static ClientDescription MakeWorker(ClientId id, std::string model_id) {
    return {.id = id, .model_id = std::move(model_id), .serves_experts = true};
  }

  void AttachWorker(ClientId id, const Machines& machines, std::string model_id) {
    table_.AttachWorker(MakeWorker(id, std::move(model_id)), MachineSet(machines), ++position_);
  }

  void DetachWorkers(const Machines& machines) {
    table_.DetachWorkers(MachineSet(machines), ++position_);
  }

  WorkerTable table_;
  LogPosition position_ = 0;
};

TEST_F(WorkerTableTest, AppliesANewModelIdToAbsentRanksAndChangesNoOwner) {
  AttachWorker(1, {0, 1}, "v1");
  DetachWorkers({1});
  AttachWorker(1, {0}, "v2");
  for (const MachineId machine : {0, 1}) {
    EXPECT_EQ(table_.GetWorker(machine).client.model_id, "v2");
    EXPECT_EQ(table_.GetWorker(machine).attach_position, 1);
  }
  EXPECT_THAT(table_.GetAttachedMachines().ToVector(), ElementsAre(0));
}

}  // namespace
}  // namespace hulmesh
