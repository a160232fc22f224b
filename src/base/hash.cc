#include "base/hash.h"

#define XXH_STATIC_LINKING_ONLY  // Defines XXH3_state_t.
#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Selects the AVX2 or AVX-512 implementation at run time.
#else
#include <xxhash.h>
#endif

namespace hulmesh {

std::uint64_t HashBytes(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::uint64_t HashByteParts(std::span<const ByteView> parts) {
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset(&state);
  for (const ByteView part : parts) XXH3_64bits_update(&state, part.data(), part.size());
  return XXH3_64bits_digest(&state);
}

}  // namespace hulmesh
