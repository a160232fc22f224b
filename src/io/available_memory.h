#pragma once

#include <cstdint>

namespace hulmesh {

// Returns the bytes that this process can still allocate and use: the least of what its resource
// limits, its control groups and the host leave. Reads several small files. Throws IoError.
[[nodiscard]] std::uint64_t ReadAvailableMemory();

}  // namespace hulmesh
