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

// Like LoadPlacementFile, but rejects a file that was made for another number of machines, or has
// rows for dense layers, with the complete `hulmesh import` command that maps it.
[[nodiscard]] PlacementRows LoadPlacementFileFor(const std::filesystem::path& path,
                                                 const Topology& topology, int layer_count);

// Writes the same format. Throws IoError.
void WritePlacementFile(const std::filesystem::path& path, const PlacementRows& rows);

}  // namespace hulmesh
