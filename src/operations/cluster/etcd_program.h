#pragma once

#include <filesystem>
#include <string_view>

namespace hulmesh {

// Searches $PATH. Throws Error if etcd is not installed, or if its version is not supported.
[[nodiscard]] std::filesystem::path FindEtcdProgram();

// Throws Error if `output`, of `etcd --version` of `program`, names an unsupported version.
void CheckEtcdVersion(const std::filesystem::path& program, std::string_view output);

}  // namespace hulmesh
