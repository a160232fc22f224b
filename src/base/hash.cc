#include "base/hash.h"

#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Selects the AVX2 or AVX-512 implementation at run time.
#else
#include <xxhash.h>
#endif

namespace hulmesh {

std::uint64_t HashBytes(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace hulmesh
