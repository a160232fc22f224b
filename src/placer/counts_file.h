#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "placer/layer_demand.h"

namespace hulmesh {

struct CountsFile {
  ExpertCounts counts;
  std::vector<std::string> notes;  // One line for each assumption about rows without load.
};

// Reads counts of shape [experts], [layers, experts] or [steps, layers, experts], and adds up the
// steps. The file is a .npy array, a list or SGLang's object with `logical_count` as JSON or .pt,
// or text with one line of numbers per layer. Drops the all-zero rows of dense layers, so that
// `layer_count` rows, if it is given, or a single row remain. Throws InvalidArgument, also for a
// file without load or with numbers that may be something else, or IoError.
[[nodiscard]] CountsFile LoadCountsFile(const std::filesystem::path& path,
                                        std::optional<int> layer_count = {},
                                        std::optional<int> expert_count = {});

}  // namespace hulmesh
