#pragma once

#include <fmt/format.h>

#include <string>

namespace hulmesh {

inline constexpr const char* kFenceKeysBegin = "deployment/replaced/";
inline constexpr const char* kFenceKeysEnd = "deployment/replaced0";

// Returns the key that exists while another address than `ip` has taken over that host's name. Each
// write of the decision log requires its absence, so a replaced host decides nothing.
[[nodiscard]] inline std::string MakeFenceKey(int host_index, const std::string& ip) {
  return fmt::format("{}{}/{}", kFenceKeysBegin, host_index, ip);
}

}  // namespace hulmesh
