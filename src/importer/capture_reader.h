#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace hulmesh {

// The experts that a model chose for a sequence of tokens.
struct Capture {
  std::size_t layer_count = 0;  // Both are 0 until the first token is appended.
  std::size_t top_k = 0;
  std::vector<ExpertId> expert_ids;  // [tokens, layer_count, top_k]

  [[nodiscard]] std::size_t GetTokenCount() const {
    return expert_ids.empty() ? 0 : expert_ids.size() / (layer_count * top_k);
  }
  [[nodiscard]] std::span<const ExpertId> GetRow(std::size_t token, std::size_t layer) const {
    return std::span(expert_ids).subspan((token * layer_count + layer) * top_k, top_k);
  }
};

// SGLang sends expert ids without their shape, so the user supplies it.
struct RawCaptureShape {
  std::optional<int> layer_count;  // With dense layers.
  std::optional<int> top_k;
};

// Appends the tokens of one file: a .npy array of [tokens, layers, top_k], or JSON or JSON Lines
// with `prompt_routed_experts` and `routed_experts` fields at any level. Throws InvalidArgument,
// also if the file has no tokens or its shape differs from that of `capture`.
void AppendCaptureFile(std::string_view content, const std::string& name,
                       const RawCaptureShape& raw_shape, Capture& capture);

}  // namespace hulmesh
