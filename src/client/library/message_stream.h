#pragma once

#include <deque>
#include <optional>

#include "client/library/fork_guard.h"
#include "client/library/memory_pool.h"
#include "io/shared_stream.h"
#include "protocol/client_messages.h"

namespace hulmesh::internal {

// Why a stream is read.
enum class ReadCause : std::uint8_t {
  kPolling,  // The shared memory has input. The node sends no wake-ups while the client polls.
  kWakeup,   // The socket has received something.
  kHangup,   // The node may have closed the socket.
};

// Non-blocking I/O of client messages through memory that is shared with the node. Not thread-safe.
class MessageStream {
 public:
  // Throws IoError.
  MessageStream(FileDescriptor socket, std::size_t ring_bytes)
      : socket_(std::move(socket)), shared_(SharedStream::Offer(socket_.Get(), ring_bytes)) {}

  [[nodiscard]] int GetDescriptor() const { return socket_.Get(); }
  [[nodiscard]] bool HasOutput() const { return !output_.empty(); }
  // Turns the node's wake-ups on or off, and returns whether there is input.
  [[nodiscard]] bool CheckInput(bool needs_wakeups);
  void SetComputing(bool is_computing) { shared_.SetComputing(is_computing); }
  [[nodiscard]] PollingLayout GetPollingHint() const { return shared_.GetPollingHint(); }

  // These two are as in SharedStream, within Receive.
  [[nodiscard]] std::shared_ptr<const void> RetainInput() { return shared_.RetainInput(); }
  [[nodiscard]] bool CanRetainInput() const { return shared_.CanRetainInput(); }

  // Appends `bytes` to the output, and keeps a copy of what does not fit the shared memory.
  void Append(ByteView bytes);
  // The same without that copy: `bytes` must stay valid until they are written or copied. Those
  // that an `owner` keeps valid are never copied.
  void AppendBorrowed(ByteView bytes, std::shared_ptr<const void> owner = nullptr);
  void CopyBorrowedBytes();
  // Appends `byte_count` bytes, which the caller fills in before its next call.
  [[nodiscard]] std::uint8_t* AppendSpace(std::size_t byte_count);
  // Returns how many bytes would go straight into the shared memory.
  [[nodiscard]] std::size_t GetSpaceBytes() { return HasOutput() ? 0 : shared_.GetSpace().size(); }
  [[nodiscard]] std::size_t GetBacklogBytes() const { return shared_.GetBacklogBytes(); }
  // These two are as in SharedStream, for at most GetSpaceBytes.
  [[nodiscard]] SharedStream::Reservation Reserve(std::size_t byte_count) {
    return shared_.Reserve(byte_count);
  }
  void Publish(const SharedStream::Reservation& reservation) { shared_.Publish(reservation); }
  // Lets the node read the output. If some is left, the socket becomes readable when there is
  // space.
  void Flush();
  // Passes whole messages to `handler`, together with their encoding. The views are valid until the
  // next call of `release_views` returns. Throws IoError after the last message of the stream, or
  // CorruptData. Must be called whenever the socket receives something.
  using Handler = std::function<void(const ClientMessageView& message, ByteView encoded)>;
  void Receive(ReadCause cause, const Handler& handler, const std::function<void()>& release_views);

 private:
  // Returns false at the end of the stream.
  [[nodiscard]] bool ReadSocket(bool may_have_hung_up, const SharedStream::Consumer& consume);

  struct Segment {
    Bytes owned;
    ByteView unwritten;  // Points into `owned`, unless that is empty.
    std::shared_ptr<const void> owner;
  };

  FileDescriptor socket_;
  ForkGuard fork_guard_{socket_.Get()};
  std::uint64_t receive_count_ = 0;
  SharedStream shared_;
  std::shared_ptr<void> ring_reservation_ = ReserveRingPages(shared_.GetOutputRing());
  std::deque<Segment> output_;  // What waits for space.
};

}  // namespace hulmesh::internal
