#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "topology/placement.h"

namespace hulmesh {

// Returns true if `content` has the keys of TensorRT-LLM's load balancer configuration.
[[nodiscard]] bool IsYamlPlacement(std::string_view content);

// Returns the rows of `initial_global_assignments` by ascending layer number. The file has no rows
// for dense layers, so it must have `layer_count` rows, or 1. Throws InvalidArgument, naming
// `name`.
[[nodiscard]] PlacementRows ParseYamlPlacement(std::string_view content, const std::string& name,
                                               std::optional<int> layer_count);

}  // namespace hulmesh
