#pragma once

#include <array>

#include "base/types.h"

// Hundreds of nodes share one cache, so nearly all memory is cold after a wake-up. An ordinary
// store first loads the cold line, which doubles the memory traffic; a non-temporal store does not.
// Measurements: journal/zero-copy-links.md.
namespace hulmesh {

inline constexpr std::size_t kCacheLineBytes = 64;

// Writes consecutive bytes with non-temporal stores, which take whole lines. Other processors are
// sure to see the bytes only after FinishNonTemporalCopies.
class NonTemporalWriter {
 public:
  // `destination` is the start of a line or the end of the previous write. Keeps back an incomplete
  // last line.
  void Write(ByteView bytes, std::uint8_t* destination);
  // Writes the incomplete line before `end`, and unspecified bytes in the rest of that line.
  void Flush(std::uint8_t* end) const;

 private:
  // The latest bytes. They end with the array, so that most copies have a constant size.
  std::array<std::uint8_t, kCacheLineBytes> history_{};
};

void FinishNonTemporalCopies();

}  // namespace hulmesh
