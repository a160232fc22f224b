#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

namespace hulmesh {

// Reads the JSON report of `hulmesh bench`, `plan` or `simulate` and returns the fields that the
// report page draws, each with a verified type. Throws InvalidArgument or IoError.
[[nodiscard]] nlohmann::json LoadRunForPage(const std::filesystem::path& path);

}  // namespace hulmesh
