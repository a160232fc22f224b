#include "io/poll_set.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <thread>

#include "io/clock.h"

namespace hulmesh {
namespace {

FileDescriptor CreateEvent(unsigned count) { return FileDescriptor(eventfd(count, EFD_CLOEXEC)); }

void PollOnce(PollSet& poll_set, const FileDescriptor& descriptor, bool has_output = false) {
  poll_set.Clear();
  poll_set.Add(descriptor, has_output);
  poll_set.WaitUntil({});
}

TEST(PollSetTest, WatchesNewDescriptorWithTheNumberOfAClosedOne) {
  PollSet poll_set;
  FileDescriptor event = CreateEvent(0);
  const int number = event.Get();
  PollOnce(poll_set, event);
  EXPECT_FALSE(poll_set.IsReadable(event));
  event.Close();
  event = CreateEvent(1);
  ASSERT_EQ(event.Get(), number);
  PollOnce(poll_set, event);
  EXPECT_TRUE(poll_set.IsReadable(event));
}

TEST(PollSetTest, ReportsOnlyWhatTheLatestRoundRequested) {
  PollSet poll_set;
  const FileDescriptor ready = CreateEvent(1);
  const FileDescriptor idle = CreateEvent(0);
  PollOnce(poll_set, ready, /*has_output=*/true);
  EXPECT_TRUE(poll_set.IsWritable(ready));
  PollOnce(poll_set, ready);
  EXPECT_FALSE(poll_set.IsWritable(ready));
  PollOnce(poll_set, idle);
  EXPECT_FALSE(poll_set.IsReadable(ready));
  PollOnce(poll_set, ready);
  EXPECT_TRUE(poll_set.IsReadable(ready));
}

TEST(PollSetTest, ChecksForEventsWithoutWaiting) {
  PollSet poll_set;
  const FileDescriptor event = CreateEvent(0);
  poll_set.Add(event);
  EXPECT_FALSE(poll_set.CheckEvents());
  eventfd_write(event.Get(), 1);
  EXPECT_TRUE(poll_set.CheckEvents());
  EXPECT_TRUE(poll_set.IsReadable(event));
  eventfd_t count = 0;
  eventfd_read(event.Get(), &count);
  EXPECT_FALSE(poll_set.CheckEvents());
  EXPECT_FALSE(poll_set.IsReadable(event));
}

}  // namespace
}  // namespace hulmesh
