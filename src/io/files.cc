#include "io/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "io/file_descriptor.h"

namespace hulmesh {

std::string ReadWholeFile(const std::filesystem::path& path) {
  const FileDescriptor file(
      CheckSystemCall(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open {}", path.native()));
  std::string content;
  std::array<char, 16384> buffer;
  while (const ssize_t size = CheckSystemCall(read(file.Get(), buffer.data(), buffer.size()),
                                              "read {}", path.native())) {
    content.append(buffer.data(), size);
  }
  return content;
}

void WritePrivateFile(const std::filesystem::path& path, std::string_view content,
                      Durability durability) {
  const std::string temporary_path = path.string() + ".new";
  const FileDescriptor file(
      CheckSystemCall(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600),
                      "create {}", temporary_path));
  while (!content.empty()) {
    content.remove_prefix(CheckSystemCall(write(file.Get(), content.data(), content.size()),
                                          "write {}", temporary_path));
  }
  const bool is_synced = durability == Durability::kSynced;
  if (is_synced) CheckSystemCall(fsync(file.Get()), "sync {}", temporary_path);
  CheckSystemCall(rename(temporary_path.c_str(), path.c_str()), "replace {}", path.native());
  if (is_synced) SyncDirectory(path.parent_path() / ".");
}

void CreatePrivateDirectory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) ThrowSystemError(error.value(), "create directory " + path.string());
  CheckSystemCall(chmod(path.c_str(), 0700), "set the mode of {}", path.native());
}

void SyncDirectory(const std::filesystem::path& path) {
  const FileDescriptor directory(CheckSystemCall(
      open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open {}", path.native()));
  CheckSystemCall(fsync(directory.Get()), "sync {}", path.native());
}

void SyncDirectoryAndAncestors(const std::filesystem::path& path) {
  const auto get_device = [](const std::filesystem::path& directory) {
    struct stat status {};
    CheckSystemCall(stat(directory.c_str(), &status), "inspect {}", directory.native());
    return status.st_dev;
  };
  std::filesystem::path directory = std::filesystem::canonical(path);
  const dev_t device = get_device(directory);
  SyncDirectory(directory);
  while (directory.has_relative_path() && get_device(directory.parent_path()) == device) {
    directory = directory.parent_path();
    if (access(directory.c_str(), R_OK) == 0) SyncDirectory(directory);
  }
}

}  // namespace hulmesh
