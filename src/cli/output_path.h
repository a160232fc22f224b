#pragma once

#include <filesystem>
#include <span>

#include "base/check.h"

namespace hulmesh {

// Throws InvalidArgument if writing `output` would overwrite one of `inputs`.
inline void RequireOutputDiffersFromInputs(const std::filesystem::path& output,
                                           std::span<const std::filesystem::path> inputs) {
  for (const std::filesystem::path& input : inputs) {
    std::error_code missing_file;
    Require(!std::filesystem::equivalent(input, output, missing_file),
            "--output {} is also an input; choose another path", output.string());
  }
}

}  // namespace hulmesh
