#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "topology/placement.h"

namespace hulmesh {

// Parses a list of rows, or one flat row. Throws InvalidArgument, naming `name`.
[[nodiscard]] PlacementRows ParsePlacementRows(const nlohmann::json& map, const std::string& name);

// Reads {"physical_to_logical_map": [[...], ...]}, the format of SGLang and EPLB. A flat list is
// one row. Throws InvalidArgument. The constructor of Placement checks that the rows fit a cluster.
[[nodiscard]] PlacementRows LoadPlacementFile(const std::filesystem::path& path);

// Writes the same format. Throws IoError.
void WritePlacementFile(const std::filesystem::path& path, const PlacementRows& rows);

}  // namespace hulmesh
