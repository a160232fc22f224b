#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace hulmesh {

// Returns the output of `hulmesh status` for its document: one screen, with the faults before the
// load.
[[nodiscard]] std::string FormatStatusText(const nlohmann::json& document);

}  // namespace hulmesh
