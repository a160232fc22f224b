#pragma once

#include <deque>
#include <optional>

#include "client/fork_guard.h"
#include "protocol/client_messages.h"

namespace hulmesh::internal {

// Appends `message`, whose last field is an empty ByteView, as if that field had `payload_bytes`.
// The caller supplies those bytes next.
template <typename Message>
void AppendMessageHeader(const Message& message, std::size_t payload_bytes, Bytes& output) {
  const std::size_t start = output.size();
  AppendClientMessage(message, output);
  const std::size_t size_offset = output.size() - sizeof(std::uint32_t);
  StoreUnaligned(&output[start], static_cast<std::uint32_t>(size_offset - start + payload_bytes));
  StoreUnaligned(&output[size_offset], static_cast<std::uint32_t>(payload_bytes));
}

// Buffered, non-blocking I/O of client messages on one socket. Not thread-safe.
class MessageStream {
 public:
  explicit MessageStream(FileDescriptor socket) : socket_(std::move(socket)) {}

  [[nodiscard]] int GetDescriptor() const { return socket_.Get(); }
  [[nodiscard]] bool HasOutput() const { return !output_.empty(); }

  // Queues `bytes` and then `borrowed`, which must stay valid until it is written or copied.
  void Enqueue(Bytes bytes, ByteView borrowed = {});
  void CopyBorrowedBytes();
  // Writes what the socket accepts. A failure shuts the socket down, which Receive then reports.
  void Flush();
  // Like Enqueue and Flush, but copies only what the socket does not accept.
  void Send(ByteView bytes);
  // Discards the output. Receive throws after it has returned the input that had arrived.
  void ShutDown();
  // Reads once and returns whole messages, stored in `buffer`. Throws IoError at the end of the
  // stream, or CorruptData.
  [[nodiscard]] ByteView Receive(Bytes& buffer);

 private:
  struct Segment {
    // Returns false unless the segment is owned and stays small.
    bool TryAppend(ByteView bytes);
    void CopyIfBorrowed();

    Bytes owned;
    ByteView unwritten;  // Points into `owned`, unless that is empty.
  };

  void DiscardWrittenBytes(std::size_t byte_count);

  PrivateSocket socket_;
  std::deque<Segment> output_;
  Bytes partial_message_;
};

}  // namespace hulmesh::internal
