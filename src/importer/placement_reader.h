#pragma once

#include <string>
#include <string_view>

#include "topology/placement.h"

namespace hulmesh {

// Returns the non-empty rows, all of one length, of a file in one of these formats:
//   SGLang       JSON with `physical_to_logical_map`
//   EPLB         `phy2log` as a JSON list or a .npy array
//   vllm-ascend  JSON with `layer_list`, read by list position as its own loader does
// Throws InvalidArgument, naming `name`.
[[nodiscard]] PlacementRows ParseForeignPlacement(std::string_view content,
                                                  const std::string& name);

}  // namespace hulmesh
