#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "base/types.h"

namespace hulmesh::internal {

// Writes the zeros of a step's padding tokens into its outputs, in chunks that any thread may take
// while the other tokens travel. Thread-safe. Measurements: journal/padding.md.
class PaddingWriter {
 public:
  explicit PaddingWriter(std::span<const std::span<std::uint16_t>> regions);

  [[nodiscard]] std::size_t GetByteCount() const { return byte_count_; }
  // Returns false if all chunks are taken.
  bool WriteChunk();
  // Returns when all zeros are written, by any thread. The outputs are not used afterwards.
  void Finish();

 private:
  std::vector<std::span<std::uint8_t>> chunks_;
  std::size_t byte_count_ = 0;
  std::atomic<std::size_t> taken_count_ = 0;
  std::atomic<std::size_t> written_count_ = 0;
};

}  // namespace hulmesh::internal
