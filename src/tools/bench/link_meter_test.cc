#include "tools/bench/link_meter.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

const std::vector<float> kHalfCapacities(kPortCount, 0.5F);

// Each kind of traffic has `bytes` on port 0.
CounterSample MakeSample(int second, std::uint64_t incarnation, std::uint64_t bytes,
                         std::uint64_t kernel_bytes) {
  NodeReport report{.incarnation = incarnation};
  report.ports[0].counts = {bytes, 2 * bytes, 3 * bytes, 4 * bytes, 1};
  report.ports[0].kernel_sent_bytes = kernel_bytes;
  report.ports[0].is_connected = true;
  return {std::chrono::seconds(second), std::chrono::seconds(second), {report}};
}

TEST(LinkMeterTest, ReportsBytesThatOnlyTheKernelCountedAndExcessRate) {
  LinkMeter meter(1, 1000);
  const LinkTraffic traffic = meter.MeasureInterval(MakeSample(0, 7, 50, 500),
                                                    MakeSample(2, 7, 150, 1750), kHalfCapacities);
  EXPECT_EQ(traffic.dispatch_bytes[0], 300);
  EXPECT_EQ(traffic.combine_bytes[0], 700);
  EXPECT_DOUBLE_EQ(meter.Summarize()["kernel_counter_error"], 0.2);
  EXPECT_DOUBLE_EQ(meter.Summarize()["link_rate_fraction_max"], 1.25);
}

TEST(LinkMeterTest, CountsRestartedMachineFromItsRestart) {
  LinkMeter meter(1, 0);
  const LinkTraffic traffic =
      meter.MeasureInterval(MakeSample(0, 7, 50, 500), MakeSample(1, 8, 10, 100), kHalfCapacities);
  EXPECT_EQ(traffic.combine_bytes[0], 70);
}

}  // namespace
}  // namespace hulmesh
