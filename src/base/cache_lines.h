#pragma once

#include "base/types.h"

// Hundreds of nodes share one cache, so nearly all memory is cold after a wake-up. An ordinary
// store first loads the cold line, which doubles the memory traffic; a non-temporal store does not.
// Measurements: journal/zero-copy-links.md.
namespace hulmesh {

inline constexpr std::size_t kCacheLineBytes = 64;

// Copies whole cache lines to an aligned `destination`. Other processors are sure to see the bytes
// only after FinishNonTemporalCopies.
void CopyNonTemporal(ByteView lines, std::uint8_t* destination);
void FinishNonTemporalCopies();

}  // namespace hulmesh
