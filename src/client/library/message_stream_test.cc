#include "client/library/message_stream.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

namespace hulmesh::internal {
namespace {

TEST(MessageStreamTest, CopiesBorrowedBytesThatDoNotFit) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const FileDescriptor node_socket(sockets[1]);
  MessageStream stream(FileDescriptor{sockets[0]}, SharedStream::kMinRingBytes);
  const std::unique_ptr<SharedStream> node = SharedStream::Accept(node_socket.Get());
  Bytes expected(SharedStream::kMinRingBytes, 0);
  stream.Append(expected);
  Bytes borrowed(400, 1);
  stream.AppendBorrowed(borrowed);
  std::ranges::fill(borrowed, 2);
  stream.CopyBorrowedBytes();
  std::ranges::fill(borrowed, 3);
  expected.insert(expected.end(), 400, 2);
  Bytes received;
  while (received.size() < expected.size()) {
    stream.Flush();
    std::ignore = node->Receive([&](ByteView bytes) {
      received.insert(received.end(), bytes.begin(), bytes.end());
      return bytes.size();
    });
  }
  EXPECT_EQ(received, expected);
}

}  // namespace
}  // namespace hulmesh::internal
