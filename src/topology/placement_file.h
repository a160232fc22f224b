#pragma once

#include <filesystem>

#include "topology/placement.h"

namespace hulmesh {

// Reads {"physical_to_logical_map": [[...], ...]}, the format of SGLang and EPLB. A flat list is
// one row. Throws InvalidArgument. The constructor of Placement checks that the rows fit a cluster.
[[nodiscard]] PlacementRows LoadPlacementFile(const std::filesystem::path& path);

// Writes the same format. Throws IoError.
void WritePlacementFile(const std::filesystem::path& path, const PlacementRows& rows);

}  // namespace hulmesh
