#pragma once

#include <optional>

#include "base/chunk_pool.h"
#include "base/hash.h"

namespace hulmesh {

// The bytes of one frame, in the memory in which they were queued.
struct Frame {
  static constexpr std::size_t kMaxPartCount = 1024;  // IOV_MAX of Linux.

  std::span<const ByteView> parts;
  std::span<const ChunkReference> chunks;  // Copies of these keep the parts valid.
  std::size_t size = 0;                    // Of all parts. 0 means that there is no frame.
  bool has_control_message = false;
};

// Bytes and their HashBytes.
struct HashedBytes {
  ByteView bytes;
  std::uint64_t hash = 0;
};

[[nodiscard]] inline HashedBytes MakeHashedBytes(ByteView bytes) {
  return {bytes, HashBytes(bytes)};
}

// The payload of a step record is what follows its header and its route; other records have none.
// It is hashed apart from that head, so one hash serves its arrival and all links that it leaves
// on.
[[nodiscard]] inline std::uint64_t HashRecord(std::uint64_t head_hash, const HashedBytes& payload) {
  return head_hash ^ (payload.bytes.empty() ? 0 : MixBits(payload.hash));
}

// Combines the hashes of a frame's records. Each record is hashed when it is queued, because its
// bytes have left the cache by the time it is sent.
class FrameChecksum {
 public:
  // The low bits of the checksum depend on the size alone. Otherwise a receiver would wait for the
  // end of a frame whose size is corrupt, and the heartbeats inside that frame would keep the link
  // live.
  [[nodiscard]] static bool MatchesSize(std::uint64_t checksum, std::size_t frame_size) {
    return ((checksum ^ MixBits(frame_size)) & kSizeMask) == 0;
  }

  explicit FrameChecksum(Epoch epoch) : state_(epoch) {}

  // Takes HashRecord of the next record.
  void AddRecordHash(std::uint64_t hash) { state_ = MixBits(state_ ^ hash); }
  [[nodiscard]] std::uint64_t GetValue(std::size_t frame_size) const {
    return (MixBits(state_) & ~kSizeMask) | (MixBits(frame_size) & kSizeMask);
  }

 private:
  static constexpr std::uint64_t kSizeMask = 0xFFFF;

  std::uint64_t state_;
};

// Returns the frame at the start of `bytes`, or nothing if it is incomplete. Throws CorruptData if
// its size is corrupt.
[[nodiscard]] std::optional<ByteView> FindFrame(ByteView bytes);

// Returns the checksum that belongs in the header of `frame`. Throws CorruptData unless the header
// is followed by whole records.
[[nodiscard]] std::uint64_t ComputeFrameChecksum(ByteView frame);

}  // namespace hulmesh
