#include "io/mailbox.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "io/poll_set.h"

namespace hulmesh {
namespace {

bool WaitForMessages(const Mailbox<int>& mailbox, Time deadline) {
  pollfd entry{mailbox.GetEventDescriptor().Get(), POLLIN};
  return PollDescriptors({&entry, 1}, deadline);
}

TEST(MailboxTest, IsReadableOnlyWithMessages) {
  Mailbox<int> mailbox;
  mailbox.Send({});
  EXPECT_FALSE(WaitForMessages(mailbox, {}));
  mailbox.Send({1, 2});
  mailbox.Send({3});
  EXPECT_TRUE(WaitForMessages(mailbox, {}));
  EXPECT_THAT(mailbox.Receive(), testing::ElementsAre(1, 2, 3));
  EXPECT_FALSE(WaitForMessages(mailbox, {}));
  EXPECT_THAT(mailbox.Receive(), testing::IsEmpty());
}

TEST(MailboxTest, DeliversWholeBatchesInOrderToAnotherThread) {
  constexpr int kMessageCount = 20'000;
  Mailbox<int> mailbox;
  const std::jthread sender([&] {
    for (int value = 0; value < kMessageCount; value += 2) {
      mailbox.Send({value, value + 1});
      if (value % 1000 == 0) mailbox.WaitUntilReceived(ReadClock());
    }
  });
  for (int expected = 0; expected < kMessageCount;) {
    EXPECT_TRUE(WaitForMessages(mailbox, kNever));
    for (const int value : mailbox.Receive()) EXPECT_EQ(value, expected++);
    EXPECT_EQ(expected % 2, 0);
  }
}

}  // namespace
}  // namespace hulmesh
