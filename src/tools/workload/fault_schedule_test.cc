#include "tools/workload/fault_schedule.h"

#include <gmock/gmock.h>

#include "hulmesh/error.h"

namespace hulmesh {
namespace {

using ::testing::ElementsAre;

TEST(FaultScheduleTest, ParsesFaultWithCombineAsDefaultMoment) {
  const ScheduledFault fault =
      ParseScheduledFault("step=8,kind=slow_link,machine=17,direction=-y,fraction=0.5");
  EXPECT_EQ(fault.step, 8);
  EXPECT_EQ(fault.moment, FaultMoment::kCombine);
  EXPECT_EQ(fault.fault.port, 3);
  EXPECT_EQ(FormatScheduledFault(ParseScheduledFault("at=commit,kind=kill,machine=4,step=0")),
            "step=0,kind=kill,machine=4,at=commit");
}

TEST(FaultScheduleTest, ParsesDelayInSeconds) {
  const char* const text = "step=0,kind=kill,machine=4,at=commit,delay=0.25";
  EXPECT_EQ(ParseScheduledFault(text).delay, std::chrono::milliseconds(250));
  EXPECT_EQ(FormatScheduledFault(ParseScheduledFault(text)), text);
}

TEST(FaultScheduleTest, RejectsInvalidStepMomentAndDelay) {
  for (const char* text :
       {"kind=kill,machine=4", "step=-1,kind=kill,machine=4", "step=1x,kind=kill,machine=4",
        "step=1,kind=kill,machine=4,at=end", "step=1,kind=kill,machine=4,delay=-1",
        "step=1,kind=kill,machine=4,delay=1s"}) {
    EXPECT_THROW(std::ignore = ParseScheduledFault(text), InvalidArgument) << text;
  }
}

TEST(FaultStateTest, MembersAreTheLargestComponentOfTwoWayLinks) {
  const Topology ring = MakeTorus({6, 1, 1});
  FaultState state(ring);
  state.ApplyFault({.kind = FaultKind::kPause, .machine = 0});
  state.ApplyFault({.kind = FaultKind::kCutLink, .machine = 2, .is_one_way = true});
  EXPECT_THAT(state.ComputeView().members.ToVector(), ElementsAre(3, 4, 5));
  EXPECT_EQ(state.ComputeView().link_capacities[MakeLinkId(1, 0)], 0);
  state.ApplyFault({.kind = FaultKind::kResume, .machine = 0});
  state.ApplyFault({.kind = FaultKind::kRestoreLink, .machine = 2});
  EXPECT_EQ(state.ComputeView(), MakeHealthyView(ring));
}

}  // namespace
}  // namespace hulmesh
