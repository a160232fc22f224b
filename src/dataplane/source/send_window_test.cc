#include "dataplane/source/send_window.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

using std::chrono::milliseconds;

class SendWindowTest : public testing::Test {
 protected:
  static constexpr std::size_t kMaxTokenCount = 1024;
  static constexpr Duration kRoundTripTime = milliseconds(5);

  // Sends tokens until the window is closed, and returns the count of all in flight.
  std::size_t FillWindow() {
    for (std::size_t count = 0;; ++count) {
      window_.SetCounts(call_, {count, count});
      if (window_.GetOpenTime(call_, &SendWindow::TokenCounts::sent_count, kMaxTokenCount) > now_)
        return count;
    }
  }
  // One round trip, in which the machines drop all tokens beyond `accepted_count`.
  void DropExcessTokens(std::size_t accepted_count) {
    const std::uint32_t generation = window_.GetGeneration();
    std::size_t count = FillWindow();
    now_ += kRoundTripTime;
    for (; count > accepted_count; --count) {
      std::ignore = window_.HandleDrop(generation, kRoundTripTime, now_);
      window_.SetCounts(call_, {count, count - 1});
    }
  }

  Time now_{};
  SendWindow window_;
  SendWindow::Calls::iterator call_ = window_.AddCall(0);
};

TEST_F(SendWindowTest, RoundTripWithDropsAtMostHalvesTheWindow) {
  for (std::size_t count = kMaxTokenCount / 2; count > 0; count /= 2) {
    DropExcessTokens(0);
    EXPECT_EQ(FillWindow(), count);
  }
  DropExcessTokens(0);
  EXPECT_EQ(FillWindow(), 1U);
}

TEST_F(SendWindowTest, KeepsTheAcceptedTokensBesideResultsOfOtherMachines) {
  for (int index = 0; index < 20; ++index) {
    window_.HandleResult();
    DropExcessTokens(300);
  }
  EXPECT_EQ(FillWindow(), 300U);
}

TEST_F(SendWindowTest, ReopensWithoutAResultOnceDropsAreOverdue) {
  for (int index = 0; index < 20; ++index) DropExcessTokens(0);
  now_ += milliseconds(200) + kRoundTripTime;
  EXPECT_EQ(FillWindow(), 1U);
  now_ += kRoundTripTime;
  EXPECT_EQ(FillWindow(), 2U);
  now_ += 10 * kRoundTripTime;
  EXPECT_EQ(FillWindow(), kMaxTokenCount);
}

TEST_F(SendWindowTest, LargeWindowGrowsByAFractionOfItsSize) {
  DropExcessTokens(0);
  for (int index = 0; index < 512; ++index) window_.HandleResult();
  EXPECT_EQ(FillWindow(), 512U + 32);
}

}  // namespace
}  // namespace hulmesh
