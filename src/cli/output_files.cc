#include "cli/output_files.h"

#include <fstream>
#include <vector>

#include "base/check.h"
#include "io/file_descriptor.h"

namespace hulmesh {

void ValidateOutputPath(std::string_view option, const std::filesystem::path& path,
                        std::span<const std::filesystem::path> inputs) {
  for (const std::filesystem::path& input : inputs) {
    std::error_code missing_file;
    Require(!std::filesystem::equivalent(input, path, missing_file),
            "{} {} is also an input; choose another path", option, path.string());
  }
  if (std::filesystem::is_fifo(path)) return;  // Its reader would take the close for the end.
  const bool exists = std::filesystem::exists(std::filesystem::symlink_status(path));
  CheckSystemCall(std::ofstream(path, std::ios::app) ? 0 : -1, "write {}", path.string());
  if (!exists) std::filesystem::remove(path);
}

void ValidateOutputOption(const CLI::App& command, const char* option,
                          std::initializer_list<const char*> input_options) {
  const CLI::Option* const output = command.get_option_no_throw(option);
  if (output == nullptr || output->empty() || output->results().back().empty()) return;
  std::vector<std::filesystem::path> inputs;
  for (const char* name : input_options) {
    for (const std::string& input : command.get_option(name)->results()) inputs.emplace_back(input);
  }
  ValidateOutputPath(option, output->results().back(), inputs);
}

bool IsSameOutputFile(const std::filesystem::path& first, const std::filesystem::path& second) {
  if (first.empty() || second.empty()) return false;
  if (exists(first) || exists(second)) {
    return is_regular_file(first) && is_regular_file(second) && equivalent(first, second);
  }
  return weakly_canonical(absolute(first)) == weakly_canonical(absolute(second));
}

void WriteOutputFile(const std::filesystem::path& path, std::string_view content) {
  std::ofstream file(path);
  file << content;
  file.close();
  CheckSystemCall(file ? 0 : -1, "write {}", path.string());
}

}  // namespace hulmesh
