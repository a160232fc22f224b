#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "topology/placement.h"

namespace hulmesh {

// Returns the non-empty rows, all of one length, of a file in one of these formats:
//   SGLang       JSON or a .pt file with `physical_to_logical_map`
//   EPLB         `phy2log` as a JSON list, a .npy array or a .pt file
//   vllm-ascend  JSON with `layer_list`, read by list position as its own loader does
//   TensorRT-LLM YAML with `initial_global_assignments`, which must agree with `layer_count`
//   omni-infer   a .npy array of 0 and 1, [ranks, layers, experts]; ranks are padded with kNoExpert
// Throws InvalidArgument, naming `name`.
[[nodiscard]] PlacementRows ParseForeignPlacement(std::string_view content, const std::string& name,
                                                  std::optional<int> layer_count = {});

}  // namespace hulmesh
