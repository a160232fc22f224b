#include "runtime/client_server.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "io/clock.h"
#include "io/temporary_directory.h"
#include "io/unix_socket.h"
#include "protocol/client_messages.h"
#include "protocol/message_head.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxUnreadBytes = 1 << 20;

class ClientServerTest : public testing::Test, public ClientServer::Handler {
 protected:
  std::size_t HandleClientBytes(ConnectionId client, ByteView bytes) override {
    client_ = client;
    input_.append(bytes.begin(), bytes.end());
    return bytes.size();
  }
  void HandleClientClosed(ConnectionId /*client*/) override { is_closed_ = true; }

  void RunRound() {
    poll_set_.Clear();
    server_.AddTo(poll_set_);
    poll_set_.WaitUntil(ReadClock() + 1ms);
    std::ignore = server_.Receive(poll_set_, *this);
    server_.Flush(poll_set_);
  }
  template <typename Predicate>
  [[nodiscard]] bool RunUntil(Predicate is_done) {
    for (const Time deadline = ReadClock() + 60s; !is_done(); RunRound()) {
      if (ReadClock() > deadline) return false;
    }
    return true;
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.GetPath() / "client.sock";
  ClientServer server_{path_, {kMaxUnreadBytes, 0s}};
  PollSet poll_set_;
  ConnectionId client_ = 0;
  std::string input_;
  bool is_closed_ = false;
};

// The parameter says whether the parent exits before the server accepts its connection.
class ForkedClientTest : public ClientServerTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(BeforeAndAfterAccept, ForkedClientTest, testing::Bool());

TEST_P(ForkedClientTest, ConnectionEndsWithItsProcessAfterItsLastBytes) {
  std::array<int, 2> parent_pipe{};  // Each process lives until the test closes its pipe.
  std::array<int, 2> child_pipe{};
  ASSERT_EQ(pipe(parent_pipe.data()) | pipe(child_pipe.data()), 0);
  const pid_t parent = fork();
  if (parent == 0) {
    close(parent_pipe[1]);
    close(child_pipe[1]);
    const FileDescriptor socket = ConnectToUnixSocket(path_);
    char ignored = 0;
    if (fork() == 0) _exit(static_cast<int>(read(child_pipe[0], &ignored, 1)));
    std::ignore = write(socket.Get(), "first ", 6);
    std::ignore = read(parent_pipe[0], &ignored, 1);
    _exit(write(socket.Get(), "last", 4) == 4 ? 0 : 1);
  }
  const std::array descriptors = {FileDescriptor(parent_pipe[0]), FileDescriptor(child_pipe[0]),
                                  FileDescriptor(child_pipe[1])};
  if (!GetParam()) {
    EXPECT_TRUE(RunUntil([&] { return !input_.empty(); }));
  }
  EXPECT_FALSE(is_closed_);
  close(parent_pipe[1]);
  waitpid(parent, nullptr, 0);
  EXPECT_TRUE(RunUntil([&] { return is_closed_; }));
  EXPECT_EQ(input_, "first last");
}

TEST_F(ClientServerTest, ExchangesBytesThroughSharedMemoryUntilTheSocketEnds) {
  FileDescriptor socket = ConnectToUnixSocket(path_);
  SharedStream stream = SharedStream::Offer(socket.Get());
  const auto send_byte = [&](char byte) {
    ASSERT_EQ(stream.Write(ViewAsBytes(byte)), 1U);
    ASSERT_FALSE(stream.Flush(/*has_more=*/false));
  };
  send_byte('a');
  ASSERT_TRUE(RunUntil([&] { return !input_.empty(); }));
  constexpr std::size_t kByteCount = SharedStream::kMinRingBytes + kMaxUnreadBytes;
  server_.SendToClient(client_, Bytes(kByteCount));
  std::size_t received_count = 0;
  EXPECT_TRUE(RunUntil([&] {
    received_count += stream.Receive([](ByteView bytes) { return bytes.size(); }).value();
    return received_count == kByteCount;
  }));
  send_byte('b');
  socket.Close();
  EXPECT_TRUE(RunUntil([&] { return is_closed_; }));
  EXPECT_EQ(input_, "ab");
}

TEST_F(ClientServerTest, EndsConnectionThatClosedInTheQueueWithItsFirstBytes) {
  {
    const FileDescriptor socket = ConnectToUnixSocket(path_);
    SharedStream stream = SharedStream::Offer(socket.Get());
    ASSERT_EQ(stream.Write(ViewAsBytes('x')), 1U);
    ASSERT_FALSE(stream.Flush(/*has_more=*/false));
    ASSERT_EQ(write(socket.Get(), "", 1), 1);  // A wake-up.
  }
  ASSERT_TRUE(RunUntil([&] { return !input_.empty(); }));
  EXPECT_TRUE(is_closed_);
}

TEST_F(ClientServerTest, DefersRowsUntilAnotherMessageFollowsOrManyHaveCollected) {
  const FileDescriptor socket = ConnectToUnixSocket(path_);
  SharedStream stream = SharedStream::Offer(socket.Get());
  ASSERT_EQ(stream.Write(ViewAsBytes('x')), 1U);
  ASSERT_FALSE(stream.Flush(/*has_more=*/false));
  ASSERT_TRUE(RunUntil([&] { return !input_.empty(); }));
  const auto count_visible_bytes = [&](const Bytes& messages) {
    server_.SendToClient(client_, messages);
    RunRound();
    return stream.Receive([](ByteView bytes) { return bytes.size(); }).value();
  };
  const Bytes request = EncodeClientMessage(ExpertRequest{});
  Bytes results = EncodeClientMessage(ResultRow{});
  EXPECT_EQ(count_visible_bytes(request), 0U);
  AppendClientMessage(Sealed{}, results);
  EXPECT_EQ(count_visible_bytes(results), request.size() + results.size());
  const Bytes row(SharedStream::kMinRingBytes / 2);
  EXPECT_GT(count_visible_bytes(EncodeClientMessage(ExpertRequest{.row = row})), row.size());
  EXPECT_GT(count_visible_bytes(EncodeClientMessage(ResultRow{0, {.row = row}})), row.size());
}

TEST_F(ClientServerTest, KeepsMessagesOfOtherThreadsWholeAndBeforeLaterOnes) {
  constexpr std::uint32_t kThreadCount = 3;
  constexpr std::uint32_t kRowCount = 28;  // Of each thread.
  constexpr std::size_t kRowBytes = 32 << 10;
  static_assert(kRowBytes * kRowCount * kThreadCount > SharedStream::kMinRingBytes);
  const FileDescriptor socket = ConnectToUnixSocket(path_);
  SharedStream stream = SharedStream::Offer(socket.Get());
  ASSERT_EQ(stream.Write(ViewAsBytes('x')), 1U);
  ASSERT_FALSE(stream.Flush(/*has_more=*/false));
  ASSERT_TRUE(RunUntil([&] { return !input_.empty(); }));
  std::atomic<std::uint32_t> finished_count = 0;
  const auto write_rows = [&](std::uint32_t thread_index) {
    const Bytes row(kRowBytes, thread_index);
    for (std::uint32_t token = 0; token < kRowCount; ++token) {
      EXPECT_TRUE(server_.WriteToSharedMemory(
          client_, EncodeMessageHead(ResultRow{thread_index, {token}}, row.size()), row));
      server_.FlushSharedMemory(client_);
    }
    ++finished_count;
  };
  std::array<std::jthread, kThreadCount> threads;
  for (std::uint32_t index = 0; index < kThreadCount; ++index)
    threads[index] = std::jthread(write_rows, index);
  ASSERT_TRUE(RunUntil([&] { return finished_count == kThreadCount; }));
  server_.SendToClient(client_, EncodeClientMessage(Sealed{}));

  std::array<std::uint32_t, kThreadCount> row_counts{};
  bool is_sealed = false;
  const auto read_messages = [&](ByteView bytes) {
    ByteView remaining = bytes;
    while (const auto message = TakeClientMessage(remaining)) {
      EXPECT_FALSE(std::exchange(is_sealed, message->type == Sealed::kType));
      if (is_sealed) continue;
      const auto [thread_index, result] = Decode<ResultRow>(message->body);
      EXPECT_EQ(result.token_index, row_counts.at(thread_index)++);
      EXPECT_TRUE(std::ranges::equal(result.row, Bytes(kRowBytes, thread_index)));
    }
    return bytes.size() - remaining.size();
  };
  EXPECT_TRUE(RunUntil([&] { return stream.Receive(read_messages).has_value() && is_sealed; }));
  for (const std::uint32_t row_count : row_counts) EXPECT_EQ(row_count, kRowCount);
}

TEST_F(ClientServerTest, ShowsFlushedMessageThatFollowsTheRowOfAnotherThread) {
  const FileDescriptor socket = ConnectToUnixSocket(path_);
  SharedStream stream = SharedStream::Offer(socket.Get());
  ASSERT_EQ(stream.Write(ViewAsBytes('x')), 1U);
  ASSERT_FALSE(stream.Flush(/*has_more=*/false));
  ASSERT_TRUE(RunUntil([&] { return !input_.empty(); }));
  // Such a request is not flushed for its own sake.
  const Bytes row(SharedStream::kMinRingBytes / 4);
  for (int round = 0; round < 200; ++round) {
    std::atomic<bool> has_started = false;
    std::jthread writer([&] {
      const ByteView head = EncodeMessageHead(ExpertRequest{}, row.size());
      has_started = true;
      EXPECT_TRUE(server_.WriteToSharedMemory(client_, head, row));
    });
    while (!has_started) std::this_thread::yield();
    server_.SendToClient(client_, EncodeClientMessage(Sealed{}));
    server_.FlushSharedMemory(client_);
    writer.join();
    bool is_sealed = false;
    ASSERT_TRUE(stream.Receive([&](ByteView input) {
      ByteView remaining = input;
      while (const auto message = TakeClientMessage(remaining))
        is_sealed |= message->type == Sealed::kType;
      return input.size() - remaining.size();
    }));
    ASSERT_TRUE(is_sealed) << "round=" << round;
  }
}

TEST_F(ClientServerTest, LeavesConnectionWithoutSharedMemoryToTheNodeThread) {
  const FileDescriptor socket = ConnectToUnixSocket(path_);
  ASSERT_EQ(write(socket.Get(), "x", 1), 1);
  ASSERT_TRUE(RunUntil([&] { return !input_.empty(); }));
  EXPECT_FALSE(server_.WriteToSharedMemory(client_, EncodeClientMessage(Sealed{})));
  EXPECT_FALSE(server_.WriteToSharedMemory(client_ + 1, EncodeClientMessage(Sealed{})));
  EXPECT_EQ(server_.GetUnreadBytes(client_), 0U);
}

TEST_F(ClientServerTest, DisconnectsClientThatDoesNotReadItsSharedMemory) {
  const FileDescriptor socket = ConnectToUnixSocket(path_);
  SharedStream stream = SharedStream::Offer(socket.Get());
  ASSERT_EQ(stream.Write(ViewAsBytes('x')), 1U);
  ASSERT_FALSE(stream.Flush(/*has_more=*/false));
  ASSERT_TRUE(RunUntil([&] { return !input_.empty(); }));
  server_.SendToClient(client_, Bytes(8 * kMaxUnreadBytes));
  EXPECT_TRUE(RunUntil([&] { return is_closed_; }));
}

TEST_F(ClientServerTest, DisconnectsClientOnlyAboveTheOutputLimit) {
  const FileDescriptor socket = ConnectToUnixSocket(path_);
  ASSERT_EQ(write(socket.Get(), "x", 1), 1);
  ASSERT_TRUE(RunUntil([&] { return !input_.empty(); }));
  server_.SendToClient(client_, Bytes(kMaxUnreadBytes));
  for (int round = 0; round < 10; ++round) RunRound();
  EXPECT_FALSE(is_closed_);
  server_.SendToClient(client_, Bytes(8 * kMaxUnreadBytes));
  EXPECT_TRUE(RunUntil([&] { return is_closed_; }));
}

}  // namespace
}  // namespace hulmesh
