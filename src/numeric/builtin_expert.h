#pragma once

#include "base/types.h"

namespace hulmesh {

// The synthetic expert of `--expert-mode builtin`. Writes `hidden_size` BF16 values that depend on
// `layer`, `expert` and every element of the dispatched `row`. The bits are the same on every CPU.
void RunBuiltinExpert(int layer, int expert, DispatchDtype dtype, const std::uint8_t* row,
                      int hidden_size, std::uint8_t* output);

}  // namespace hulmesh
