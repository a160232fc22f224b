#pragma once

#include <filesystem>

#include "placer/layer_demand.h"

namespace hulmesh {

// Reads counts of shape [experts], [layers, experts] or [steps, layers, experts], and adds up the
// steps. The file is a .npy array of integers, a JSON list, SGLang's JSON object with
// `logical_count`, or text with one line of numbers per layer. Throws InvalidArgument or IoError.
[[nodiscard]] ExpertCounts LoadCountsFile(const std::filesystem::path& path);

}  // namespace hulmesh
