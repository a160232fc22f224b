#include "operations/cluster/wiring_file.h"

#include <gmock/gmock.h>

#include "hulmesh/error.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

std::vector<std::string> ParseForTwoMachines(const std::string& text) {
  return ParseWiringFile(text, MakeTopology("mesh:2x1x1"));
}

TEST(WiringFileTest, ReadsTypedAndExportedFiles) {
  for (const char* text :
       {"0 +x 10.0.0.1\n1 -x 10.0.0.2",
        "# cable 1\n1\t-x\t10.0.0.2/30\n\n0 +x 10.0.0.1/30 # first\n",
        "\xEF\xBB\xBFmachine,direction,address\r\n0,+x,10.0.0.1\r\n1,\"-x\",10.0.0.2\r\n"}) {
    const std::vector<std::string> ips = ParseForTwoMachines(text);
    EXPECT_EQ(ips.at(MakeLinkId(0, 0)), "10.0.0.1") << text;
    EXPECT_EQ(ips.at(MakeLinkId(1, 1)), "10.0.0.2") << text;
  }
}

TEST(WiringFileTest, ErrorsNameTheCause) {
  const std::map<std::string, std::string> causes = {
      {"0 +x 10.0.0.1", "no address for machine 1 -x"},
      {"0 +x 10.0.0.1\n0 +x 10.0.0.2", ":2: machine 0 +x is listed twice"},
      {"0 +x 10.0.0.1\n1 -x 10.0.0.1", "already belongs to machine 0 +x"},
      {"0 +y 10.0.0.1", "machine 0 +y has no link"},
      {"2 +x 10.0.0.1", "machine='2' is outside [0, 2)"},
      {"0 10.0.0.1", "has 2 fields"}};
  for (const auto& entry : causes) {
    EXPECT_THAT([&] { ParseForTwoMachines(entry.first); },
                testing::ThrowsMessage<InvalidArgument>(testing::HasSubstr(entry.second)));
  }
}

}  // namespace
}  // namespace hulmesh
