#pragma once

#include <deque>

#include "base/adaptive_mutex.h"
#include "hulmesh/error.h"
#include "io/buffered_socket.h"
#include "io/shared_stream.h"

namespace hulmesh {

// The node's end of a client connection. Its bytes pass through the shared memory that the client
// has offered or else, for the clients that only ask for something, through the socket. With shared
// memory, one thread may call Receive while others write. Those must hold one lock, which the
// methods that take it release for their copies and system calls. Measurements:
// journal/time-fast-links.md.
class ClientSocket {
 public:
  using Lock = std::unique_lock<AdaptiveMutex>;

  // It refuses shared memory that would leave less than `floor_bytes` of memory.
  ClientSocket(FileDescriptor descriptor, std::uint64_t floor_bytes)
      : socket_(std::move(descriptor)), floor_bytes_(floor_bytes) {}

  [[nodiscard]] const FileDescriptor& GetDescriptor() const { return socket_.GetDescriptor(); }
  // True after Receive has passed on all input of a closed connection.
  [[nodiscard]] bool HasEnded() const { return has_ended_ || socket_.HasEnded(); }
  [[nodiscard]] bool HasSharedMemory() const { return shared_ != nullptr; }
  [[nodiscard]] std::size_t GetOutputBytes() const {
    return socket_.GetOutputBytes() + overflow_bytes_;
  }
  // With the pages of the ring that the output has filled since the client last read all of it.
  [[nodiscard]] std::size_t GetBufferedBytes() {
    return GetOutputBytes() + (shared_ ? shared_->GetFilledBytes() : 0);
  }
  void ReleaseOutputPages() {
    if (shared_) shared_->ReleaseOutputPages();
  }

  void AddTo(PollSet& poll_set) const { socket_.AddTo(poll_set); }
  // These five are as in SharedStream.
  [[nodiscard]] std::shared_ptr<const void> RetainInput() {
    return shared_ ? shared_->RetainInput() : nullptr;
  }
  [[nodiscard]] bool HasInput() const { return shared_ && !has_ended_ && shared_->HasInput(); }
  // Returns whether a thread of the client runs or waits for a CPU.
  [[nodiscard]] bool IsPeerRunnable() const;
  [[nodiscard]] bool PrepareToWait() { return !shared_ || has_ended_ || shared_->PrepareToWait(); }
  [[nodiscard]] bool IsPeerComputing() const { return shared_ && shared_->IsPeerComputing(); }
  void SetPollingHint(PollingLayout hint) {
    is_polling_ = hint.nodes_per_cpu > 0;
    if (shared_) shared_->SetPollingHint(hint);
  }
  // Returns the number of new bytes.
  std::size_t Receive(const PollSet& poll_set, const BufferedSocket::Consumer& consumer);
  // Takes whole messages, the last of which ends with `row`. Rows alone wake the client only when
  // many have collected, since the message that lets it act on them follows. A client that polls
  // gets a result with a `row` at once, and others at the next flush.
  void Queue(ByteView bytes, ByteView row, Lock& lock);
  // Returns whether the client has accepted any of the output that waited, or none did.
  [[nodiscard]] bool Flush(const PollSet& poll_set, Lock& lock);
  // The same. Requires HasSharedMemory.
  [[nodiscard]] bool FlushSharedMemory(Lock& lock);
  // As in BufferedSocket.
  void Shutdown();

 private:
  void EndWithError(const Error& error);
  void Append(ByteView bytes);
  void WriteOverflow();
  void UpdateWakeup(ByteView messages);

  BufferedSocket socket_;
  std::uint64_t floor_bytes_;
  bool has_received_ = false;
  bool is_blocked_ = false;  // The latest Flush has left output behind.
  bool has_ended_ = false;
  FileDescriptor task_directory_;  // As from SharedStream::PeekTaskDirectory.
  bool is_shut_down_ = false;
  bool is_polling_ = false;
  std::unique_ptr<SharedStream> shared_;
  // The output that did not fit the shared memory. One buffer would need thrice its size to grow.
  std::deque<Bytes> overflow_;
  std::size_t overflow_offset_ = 0;  // In the first block.
  std::size_t overflow_bytes_ = 0;
  // Of the output that the client cannot see yet.
  bool needs_wakeup_ = false;
  bool is_flush_incomplete_ = false;  // The latest one stopped at a row that was being copied.
  std::size_t deferred_request_bytes_ = 0;
  std::size_t deferred_result_bytes_ = 0;
};

}  // namespace hulmesh
