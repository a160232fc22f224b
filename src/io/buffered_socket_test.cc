#include "io/buffered_socket.h"

#include <gtest/gtest.h>

#include <random>

#include "io/files.h"
#include "io/temporary_directory.h"
#include "io/unix_socket.h"

namespace hulmesh {
namespace {

class BufferedSocketTest : public testing::Test {
 protected:
  BufferedSocketTest() {
    const std::filesystem::path parent = directory_.GetPath() / std::string(200, 'a');
    CreatePrivateDirectory(parent);  // The path exceeds the capacity of sockaddr_un.
    const FileDescriptor listener = ListenOnUnixSocket(parent / "test.sock");
    sender_ = BufferedSocket(ConnectToUnixSocket(parent / "test.sock"));
    receiver_ = BufferedSocket(AcceptConnection(listener));
  }

  TemporaryDirectory directory_;
  BufferedSocket sender_;
  BufferedSocket receiver_;
};

TEST_F(BufferedSocketTest, ReassemblesMessagesOfAnySize) {
  std::mt19937 random(1);
  for (const std::size_t message_bytes : {1, 1000, 300000, 700000, 5000000}) {
    Bytes expected(3 * message_bytes);
    for (std::uint8_t& byte : expected) byte = random();
    sender_.Send(ByteView(expected).first(message_bytes));
    sender_.Send(ByteView(expected).subspan(message_bytes));
    Bytes actual;
    do {
      sender_.Flush();
    } while (receiver_.Receive([&](ByteView bytes) {
      const ByteView messages = bytes.first(bytes.size() / message_bytes * message_bytes);
      actual.insert(actual.end(), messages.begin(), messages.end());
      return messages.size();
    }) > 0);
    EXPECT_TRUE(actual == expected) << "message_bytes=" << message_bytes;
    EXPECT_FALSE(sender_.HasOutput());
  }
}

TEST_F(BufferedSocketTest, DeliversLastInputAfterFailedWrite) {
  sender_.Send(Bytes{7});
  sender_ = {};
  receiver_.Send(Bytes{1});
  EXPECT_FALSE(receiver_.HasOutput());
  const auto consume_all = [](ByteView bytes) { return bytes.size(); };
  EXPECT_EQ(receiver_.Receive(consume_all), 1U);
  EXPECT_EQ(receiver_.Receive(consume_all), 0U);
  EXPECT_TRUE(receiver_.HasEnded());
}

TEST_F(BufferedSocketTest, ConnectionToAbsentSocketIsClosed) {
  EXPECT_FALSE(ConnectToUnixSocket(directory_.GetPath() / "absent/test.sock").IsOpen());
}

}  // namespace
}  // namespace hulmesh
