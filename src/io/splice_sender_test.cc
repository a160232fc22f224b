#include "io/splice_sender.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <csignal>
#include <random>

namespace hulmesh {
namespace {

constexpr std::size_t kChunkBytes = 16 << 10;

class SpliceSenderTest : public testing::Test {
 protected:
  SpliceSenderTest() {
    std::ignore = std::signal(SIGPIPE, SIG_IGN);
    std::array<int, 2> descriptors{};
    CheckSystemCall(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()),
                    "create sockets");
    socket_ = BufferedSocket(FileDescriptor(descriptors[0]));
    receiver_ = BufferedSocket(FileDescriptor(descriptors[1]));
  }

  // Drops its own references at once, so that the pool would reuse any chunk that is not kept.
  void SendRandomParts(std::size_t part_count) {
    ChunkedBytes bytes;
    for (std::size_t index = 0; index < part_count; ++index) {
      const ChunkReference chunk = pool_.AllocateChunk();
      const auto value = static_cast<std::uint8_t>(random_());
      std::fill_n(chunk->bytes, kChunkBytes, value);
      const std::size_t offset = random_() % (kChunkBytes / 4);
      bytes.Append(chunk, {chunk->bytes + offset, 1 + random_() % (kChunkBytes - offset)});
      expected_.insert(expected_.end(), bytes.parts.back().size(), value);
    }
    sender_.SendParts(socket_, bytes.parts, bytes.chunks);
  }

  std::size_t ReceiveBytes() {
    return receiver_.Receive([&](ByteView bytes) {
      actual_.insert(actual_.end(), bytes.begin(), bytes.end());
      return bytes.size();
    });
  }

  void ReceiveAllBytes() {
    do {
      socket_.Flush();
    } while (ReceiveBytes() > 0);
  }

  std::mt19937 random_{1};
  ChunkPool pool_{kChunkBytes, ChunkPool::PageSize::kHuge};
  BufferedSocket socket_;
  BufferedSocket receiver_;
  SpliceSender sender_;
  Bytes expected_;
  Bytes actual_;
};

TEST_F(SpliceSenderTest, DeliversEveryByteToSlowReceiverWhileChunksAreReused) {
  for (int operation = 0; operation < 1500; ++operation) {
    SendRandomParts(1 + random_() % 12);
    if (random_() % 3 == 0) ReceiveBytes();
    if (random_() % 5 == 0) ReceiveAllBytes();
  }
  ReceiveAllBytes();
  EXPECT_TRUE(actual_ == expected_);
  EXPECT_EQ(socket_.GetWrittenBytes(), expected_.size());
  EXPECT_LE(pool_.GetMappedBytes(), 4U << 20U);
}

TEST_F(SpliceSenderTest, KeepsUnreadBytesIntactWhenChunksAreReusedAfterClose) {
  SendRandomParts(8);
  ASSERT_FALSE(socket_.HasOutput());
  sender_.AbandonChunks();
  socket_ = {};
  std::array<ChunkReference, 8> chunks;
  for (ChunkReference& chunk : chunks) {
    chunk = pool_.AllocateChunk();
    std::fill_n(chunk->bytes, kChunkBytes, 0xFF);
  }
  ReceiveAllBytes();
  EXPECT_TRUE(actual_ == expected_);
}

TEST_F(SpliceSenderTest, DiscardsOutputAfterReceiverHasClosed) {
  receiver_ = {};
  SendRandomParts(8);
  EXPECT_FALSE(socket_.HasOutput());
  EXPECT_EQ(socket_.GetWrittenBytes(), 0U);
}

}  // namespace
}  // namespace hulmesh
