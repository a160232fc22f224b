#include "io/shared_stream.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <random>
#include <thread>

#include "hulmesh/error.h"
#include "io/memory_usage.h"

namespace hulmesh {
namespace {

class SharedStreamTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    sockets_ = {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
  }
  [[nodiscard]] bool WaitUntilReadable(int side, int timeout_milliseconds = 30'000) const {
    pollfd entry{.fd = sockets_.at(side).Get(), .events = POLLIN};
    return poll(&entry, 1, timeout_milliseconds) == 1;
  }

  std::array<FileDescriptor, 2> sockets_;
};

// A message is its uint32 size, and then the low byte of that size repeated.
TEST_F(SharedStreamTest, PassesWholeMessagesOfAnySizeWithoutLosingWakeups) {
  constexpr int kMessageCount = 2000;
  SharedStream writer = SharedStream::Offer(sockets_[0].Get());
  const auto reader = SharedStream::Accept(sockets_[1].Get());
  const std::jthread writing([&] {
    std::mt19937 random(1);
    for (int index = 0; index < kMessageCount; ++index) {
      const std::size_t limit = index % 100 == 0 ? 3 * SharedStream::kMinRingBytes : 40'000;
      const auto size = static_cast<std::uint32_t>(5 + random() % limit);
      Bytes message(size, static_cast<std::uint8_t>(size));
      StoreUnaligned(message.data(), size);
      for (ByteView bytes = message; !bytes.empty();) {
        bytes = bytes.subspan(writer.Write(bytes));
        if (writer.Flush(!bytes.empty()) || bytes.empty()) continue;
        ASSERT_TRUE(WaitUntilReadable(0) && writer.ReadWakeups());
      }
    }
  });
  int message_count = 0;
  const auto consume = [&](ByteView input) {
    ByteView bytes = input;
    for (; bytes.size() >= 4 && bytes.size() >= LoadUnaligned<std::uint32_t>(bytes.data());
         ++message_count) {
      const auto size = LoadUnaligned<std::uint32_t>(bytes.data());
      EXPECT_EQ(std::ranges::count(bytes.subspan(4, size - 4), bytes[0]), size - 4);
      bytes = bytes.subspan(size);
    }
    return input.size() - bytes.size();
  };
  while (message_count < kMessageCount) {
    ASSERT_TRUE(!reader->PrepareToWait() || (WaitUntilReadable(1) && reader->ReadWakeups()));
    reader->StopWaiting();
    ASSERT_TRUE(reader->Receive(consume));
  }
}

TEST_F(SharedStreamTest, ReleasesOnlyOutputThatThePeerHasRead) {
  SharedStream writer = SharedStream::Offer(sockets_[0].Get());
  const auto reader = SharedStream::Accept(sockets_[1].Get());
  const Bytes message(100'000, 7);
  ASSERT_EQ(writer.Write(message), message.size());
  std::ignore = writer.Flush(/*has_more=*/false);
  writer.ReleaseOutputPages();
  ByteView ring_bytes;
  ASSERT_TRUE(reader->Receive([&](ByteView bytes) { return (ring_bytes = bytes).size(); }));
  EXPECT_EQ(std::ranges::count(ring_bytes, 7), message.size());
  writer.ReleaseOutputPages();
  EXPECT_EQ(std::ranges::count(ring_bytes, 0), message.size());
}

TEST_F(SharedStreamTest, MapsNothingThatIsRefused) {
  const SharedStream writer = SharedStream::Offer(sockets_[0].Get());
  const auto read_mapped_bytes = [] { return ReadMemoryField("/proc/self/status", "VmSize:"); };
  const std::uint64_t mapped_bytes = read_mapped_bytes();
  const auto refuse_mapping = [&](std::size_t byte_count) {
    EXPECT_GT(byte_count, 4 * SharedStream::kMinRingBytes);
    EXPECT_LT(read_mapped_bytes(), mapped_bytes + byte_count);
    throw IoError("no address space");
  };
  EXPECT_THROW(std::ignore = SharedStream::Accept(sockets_[1].Get(), refuse_mapping), IoError);
}

TEST_F(SharedStreamTest, PassesNothingFromAReservationOnBeforeItIsPublished) {
  SharedStream writer = SharedStream::Offer(sockets_[0].Get());
  const auto reader = SharedStream::Accept(sockets_[1].Get());
  const auto pass_bytes = [&] {
    std::ignore = writer.Flush(/*has_more=*/false);
    Bytes received;
    EXPECT_TRUE(reader->Receive([&](ByteView bytes) {
      received.assign(bytes.begin(), bytes.end());
      return bytes.size();
    }));
    return received;
  };
  for (int round = 0; round < 2; ++round) {
    const SharedStream::Reservation first = writer.Reserve(1);
    const SharedStream::Reservation second = writer.Reserve(1);
    ASSERT_EQ(writer.Write(Bytes{3}), 1U);
    const SharedStream::Reservation third = writer.Reserve(1);
    second.bytes[0] = 2;
    writer.Publish(second);
    EXPECT_EQ(pass_bytes(), Bytes());
    first.bytes[0] = 1;
    writer.Publish(first);
    EXPECT_EQ(pass_bytes(), Bytes({1, 2, 3}));
    third.bytes[0] = 4;
    writer.Publish(third);
    EXPECT_EQ(pass_bytes(), Bytes{4});
  }
}

TEST_F(SharedStreamTest, KeepsRetainedInputFromTheWriterAndBeyondItsOwnEnd) {
  constexpr std::size_t kPartBytes = SharedStream::kMinRingBytes / 2;
  SharedStream writer = SharedStream::Offer(sockets_[0].Get());
  auto reader = SharedStream::Accept(sockets_[1].Get());
  EXPECT_EQ(reader->RetainInput(), nullptr);
  std::array<std::shared_ptr<const void>, 3> owners;
  std::array<ByteView, 3> inputs;
  const auto pass_part = [&](std::uint8_t index) {
    ASSERT_EQ(writer.Write(Bytes(kPartBytes, index)), kPartBytes);
    std::ignore = writer.Flush(/*has_more=*/false);
    ASSERT_TRUE(reader->Receive([&](ByteView bytes) {
      owners.at(index) = reader->RetainInput();
      return (inputs.at(index) = bytes).size();
    }));
  };
  pass_part(0);
  pass_part(1);
  EXPECT_FALSE(writer.Flush(/*has_more=*/true));
  owners[1].reset();
  EXPECT_TRUE(writer.GetSpace().empty());
  EXPECT_EQ(std::ranges::count(inputs[0], 0), kPartBytes);
  ASSERT_TRUE(writer.ReadWakeups(/*until_empty=*/true));
  EXPECT_FALSE(writer.Flush(/*has_more=*/true));
  std::jthread([&] { owners[0].reset(); }).join();
  EXPECT_TRUE(WaitUntilReadable(0, 0));
  pass_part(2);
  reader.reset();
  EXPECT_EQ(std::ranges::count(inputs[2], 2), kPartBytes);
}

TEST_F(SharedStreamTest, ReusesTheStartOfAnEmptyRingAndWakesOnlyAWaitingReader) {
  SharedStream writer = SharedStream::Offer(sockets_[0].Get());
  const auto reader = SharedStream::Accept(sockets_[1].Get());
  ASSERT_TRUE(reader->ReadWakeups());
  const std::uint8_t* const start = writer.GetSpace().data();
  reader->StopWaiting();
  writer.Commit(100);
  EXPECT_FALSE(writer.Flush(false));
  EXPECT_FALSE(WaitUntilReadable(1, 0));
  EXPECT_FALSE(reader->PrepareToWait());
  EXPECT_EQ(reader->Receive([](ByteView bytes) { return bytes.size(); }), 100U);
  EXPECT_EQ(writer.GetSpace().data(), start);
  writer.Commit(1);
  EXPECT_FALSE(writer.Flush(false));
  EXPECT_TRUE(WaitUntilReadable(1, 0));
}

TEST_F(SharedStreamTest, ReportsPositionBeyondTheRing) {
  SharedStream writer = SharedStream::Offer(sockets_[0].Get());
  writer.Commit(SharedStream::kMinRingBytes + 1);
  EXPECT_FALSE(writer.Flush(false));
  EXPECT_FALSE(SharedStream::Accept(sockets_[1].Get())->Receive([](ByteView) { return 0; }));
}

TEST_F(SharedStreamTest, LeavesPlainStreamUnread) {
  ASSERT_EQ(send(sockets_[0].Get(), "x", 1, 0), 1);
  EXPECT_EQ(SharedStream::Accept(sockets_[1].Get()), nullptr);
  EXPECT_TRUE(WaitUntilReadable(1, 0));
}

}  // namespace
}  // namespace hulmesh
