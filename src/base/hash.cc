#include "base/hash.h"

#include <memory>

#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Selects the AVX2 or AVX-512 implementation at run time.
#else
#include <xxhash.h>
#endif

namespace hulmesh {

std::uint64_t HashBytes(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::uint64_t HashParts(std::span<const ByteView> parts) {
  thread_local const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(
      XXH3_createState(), &XXH3_freeState);
  if (!state) throw std::bad_alloc();
  XXH3_64bits_reset(state.get());
  for (const ByteView part : parts) XXH3_64bits_update(state.get(), part.data(), part.size());
  return XXH3_64bits_digest(state.get());
}

}  // namespace hulmesh
