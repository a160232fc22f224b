#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "io/file_descriptor.h"

namespace hulmesh {

// Returns a new directory of mode 0700 under $TMPDIR. Throws IoError.
[[nodiscard]] inline std::filesystem::path CreateTemporaryDirectory() {
  std::string path = std::filesystem::temp_directory_path() / "hulmesh-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) ThrowSystemError(errno, "create directory " + path);
  return path;
}

// Deletes such a directory on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() = default;
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  [[nodiscard]] const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_ = CreateTemporaryDirectory();
};

}  // namespace hulmesh
