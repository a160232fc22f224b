#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

namespace hulmesh::internal {

// Writes the zeros of one rank's padding tokens into its output, once. The thread that has uploaded
// the other tokens does so while those travel. Thread-safe. Measurements: journal/padding.md.
class PaddingWriter {
 public:
  explicit PaddingWriter(std::vector<std::span<std::uint16_t>> regions)
      : regions_(std::move(regions)) {}

  // Returns when all zeros are written, by any thread. The output is not used afterwards.
  void WriteZeros() {
    const std::lock_guard lock(mutex_);
    for (const std::span<std::uint16_t> region : regions_) std::ranges::fill(region, 0);
    regions_.clear();
  }

 private:
  std::mutex mutex_;
  std::vector<std::span<std::uint16_t>> regions_;
};

}  // namespace hulmesh::internal
