#pragma once

#include <sys/uio.h>

#include <functional>

#include "base/types.h"
#include "io/file_descriptor.h"
#include "io/poll_set.h"

namespace hulmesh {

// Returns vectors for a system call that only reads them. Valid until the next call on this thread.
[[nodiscard]] std::span<iovec> MakeIoVectors(std::span<const ByteView> parts);

// A non-blocking stream socket. It stores only the incomplete tail of its input and the output
// that the kernel has not accepted; all other input passes through one buffer per thread, which
// stays in the CPU cache.
class BufferedSocket {
 public:
  // Returns how many of the bytes it has consumed. Must not destroy or read from any socket.
  using Consumer = std::function<std::size_t(ByteView)>;

  BufferedSocket() = default;
  explicit BufferedSocket(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  [[nodiscard]] const FileDescriptor& GetDescriptor() const { return descriptor_; }
  [[nodiscard]] bool IsOpen() const { return descriptor_.IsOpen(); }
  // True after Receive has met the end of the stream or an error. After a failed write, output is
  // discarded and the remaining input can still be read.
  [[nodiscard]] bool HasEnded() const { return has_ended_; }
  [[nodiscard]] bool HasOutput() const { return !output_.empty(); }
  [[nodiscard]] std::size_t GetOutputBytes() const { return output_.size() - output_offset_; }
  [[nodiscard]] std::uint64_t GetWrittenBytes() const { return written_bytes_; }
  void AddTo(PollSet& poll_set) const { poll_set.Add(descriptor_, HasOutput()); }

  // Passes the earlier tail and the available input, up to 320 KiB, to `consumer`. Returns the
  // number of new bytes.
  std::size_t Receive(const Consumer& consumer);
  // Passes the tail to `consumer` again, after a change of the protocol on the stream.
  void ReplayTail(const Consumer& consumer);
  // Writes at once, and copies only what the kernel does not accept.
  void Send(ByteView bytes) { SendParts({&bytes, 1}); }
  // Like Send, for the concatenation of at most IOV_MAX `parts`. The caller has already written
  // the first `written_bytes` of them to the descriptor.
  void SendParts(std::span<const ByteView> parts, std::size_t written_bytes = 0);
  // Appends to the output for the next Flush.
  void Queue(ByteView bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }
  void Flush();
  // Discards the output. Receive still returns what the peer has written so far, and then ends.
  void Shutdown();

 private:
  std::size_t Write(std::span<const ByteView> parts);

  FileDescriptor descriptor_;
  Bytes input_tail_;
  Bytes output_;
  std::size_t output_offset_ = 0;
  std::uint64_t written_bytes_ = 0;
  bool has_ended_ = false;
};

}  // namespace hulmesh
