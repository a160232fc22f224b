#pragma once

#include <cstdint>

namespace hulmesh {

enum class LogLevel : std::uint8_t { kDebug, kInfo, kWarning };

}  // namespace hulmesh
