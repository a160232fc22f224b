#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <initializer_list>
#include <span>
#include <string_view>

// The files that a command writes for its user. Each command validates them before its work, so
// that a wrong path loses neither an input nor the results.
namespace hulmesh {

// Throws InvalidArgument if `path`, the value of `option`, is one of `inputs`, and IoError if it
// cannot be written. Leaves an existing file unchanged.
void ValidateOutputPath(std::string_view option, const std::filesystem::path& path,
                        std::span<const std::filesystem::path> inputs);

// Applies ValidateOutputPath to `option` of `command`, unless it is absent or empty, and to the
// values of `input_options`.
void ValidateOutputOption(const CLI::App& command, const char* option,
                          std::initializer_list<const char*> input_options);

// Returns whether writing one path would replace what was written to the other. Neither need exist.
[[nodiscard]] bool IsSameOutputFile(const std::filesystem::path& first,
                                    const std::filesystem::path& second);

// Throws IoError.
void WriteOutputFile(const std::filesystem::path& path, std::string_view content);

}  // namespace hulmesh
