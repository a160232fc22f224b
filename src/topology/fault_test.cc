#include "topology/fault.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "hulmesh/error.h"

namespace hulmesh {
namespace {

Fault ParseText(std::string_view text) { return ParseFault(SplitFaultFields(text)); }

TEST(FaultTest, FormattingInvertsParsing) {
  for (const char* text : {"kind=kill,machine=40", "kind=restart,etcd_member=2,wipe=true",
                           "kind=slow_link,machine=17,direction=-y,fraction=0.25,one_way=true"}) {
    EXPECT_EQ(FormatFault(ParseText(text)), text);
  }
  EXPECT_TRUE(ParseText("kind=cut_link,machine=1,direction=+x,one-way").is_one_way);
}

TEST(FaultTest, ErrorsNameTheCause) {
  const ClusterConfig config{.topology = MakeTorus({2, 2, 1}), .link_bytes_per_second = 0};
  const std::map<std::string, std::string> causes = {
      {"machine=1", "needs a kind"},
      {"kind=kill", "needs either a machine"},
      {"kind=kill,machine=-1", "machine='-1'"},
      {"kind=kill,machine=1,machine=2", "repeated field 'machine'"},
      {"kind=kill,machine=1,wipe", "does not take 'wipe'"},
      {"kind=kill,machine=4", "machine=4 is outside"},
      {"kind=pause,etcd_member=3", "etcd_member=3 is outside"},
      {"kind=cut_link,machine=1", "needs a direction"},
      {"kind=cut_link,machine=1,direction=+z", "no link in direction +z"},
      {"kind=slow_link,machine=1,direction=+x,fraction=nan", "fraction=nan is outside"},
      {"kind=slow_link,machine=1,direction=+x", "finite --link-rate"}};
  for (const auto& entry : causes) {
    EXPECT_THAT([&] { ValidateFault(ParseText(entry.first), config); },
                testing::ThrowsMessage<InvalidArgument>(testing::HasSubstr(entry.second)));
  }
}

}  // namespace
}  // namespace hulmesh
