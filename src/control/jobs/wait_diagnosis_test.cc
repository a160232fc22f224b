#include "control/jobs/wait_diagnosis.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

TEST(WaitDiagnosisTest, BlamesNoMachineWhoseAnswerMayStillBeOnItsWay) {
  const MachineSet ranks(std::vector<MachineId>{0, 4});
  const Failure failure =
      DiagnoseWait(ranks, MachineSet::MakeFull(8), {{0, {.phase = CallPhase::kFinished}}});
  EXPECT_THAT(failure.message, AllOf(HasSubstr("no cause is known"), HasSubstr("ranks [4] may"),
                                     Not(HasSubstr("[1"))));
}

}  // namespace
}  // namespace hulmesh
