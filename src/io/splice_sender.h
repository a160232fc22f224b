#pragma once

#include <deque>

#include "base/chunk_pool.h"
#include "io/buffered_socket.h"

namespace hulmesh {

// Sends chunks on one Unix socket without copying them: the socket refers to their pages until the
// receiver has read them, and this class keeps the chunks from reuse for that long. The process
// must ignore SIGPIPE. Measurements: journal/zero-copy-links.md.
class SpliceSender {
 public:
  // Lets this thread splice a whole frame in one call. A user's pipes share a quota, which would
  // last for only 128 such threads.
  static void EnlargeThreadPipe();
  // Makes this thread copy the frames below `byte_count`, instead of those below 16 KiB.
  static void SetThreadThreshold(std::size_t byte_count);
  // Saves 0.3 MB a node for one more system call in a splice. Requires a single thread.
  static void ReleaseChunksEarly();

  SpliceSender() = default;
  SpliceSender(SpliceSender&&) = default;
  SpliceSender& operator=(SpliceSender&&) = delete;
  ~SpliceSender() { AbandonChunks(); }

  // Like socket.SendParts(parts), for parts that lie in `chunks`. Returns false if the parts were
  // copied, because they are small or the system does not allow splicing.
  bool SendParts(BufferedSocket& socket, std::span<const ByteView> parts,
                 std::span<const ChunkReference> chunks);
  // Must be called before the sender is used with another socket. The old socket's receiver can
  // still read all that was sent.
  void AbandonChunks();

 private:
  struct SentChunk {
    ChunkReference chunk;
    std::uint64_t end_offset = 0;  // In the socket's stream.
  };

  void ReleaseReceivedChunks(const BufferedSocket& socket);

  std::deque<SentChunk> sent_chunks_;
};

}  // namespace hulmesh
