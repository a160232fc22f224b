#include "base/hash.h"

// The hash is compiled in, since a conda environment's libxxhash, which a Python process may load
// in place of the system's, has no functions that select the instruction set.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace hulmesh {
namespace {

std::uint64_t ComputeHash(std::span<const ByteView> parts) {
  if (parts.size() == 1) return XXH3_64bits(parts[0].data(), parts[0].size());
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset(&state);
  for (const ByteView part : parts) XXH3_64bits_update(&state, part.data(), part.size());
  return XXH3_64bits_digest(&state);
}

}  // namespace

// On x86-64, CMakeLists.txt also compiles this file for each of these.
std::uint64_t HashPartsWithAvx2(std::span<const ByteView> parts);
std::uint64_t HashPartsWithAvx512(std::span<const ByteView> parts);

#if defined(HULMESH_HASH_VARIANT)
std::uint64_t HULMESH_HASH_VARIANT(std::span<const ByteView> parts) { return ComputeHash(parts); }
#else
std::uint64_t HashParts(std::span<const ByteView> parts) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512f")) return HashPartsWithAvx512(parts);
  if (__builtin_cpu_supports("avx2")) return HashPartsWithAvx2(parts);
#endif
  return ComputeHash(parts);
}

std::uint64_t HashBytes(ByteView bytes) { return HashParts({&bytes, 1}); }
#endif

}  // namespace hulmesh
