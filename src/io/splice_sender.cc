#include "io/splice_sender.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>

namespace hulmesh {
namespace {

// A splice takes one more system call than a copy.
constexpr std::size_t kMinSplicedBytes = 16 << 10;
// Asking what the receiver has read takes a system call too.
constexpr std::size_t kMinReleasedChunkCount = 12;
// The default. The kernel gives 8 KiB to a user whose pipes exceed fs.pipe-user-pages-soft.
constexpr int kMinPipeBytes = 64 << 10;
constexpr int kLargePipeBytes = 512 << 10;

std::size_t& GetThreadThreshold() {
  thread_local std::size_t byte_count = kMinSplicedBytes;
  return byte_count;
}

bool& ReleasesChunksEarly() {
  static bool releases_chunks_early = false;
  return releases_chunks_early;
}

// Carries references to pages into a socket. It is empty between calls.
class Pipe {
 public:
  Pipe() {
    std::array<int, 2> descriptors{};
    if (pipe2(descriptors.data(), O_NONBLOCK | O_CLOEXEC) != 0) return;
    read_end_ = FileDescriptor(descriptors[0]);
    write_end_ = FileDescriptor(descriptors[1]);
    if (fcntl(write_end_.Get(), F_GETPIPE_SZ) < kMinPipeBytes) Close();
  }

  [[nodiscard]] bool IsOpen() const { return write_end_.IsOpen(); }
  // It affects only speed, so a refusal is ignored.
  void Enlarge() const { fcntl(write_end_.Get(), F_SETPIPE_SZ, kLargePipeBytes); }

  // Returns how many bytes the socket has accepted. Leaves errors to an ordinary write of the rest.
  std::size_t SpliceParts(std::span<const ByteView> parts, const FileDescriptor& socket) {
    std::span<iovec> vectors = MakeIoVectors(parts);
    std::size_t sent_bytes = 0;
    while (!vectors.empty()) {
      const ssize_t size =
          vmsplice(write_end_.Get(), vectors.data(), vectors.size(), SPLICE_F_NONBLOCK);
      if (size <= 0) {
        Close();  // The seccomp profiles of some containers refuse the call.
        break;
      }
      const ssize_t accepted_size = std::max<ssize_t>(
          0, splice(read_end_.Get(), nullptr, socket.Get(), nullptr, size, SPLICE_F_NONBLOCK));
      sent_bytes += accepted_size;
      if (accepted_size < size) {
        Discard(size - accepted_size);
        break;
      }
      RemovePrefix(vectors, size);
    }
    return sent_bytes;
  }

 private:
  static void RemovePrefix(std::span<iovec>& vectors, std::size_t size) {
    for (; !vectors.empty() && vectors.front().iov_len <= size; vectors = vectors.subspan(1)) {
      size -= vectors.front().iov_len;
    }
    if (vectors.empty()) return;
    vectors.front() = {static_cast<std::uint8_t*>(vectors.front().iov_base) + size,
                       vectors.front().iov_len - size};
  }

  void Discard(ssize_t size) {
    if (splice(read_end_.Get(), nullptr, null_device_.Get(), nullptr, size, 0) != size) Close();
  }

  void Close() {
    read_end_.Close();
    write_end_.Close();
  }

  FileDescriptor read_end_;
  FileDescriptor write_end_;
  FileDescriptor null_device_{open("/dev/null", O_WRONLY | O_CLOEXEC)};
};

Pipe& GetPipe() {
  thread_local Pipe pipe;
  return pipe;
}

}  // namespace

bool SpliceSender::SendParts(BufferedSocket& socket, std::span<const ByteView> parts,
                             std::span<const ChunkReference> chunks) {
  const bool is_spliced = GetTotalSize(parts) >= GetThreadThreshold() && GetPipe().IsOpen();
  if (sent_chunks_.size() >= (is_spliced && !ReleasesChunksEarly() ? kMinReleasedChunkCount : 1)) {
    ReleaseReceivedChunks(socket);
  }
  if (!is_spliced) {
    socket.SendParts(parts);
    return false;
  }
  socket.SendParts(parts,
                   socket.HasOutput() ? 0 : GetPipe().SpliceParts(parts, socket.GetDescriptor()));
  for (const ChunkReference& chunk : chunks)
    sent_chunks_.push_back({chunk, socket.GetWrittenBytes()});
  return true;
}

void SpliceSender::EnlargeThreadPipe() { GetPipe().Enlarge(); }

void SpliceSender::SetThreadThreshold(std::size_t byte_count) { GetThreadThreshold() = byte_count; }

void SpliceSender::ReleaseChunksEarly() { ReleasesChunksEarly() = true; }

void SpliceSender::AbandonChunks() {
  for (const SentChunk& sent : sent_chunks_) sent.chunk->has_abandoned_pages = 1;
  sent_chunks_.clear();
}

// For a Unix socket, SIOCOUTQ is the memory of the buffers that the receiver has not finished
// reading, which is at least the size of their content.
void SpliceSender::ReleaseReceivedChunks(const BufferedSocket& socket) {
  int unread_bytes = 0;
  CheckSystemCall(ioctl(socket.GetDescriptor().Get(), SIOCOUTQ, &unread_bytes),
                  "read the size of a socket's send queue");
  while (!sent_chunks_.empty() &&
         sent_chunks_.front().end_offset + unread_bytes <= socket.GetWrittenBytes()) {
    sent_chunks_.pop_front();
  }
}

}  // namespace hulmesh
