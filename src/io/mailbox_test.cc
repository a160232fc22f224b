#include "io/mailbox.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

namespace hulmesh {
namespace {

TEST(MailboxTest, SignalsOnlyReceiverThatWaits) {
  Mailbox<int> mailbox;
  PollSet poll_set;
  mailbox.AddTo(poll_set);
  mailbox.Send({1, 2});
  EXPECT_FALSE(poll_set.CheckEvents());
  EXPECT_FALSE(mailbox.PrepareToWait());
  mailbox.Send({3});
  EXPECT_THAT(mailbox.Receive(poll_set), testing::ElementsAre(1, 2, 3));

  EXPECT_TRUE(mailbox.PrepareToWait());
  mailbox.Send({});
  EXPECT_FALSE(poll_set.CheckEvents() || mailbox.HasMessages());
  mailbox.Send({4});
  EXPECT_TRUE(poll_set.CheckEvents() && mailbox.HasMessages());
  EXPECT_THAT(mailbox.Receive(poll_set), testing::ElementsAre(4));
  EXPECT_FALSE(poll_set.CheckEvents() || mailbox.HasMessages());
  EXPECT_THAT(mailbox.Receive(poll_set), testing::IsEmpty());

  // A later batch neither replaces the first nor takes its signal back.
  EXPECT_TRUE(mailbox.PrepareToWait());
  mailbox.Send({5});
  mailbox.Send({6});
  EXPECT_TRUE(poll_set.CheckEvents());
  EXPECT_THAT(mailbox.Receive(poll_set), testing::ElementsAre(5, 6));
  EXPECT_FALSE(poll_set.CheckEvents());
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
  PollSet poll_set;
  mailbox.AddTo(poll_set);
  for (int expected = 0; expected < kMessageCount;) {
    poll_set.WaitUntil(mailbox.PrepareToWait() ? kNever : Time{});
    for (const int value : mailbox.Receive(poll_set)) EXPECT_EQ(value, expected++);
    EXPECT_EQ(expected % 2, 0);
  }
}

}  // namespace
}  // namespace hulmesh
