#include "dataplane/source/send_window.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

class SendWindowTest : public testing::Test {
 protected:
  // Sends tokens until the window is closed, and returns their count.
  std::size_t FillWindow() {
    for (std::size_t count = 0;; ++count) {
      window_.SetCounts(call_, {count, count});
      if (!window_.IsOpen(call_, &SendWindow::TokenCounts::sent_count, 1024)) return count;
    }
  }
  void DropWindow() {
    FillWindow();
    std::ignore = window_.HandleDrop(window_.GetGeneration());
  }

  SendWindow window_;
  SendWindow::Calls::iterator call_ = window_.AddCall(0);
};

TEST_F(SendWindowTest, DropsWithoutAResultBetweenThemHalveTheWindowOnce) {
  for (int index = 0; index < 20; ++index) DropWindow();
  EXPECT_EQ(FillWindow(), 1U);
  window_.HandleResult();
  EXPECT_EQ(FillWindow(), 512U);
  DropWindow();
  window_.HandleResult();
  EXPECT_EQ(FillWindow(), 256U);
}

TEST_F(SendWindowTest, LargeWindowGrowsByAFractionOfItsSize) {
  DropWindow();
  for (int index = 0; index < 512; ++index) window_.HandleResult();
  EXPECT_EQ(FillWindow(), 512U + 32);
}

}  // namespace
}  // namespace hulmesh
