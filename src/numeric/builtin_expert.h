#pragma once

#include "base/types.h"

namespace hulmesh {

// The synthetic expert of `--expert-mode builtin`. Writes `hidden_size` BF16 values that depend on
// `layer`, `expert` and every element of the dispatched `row`. The bits are the same on every CPU.
void RunBuiltinExpert(int layer, int expert, DispatchDtype dtype, const std::uint8_t* row,
                      int hidden_size, std::uint8_t* output);

// All that the built-in experts use of a row.
struct RowSummary {
  std::uint32_t hash = 0;
  float largest_magnitude = 0;
};

[[nodiscard]] RowSummary SummarizeRow(DispatchDtype dtype, const std::uint8_t* row,
                                      int hidden_size);

// Writes the bits of RunBuiltinExpert followed by ComputeTerm, in one pass.
void ComputeBuiltinTerm(int layer, int expert, float weight, const RowSummary& row, int hidden_size,
                        std::uint8_t* term);

}  // namespace hulmesh
